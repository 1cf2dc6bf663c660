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

OrderRunner::OrderRunner(Env& env, Scheduler& scheduler, timeline::Timelines::Versions versions,
                         timeline::Timelines::Leads leads)
    : env_(env),
      scheduler_(scheduler),
      timelines_(env, scheduler, std::move(versions), std::move(leads)),
      sums_(env, scheduler, std::bind_front(&recent::RecentRows::run, &recent_)) {}

void OrderRunner::run(OrderRun::Setup setup, Fn<void(OrderRun::Outcome)> done) {
  if (setup.plain) return scan(std::move(setup), std::move(done));
  sums_.run(std::move(setup), std::move(done), std::bind_front(&OrderRunner::scan, this));
}

Duration OrderRunner::expected(const OrderRun::Setup& setup, Way way) {
  return std::chrono::ceil<Duration>(shard_costs_[{setup.job.flow, way}].get() * setup.shards.size());
}

void OrderRunner::scan(OrderRun::Setup setup, Fn<void(OrderRun::Outcome)> done) {
  if (shard_costs_.size() > kRememberedCosts) shard_costs_.clear();
  if (dear_costs_.size() > kRememberedCosts) dear_costs_.clear();
  if (warming_.size() > kRememberedCosts) warming_.clear();
  const bool looks_up = setup.order.targets.keys || setup.served == Served::index;
  const Way way = setup.plain ? Way::plain : looks_up ? Way::keys : Way::all_rows;
  setup.guessed = !shard_costs_[{setup.job.flow, way}].measured();
  setup.expected = setup.guessed && looks_up ? kGuessWithKeys * std::ssize(setup.shards) : expected(setup, way);
  if (const auto found = dear_costs_.find(setup.job.flow); found != dear_costs_.end()) setup.dear_cost = found->second;
  const bool inherits = warming_.erase(setup.job.flow) != 0;
  if (inherits) setup.dear = setup.warms = true;
  auto on_outcome = [this, flow = setup.job.flow, way, inherits, served = setup.served,
                     done = std::move(done)](OrderRun::Outcome outcome) mutable {
    for (CoveredDetail& detail : outcome.details) detail.served = served;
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

}  // namespace th
