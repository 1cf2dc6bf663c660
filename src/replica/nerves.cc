#include "replica/nerves.h"

#include <algorithm>

#include "base/check.h"

namespace th::replica {
namespace {

// In heartbeats. Three stops in a row are enough, however long each is, and two never are.
constexpr int kLongestCountedStop = 2;
constexpr int kLostUntilStutter = 4;
constexpr Duration kLatenessLasts = 2s;

constexpr Duration kStallsRecurWithin = 30min;  // A host of a fleet sees only the stalls of its few peers.
constexpr Duration kShortageRecursWithin = 5s;  // Meanwhile a pause would cost calls.
constexpr Duration kAlarmLasts = 10s;
constexpr int kLongestStall = 4;  // In patiences. After a longer silence, the election was needed.

}  // namespace

// By default 250, 350 and 700 ms, and so on. After 350 ms, an election and the calls that have piled up fit into 800.
Duration Nerves::patience_at(int level) const {
  return level == 0 ? limits_.suspect_after : limits_.suspect_after * 7 / 5 * (1 << (level - 1));
}

bool Nerves::note_tick(Instant now, Duration absence) {
  while (level_ > 0 && now - needed_at_[level_] > (level_ == 1 ? kStallsRecurWithin : kShortageRecursWithin)) --level_;
  const Duration heartbeat = limits_.heartbeat_interval;
  const Duration ran = std::max(now - std::exchange(ticked_at_, now) - absence, 0us);
  const Duration lost = std::max(lost_ - ran / 2, 0us) + std::min(absence, kLongestCountedStop * heartbeat);
  lost_ = std::min(lost, kLostUntilStutter * heartbeat);
  if (lost > kLongestCountedStop * heartbeat) late_until_ = now + kLatenessLasts;
  return lost > lost_;
}

void Nerves::note_silence(NodeId node, std::size_t peers, Duration silence, Instant now) {
  if (!is_stall(silence) || silence > kLongestStall * patience()) return;
  level_ = std::max(level_, 1);
  for (int level = 1; level <= kHighestLevel && (level == 1 || silence >= patience_at(level - 1)); ++level)
    needed_at_[level] = now;
  if (silence < patience()) return;
  false_alarms_[node] = now;
  std::erase_if(false_alarms_, [&](const auto& alarm) { return alarm.second + kAlarmLasts < now; });
  if (2 * false_alarms_.size() <= std::max<std::size_t>(peers, 2) + 1) return;
  TH_PROBE("replica.grew_patient");
  false_alarms_.clear();
  level_ = std::min(level_ + 1, kHighestLevel);
}

}  // namespace th::replica
