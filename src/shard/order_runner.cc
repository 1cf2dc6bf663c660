#include "shard/order_runner.h"

namespace th {
namespace {

constexpr std::size_t kRememberedCosts = 4096;
// Until it is measured. A few keys are far cheaper than a whole partition.
constexpr Duration kGuessWithKeys = 20us;

}  // namespace

OrderRunner::OrderRunner(Env& env, Scheduler& scheduler, slices::Slicer::Versions versions)
    : env_(env),
      scheduler_(scheduler),
      slicer_(env, scheduler, std::move(versions), std::bind_front(&OrderRunner::run_on_partitions, this)) {}

void OrderRunner::run(OrderRun::Setup setup, Fn<void(OrderRun::Outcome)> done) {
  if (setup.plain) return run_on_partitions(std::move(setup), std::move(done));
  slicer_.run(std::move(setup), std::move(done));
}

void OrderRunner::run_on_partitions(OrderRun::Setup setup, Fn<void(OrderRun::Outcome)> done) {
  const Way way = setup.plain ? Way::plain : setup.order.targets.keys ? Way::keys : Way::all_rows;
  if (shard_costs_.size() > kRememberedCosts) shard_costs_.clear();
  const CostEstimate& cost = shard_costs_[{setup.job.flow, way}];
  setup.guessed = !cost.measured();
  setup.expected = setup.guessed && setup.order.targets.keys
                       ? kGuessWithKeys * std::ssize(setup.shards)
                       : std::chrono::ceil<Duration>(cost.get() * setup.shards.size());
  auto on_outcome = [this, flow = setup.job.flow, way, done = std::move(done)](OrderRun::Outcome outcome) mutable {
    if (outcome.disclosure || outcome.disclosure.error().code != Code::deadline) {
      CostEstimate& estimate = shard_costs_[{flow, way}];
      const CostEstimate::Cost each = CostEstimate::Cost(outcome.worked) / outcome.details.size();
      outcome.cold ? estimate.add_cold(each, env_.loop.now()) : estimate.add(each);
    }
    done(std::move(outcome));
  };
  OrderRun::start(env_, scheduler_, std::move(setup), std::move(on_outcome));
}

}  // namespace th
