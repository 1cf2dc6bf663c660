#include "shard/host/order_runner.h"

#include "base/check.h"
#include "base/limits.h"
#include "base/metrics.h"
#include "shard/run/stage_run.h"

namespace th {
namespace {

constexpr std::size_t kRememberedCosts = 4096;
// Until it is measured. A few keys are far cheaper than a whole partition.
constexpr Duration kGuessWithKeys = 20us;

}  // namespace

OrderRunner::OrderRunner(Env& env, Scheduler& scheduler, slices::Slicer::Versions versions)
    : env_(env),
      scheduler_(scheduler),
      slicer_(env, scheduler, std::move(versions), std::bind_front(&OrderRunner::run_on_partitions, this)),
      copies_(env),
      on_copy_(env.metrics.counter("table_copy_orders_total", "Orders that ran on a copy of a table's recent rows")) {}

void OrderRunner::run(OrderRun::Setup setup, Fn<void(OrderRun::Outcome)> done) {
  if (shard_costs_.size() > kRememberedCosts) shard_costs_.clear();
  if (dear_costs_.size() > kRememberedCosts) dear_costs_.clear();
  if (warming_.size() > kRememberedCosts) warming_.clear();
  choose_way(std::move(setup), std::move(done));
  release_waiting();
}

void OrderRunner::choose_way(OrderRun::Setup setup, Fn<void(OrderRun::Outcome)> done) {
  if (can_reuse(*setup.program, setup.job) && !setup.plain &&
      setup.shards.size() >= env_.limits.table_copy_partitions) {
    if (auto plan = copies_.plan(setup.job, setup.order.targets, setup.shards, setup.pinned)) {
      if (!plan->copy.coming) return start_on_copy(std::move(setup), *std::move(plan), std::move(done));
      return waiting_.push_back({std::move(setup), *std::move(plan), std::move(done)});
    }
  }
  run_without_copy(std::move(setup), std::move(done));
}

void OrderRunner::run_without_copy(OrderRun::Setup setup, Fn<void(OrderRun::Outcome)> done) {
  if (setup.plain) return run_on_partitions(std::move(setup), std::move(done));
  slicer_.run(std::move(setup), std::move(done));
}

void OrderRunner::release_waiting() {
  while (!waiting_.empty()) {
    const bool made = !*waiting_.front().plan.copy.coming;
    if (!made && ahead_of_copy_ >= env_.executor.width(Pool::scan)) return;
    auto [setup, plan, done] = std::move(waiting_.front());
    waiting_.pop_front();
    if (made) {
      TH_PROBE("order_waited_for_copy");
      choose_way(std::move(setup), std::move(done));
      continue;
    }
    ++ahead_of_copy_;
    auto then = [this, done = std::move(done)](OrderRun::Outcome outcome) mutable {
      --ahead_of_copy_;
      done(std::move(outcome));
      release_waiting();
    };
    if (plan.copy.rows) {
      start_on_copy(std::move(setup), std::move(plan), std::move(then));
    } else {
      run_without_copy(std::move(setup), std::move(then));
    }
  }
}

Duration OrderRunner::expected(const OrderRun::Setup& setup, Way way) {
  return std::chrono::ceil<Duration>(shard_costs_[{setup.job.flow, way}].get() * setup.shards.size());
}

void OrderRunner::run_on_partitions(OrderRun::Setup setup, Fn<void(OrderRun::Outcome)> done) {
  const Way way = setup.plain ? Way::plain : setup.order.targets.keys ? Way::keys : Way::all_rows;
  setup.guessed = !shard_costs_[{setup.job.flow, way}].measured();
  setup.expected =
      setup.guessed && setup.order.targets.keys ? kGuessWithKeys * std::ssize(setup.shards) : expected(setup, way);
  if (const auto found = dear_costs_.find(setup.job.flow); found != dear_costs_.end()) setup.dear_cost = found->second;
  const bool inherits = warming_.erase(setup.job.flow) != 0;
  if (inherits) setup.dear = setup.warms = true;
  auto on_outcome = [this, flow = setup.job.flow, way, inherits, served = setup.served,
                     done = std::move(done)](OrderRun::Outcome outcome) mutable {
    for (CoveredDetail& detail : outcome.details)
      std::tie(detail.served, detail.read_rows) = std::pair(served, detail.rows);
    const bool cut_short = !outcome.disclosure && outcome.disclosure.error().code == Code::deadline;
    if (outcome.dear) dear_costs_[flow] = std::max(outcome.worked, cut_short ? dear_costs_[flow] : 0us);
    // The runs before the one that warms may take the whole deadline. Then no call would learn whether it fits its cap.
    // An order that warmed only for another's sake may be late for that reason alone.
    const bool over_cap = !outcome.disclosure && outcome.disclosure.error().reason == "cpu";
    if (outcome.warmed && ((cut_short && !inherits) || (over_cap && outcome.cold))) warming_.insert(flow);
    if (!cut_short) {
      CostEstimate& estimate = shard_costs_[{flow, way}];
      const CostEstimate::Cost each = CostEstimate::Cost(outcome.worked) / outcome.details.size();
      outcome.cold ? estimate.add_cold(each, env_.loop.now()) : estimate.add(each);
    }
    done(std::move(outcome));
  };
  OrderRun::start(env_, scheduler_, std::move(setup), std::move(on_outcome));
}

void OrderRunner::start_on_copy(OrderRun::Setup setup, CopyPlan plan, Fn<void(OrderRun::Outcome)> done) {
  struct Attempt {
    OrderRun::Setup setup;
    CopyPlan plan;
    Fn<void(OrderRun::Outcome)> done;
    std::optional<Result<CopyOutcome>> result;
    Duration worked{};
  };
  const auto conclude = [this](Attempt& attempt, Result<CopyOutcome>& result) {
    if (!result) {
      TH_PROBE("copy_run.fell_back");
      if (result.error().reason != "no_copy" && result.error().code != Code::deadline)
        attempt.plan.standing->set_back();
      return run_without_copy(std::move(attempt.setup), std::move(attempt.done));
    }
    on_copy_.Increment();
    shard_costs_[{attempt.setup.job.flow, Way::on_copy}].add(CostEstimate::Cost(attempt.worked) /
                                                             result->details.size());
    copies_.learn(attempt.plan, std::move(result->made));
    attempt.done({.disclosure = std::move(result->disclosure),
                  .details = std::move(result->details),
                  .worked = attempt.worked,
                  .cached_rows = attempt.plan.base ? attempt.plan.base->rows : 0,
                  .on_copy = true,
                  .reused = true,
                  .newer = result->newer});
  };
  const FlowId flow = setup.job.flow;
  const Duration cost = expected(setup, Way::on_copy);
  auto attempt = std::make_unique<Attempt>(std::move(setup), std::move(plan), std::move(done));
  scheduler_.submit(
      flow, cost, Scheduler::Place::back,
      [&env = env_, &recent = recent_, known = recent_.count(), conclude, attempt = std::move(attempt)]() mutable {
        const Instant start = env.loop.now();
        recent.improve(attempt->plan, known);
        const auto& result = attempt->result.emplace(run_on_copy(env, attempt->setup, attempt->plan));
        if (result && !result->made->partial.outgrown(env.limits.whole_tally_keys))
          recent.add(attempt->plan, result->made);
        attempt->worked = env.loop.now() - start;
        env.loop.post([conclude, attempt = std::move(attempt)] { conclude(*attempt, *attempt->result); });
      });
}

}  // namespace th
