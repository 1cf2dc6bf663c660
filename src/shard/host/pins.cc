#include "shard/host/pins.h"

#include <algorithm>

#include "shard/run/versions.h"

namespace th {

bool Pins::Call::has(Covered covered) const {
  const auto found = partitions.find(covered.partition);
  return found != partitions.end() && found->second.term == covered.epoch;
}

const std::shared_ptr<const PartitionVersion>& Pins::Call::pin(Covered covered,
                                                               std::shared_ptr<const PartitionVersion> version) {
  if (!has(covered)) partitions[covered.partition] = {covered.epoch, std::move(version)};
  return partitions[covered.partition].version;
}

// An order that meets no pin may move to later versions like any other, so it pins only once it has run.
Fn<void(OrderRun::Outcome&)> Pins::apply(OrderRun::Setup& setup, std::vector<Covered> covered) {
  const PinId id = setup.order.pin->id;
  const auto [found, is_new] = calls_.try_emplace(id, loop_);
  Call& call = found->second;
  if (is_new) call.end.start(std::max(setup.deadline - loop_.now(), 0us), [this, id] { release(id); });
  const auto versions = std::make_shared<OrderRun::Versions>(versions_of(setup.shards));
  setup.pinned = versions;
  setup.follows_a_plan = std::ranges::any_of(covered, [&](Covered one) { return call.has(one); });
  for (std::size_t at = 0; at < covered.size() && setup.follows_a_plan; ++at) {
    (*versions)[at] = call.pin(covered[at], (*versions)[at]);
    setup.shards[at].version = (*versions)[at].get();
  }
  return
      [this, id, versions, covered = std::move(covered), follows = setup.follows_a_plan](OrderRun::Outcome& outcome) {
        const OrderRun::Versions& read = follows || outcome.moved_to.empty() ? *versions : outcome.moved_to;
        for (std::size_t at = 0; at < std::min(read.size(), outcome.details.size()); ++at)
          outcome.details[at].index = read[at]->index();
        settle(id, covered, read, outcome.disclosure);
      };
}

void Pins::settle(PinId id, std::span<const Covered> covered, const OrderRun::Versions& read,
                  const Result<Disclosure>& how) {
  const auto found = calls_.find(id);
  if (found == calls_.end()) return;
  for (std::size_t at = 0; at < covered.size(); ++at) {
    if (how) found->second.pin(covered[at], read[at]);
    // Its order will come again, and a later version may be readable.
    if (!how && !ends_call(how.error())) found->second.partitions.erase(covered[at].partition);
  }
}

}  // namespace th
