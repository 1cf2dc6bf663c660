#include "call/gate.h"

#include <algorithm>

#include "base/check.h"
#include "base/ensure.h"
#include "base/planted.h"

namespace th {

Gate::Gate(std::span<const PartitionId> expected, std::uint32_t partition_count)
    : slots_(partition_count), missing_(expected.size()) {
  for (const PartitionId partition : expected) {
    TH_CHECK(partition.value < partition_count && slots_[partition.value] == State::unexpected);
    slots_[partition.value] = State::empty;
  }
}

Gate::Verdict Gate::judge(std::span<const PartitionId> asked, std::span<const Covered> covered) const {
  auto unmatched = asked.begin();
  for (const Covered& one : covered) {
    while (unmatched != asked.end() && *unmatched != one.partition) ++unmatched;
    if (unmatched == asked.end()) return Verdict::unasked;
    ++unmatched;
    const State slot = slots_[one.partition.value];
    if (slot == State::unexpected) return Verdict::unasked;
    if (slot == State::filled && !planted(PlantedFault::slot_filled_twice)) return Verdict::overlap;
    if (evicted_epochs_.empty()) continue;
    const auto evicted = evicted_epochs_.find(one.partition);
    if (evicted != evicted_epochs_.end() && one.epoch < evicted->second) return Verdict::stale_epoch;
  }
  return Verdict::taken;
}

Gate::Verdict Gate::offer(std::span<const PartitionId> asked, std::span<const Covered> covered) {
  const Verdict verdict = judge(asked, covered);
  if (verdict != Verdict::taken) return verdict;
  std::size_t filled = 0;
  for (State* const slots = slots_.data(); const Covered& one : covered)
    filled += std::exchange(slots[one.partition.value], State::filled) == State::empty ? 1 : 0;
  missing_ -= filled;
  return verdict;
}

void Gate::evict(std::span<const Covered> covered) {
  for (const Covered& one : covered) {
    State& slot = slots_[one.partition.value];
    missing_ += slot == State::filled ? 1 : 0;
    slot = State::empty;
    evicted_epochs_[one.partition] = one.epoch;
  }
}

bool Gate::complete() const { return missing_ <= (planted(PlantedFault::missing_slot) ? 1U : 0U); }

Result<> check_coverage(std::span<const PartitionId> expected, std::span<const std::shared_ptr<const Report>> reports) {
  // These faults are planted to show that the checkers of answers catch them.
  if (planted(PlantedFault::slot_filled_twice) || planted(PlantedFault::missing_slot)) return {};
  enum class Due : std::uint8_t { no, yes };
  std::vector<Due> due(expected.empty() ? 0 : std::ranges::max(expected).value + 1);
  for (const PartitionId partition : expected) due[partition.value] = Due::yes;
  std::size_t covered = 0;
  for (const std::shared_ptr<const Report>& report : reports) {
    TH_ENSURE(report->partial.has_value(), "each reply that is merged has a partial");
    for (const auto& [partition, epoch] : report->covered) {
      TH_ENSURE(partition.value < due.size() && due[partition.value] == Due::yes,
                "each partition is of the plan, and merged once");
      due[partition.value] = Due::no;
    }
    covered += report->covered.size();
  }
  TH_ENSURE(covered == expected.size(), "every partition of the plan is merged");
  return {};
}

}  // namespace th
