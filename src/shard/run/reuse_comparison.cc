#include "shard/run/reuse_comparison.h"

#include "base/check.h"
#include "base/limits.h"
#include "base/log.h"
#include "base/metrics.h"
#include "partial/settle.h"

namespace th {
namespace {

// Each pins versions of its partitions. This is a door's burst of one route.
constexpr std::uint32_t kMostRunning = 64;
// Comparisons share the workers as one flow.
constexpr FlowId kComparingFlow{UINT64_MAX - 1};

// Nothing if either met a cap or a deadline, which may well hit only one of the two ways.
std::optional<bool> agree(const Disclosure& reused, const Result<Disclosure>& plain, const Job& job) {
  if (!plain) return std::nullopt;
  const Result<Settled> got = settle({&reused, 1}, job.budget, job.forecast);
  const Result<Settled> expected = settle({&*plain, 1}, job.budget, job.forecast);
  return got && expected ? std::optional(got->partial == expected->partial) : std::nullopt;
}

}  // namespace

ReuseComparison::ReuseComparison(Env& env, Scheduler& scheduler)
    : env_(env),
      scheduler_(scheduler),
      comparisons_(
          env.metrics.counter("reuse_comparisons_total", "Reused partials that were compared with a plain run")),
      differences_(env.metrics.counter("reuse_differences_total", "Those that differed from it")) {}

ReuseComparison::Done ReuseComparison::watch(const OrderRun::Setup& setup, Done done) {
  const std::uint32_t one_in = env_.limits.compare_reuse_one_in;
  if (one_in == 0 || env_.loop.random() % one_in != 0) return done;
  return [this, again = setup, done = std::move(done)](OrderRun::Outcome outcome) mutable {
    if (outcome.disclosure && outcome.reused && !outcome.newer && running_ < kMostRunning)
      compare(std::move(again), *outcome.disclosure);
    done(std::move(outcome));
  };
}

void ReuseComparison::compare(OrderRun::Setup setup, Disclosure reused) {
  ++running_;
  setup.plain = true;
  setup.withdrawn = nullptr;
  setup.job.flow = kComparingFlow;
  setup.order.priority = {};
  setup.deadline = env_.loop.now() + env_.limits.longest_deadline;
  const auto conclude = [this,
                         stage = setup.program->manifest().stages[setup.job.stage].name](std::optional<bool> same) {
    --running_;
    if (same) comparisons_.Increment();
    if (same == true) TH_PROBE("reuse.agreed");
    if (same != false) return;
    TH_PROBE("reuse.differed");
    differences_.Increment();
    log::error("a reused partial of the stage {} differs from a plain run: please report this", stage);
  };
  auto on_plain = [this, conclude, job = setup.job, reused = std::move(reused)](OrderRun::Outcome plain) {
    scheduler_.submit(kComparingFlow, {}, Scheduler::Place::back,
                      [&loop = env_.loop, conclude, job, reused, plain = std::move(plain.disclosure)] {
                        loop.post([conclude, same = agree(reused, plain, job)] { conclude(same); });
                      });
  };
  OrderRun::start(env_, scheduler_, std::move(setup), std::move(on_plain));
}

}  // namespace th
