#include "partition/holds.h"

#include "partition/manifest.h"

namespace th {

LogIndex Holds::Hold::index() const {
  return std::visit([](const auto& held) { return held->index; }, state);
}

Holds::Holds(std::vector<HoldRecord> records) {
  for (HoldRecord& record : records)
    holds_[record.backup] = {record.until_us, std::make_shared<const Checkpoint>(std::move(record.state))};
}

LogIndex Holds::apply(const HoldState& command, std::int64_t clock_us, Fn<FrozenContents()> freeze) {
  if (command.action == HoldState::Action::release) holds_.erase(command.backup);
  if (command.action == HoldState::Action::take && !holds_.contains(command.backup)) {
    FrozenContents frozen = freeze();
    frozen.holds = {};
    holds_[command.backup].state = std::make_shared<const FrozenContents>(std::move(frozen));
  }
  const auto hold = holds_.find(command.backup);
  if (hold == holds_.end()) return {};
  hold->second.until_us = clock_us + std::clamp<std::int64_t>(command.lease_us, 0, 1LL << 58);
  return hold->second.index();
}

void Holds::expire(std::int64_t clock_us) {
  std::erase_if(holds_, [&](const auto& hold) { return hold.second.until_us < clock_us; });
}

void Holds::moved_to_files(const std::vector<HoldRecord>& records) {
  for (const HoldRecord& record : records) {
    const auto hold = holds_.find(record.backup);
    if (hold != holds_.end() && hold->second.index() == record.state.index)
      hold->second.state = std::make_shared<const Checkpoint>(record.state);
  }
}

}  // namespace th
