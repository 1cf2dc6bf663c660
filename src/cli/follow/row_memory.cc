#include "cli/follow/row_memory.h"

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

bool Replays::is_overtaken(std::uint64_t row, LoggedEvent event) {
  const auto& lsns = newer_.lsns.contains(row) ? newer_.lsns : older_.lsns;
  const bool was_seen = newer_.events.contains(event.hash) || older_.events.contains(event.hash);
  if (was_seen && lsns.contains(row) && event.lsn < lsns.at(row)) return true;
  note(row, event);
  return false;
}

void Replays::note(std::uint64_t row, LoggedEvent event) {
  if (newer_.events.size() >= recent_events_) older_ = std::exchange(newer_, {});
  newer_.events.insert(event.hash);
  newer_.lsns[row] = event.lsn;
}

}  // namespace th::follow
