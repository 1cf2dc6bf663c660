#include "cli/follow/kafka_missing_rows.h"

#include <algorithm>
#include <utility>

namespace th::follow {
namespace {

constexpr std::size_t kMostSavedKeys = 8;  // A note has little room.

}  // namespace

MissingRows::MissingRows(const State& state, std::int64_t now_us) {
  for (const std::uint32_t key : state) since_us_[key] = now_us;
}

MissingRows::State MissingRows::state() const {
  if (since_us_.size() > kMostSavedKeys) return {kUnknownKey};
  State keys;
  for (const auto& [key, time_us] : since_us_) keys.push_back(key);
  return keys;
}

void MissingRows::begin_batch(std::span<const RowChange> unmatched, std::int64_t now_us) {
  std::set<std::pair<std::uint32_t, std::uint64_t>> places;
  for (const RowChange& patch : unmatched) places.emplace(patch.lane, patch.position.major);
  for (const Message& message : std::exchange(sent_, std::exchange(gathered_, {}))) {
    if (places.contains({message.lane, message.offset})) since_us_.try_emplace(message.key, now_us);
    if (!message.is_patch && message.key != kUnknownKey) since_us_.erase(message.key);
  }
}

bool MissingRows::any_before(std::int64_t time_us) const {
  return std::ranges::any_of(since_us_, [time_us](const auto& row) { return row.second < time_us; });
}

}  // namespace th::follow
