#include "cli/follow/row_memory.h"

#include <algorithm>
#include <utility>

namespace th::follow {

std::optional<std::uint32_t> RowLanes::note(std::uint64_t row, std::uint32_t lane) {
  while (lanes_.size() >= most_rows_) {
    greatest_row_ /= 2;
    absl::erase_if(lanes_, [this](const auto& entry) { return entry.first > greatest_row_; });
  }
  if (row > greatest_row_) return std::nullopt;
  const std::uint32_t first = lanes_.try_emplace(row, lane).first->second;
  return first != lane ? std::optional(first) : std::nullopt;
}

void Replays::pass(std::uint32_t lane, std::uint64_t offset) {
  if (lane >= next_offsets_.size()) next_offsets_.resize(lane + 1);
  if (std::exchange(next_offsets_[lane], offset + 1) != offset) has_gaps_ = true;
}

bool Replays::may_have_forgotten(LoggedEvent event) const {
  if (!has_forgotten_) return false;
  const bool knows_lane = newer_.least_lsns.contains(event.lane) || older_.least_lsns.contains(event.lane);
  const auto begins_later = [&](const Seen& seen) {
    if (!knows_lane)
      return std::ranges::all_of(seen.least_lsns, [&](const auto& one) { return one.second > event.lsn; });
    const auto least = seen.least_lsns.find(event.lane);
    return least == seen.least_lsns.end() || least->second > event.lsn;
  };
  return begins_later(older_) && begins_later(newer_);
}

// An insert is logged before it waits for another transaction, and a clock can step back. So one of these is not
// enough.
bool Replays::Latest::surely_follows(LoggedEvent event) const {
  const bool shares_commit = transaction != 0 && transaction == event.transaction && commit_ms == event.commit_ms;
  return (was_new && lsn != event.lsn) || (lsn > event.lsn && (commit_ms > event.commit_ms || shares_commit));
}

const Replays::Latest* Replays::find(std::uint64_t row) const {
  for (const Seen* const seen : {&newer_, &older_})
    if (const auto found = seen->rows.find(row); found != seen->rows.end()) return &found->second;
  return nullptr;
}

bool Replays::has_seen(LoggedEvent event) const {
  return newer_.events.contains(event.hash) || older_.events.contains(event.hash);
}

bool Replays::is_repeat(std::uint64_t row, LoggedEvent event) const {
  const Latest* const latest = has_seen(event) ? find(row) : nullptr;
  if (latest == nullptr) return false;
  const bool is_same = latest->lsn == event.lsn && latest->commit_ms == event.commit_ms &&
                       latest->short_hash == static_cast<std::uint16_t>(event.hash);
  return is_same || latest->surely_follows(event);
}

void Replays::note(std::uint64_t row, std::optional<LoggedEvent> event, bool erases) {
  if (!event) {
    if (const Latest* const latest = find(row); latest != nullptr && erases && latest->erases) return;  // A tombstone.
    newer_.rows.erase(row);
    older_.rows.erase(row);
    return;
  }
  const bool is_new = !has_forgotten_ && !has_gaps_ && !has_seen(*event);
  if (std::max(newer_.events.size(), newer_.rows.size()) >= recent_events_) {
    has_forgotten_ = has_forgotten_ || !older_.events.empty();
    older_ = std::exchange(newer_, {});
  }
  std::uint64_t& least = newer_.least_lsns.try_emplace(event->lane, event->lsn).first->second;
  least = std::min(least, event->lsn);
  newer_.events.insert(event->hash);
  newer_.rows[row] = {event->lsn, event->commit_ms, event->transaction, static_cast<std::uint16_t>(event->hash), erases,
                      is_new};
}

void Replays::forget_rows() { newer_.rows = older_.rows = {}; }

}  // namespace th::follow
