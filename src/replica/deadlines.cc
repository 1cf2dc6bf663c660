#include "replica/deadlines.h"

#include <algorithm>

#include "base/check.h"

namespace th::replica {

void Deadlines::add(LogIndex index, Instant deadline) {
  if (deadline == Instant::max()) return;
  TH_CHECK(entries_.empty() || entries_.back().index < index);
  while (!entries_.empty() && entries_.back().deadline >= deadline) entries_.pop_back();
  entries_.push_back({index, deadline});
}

void Deadlines::forget_through(LogIndex index) {
  while (!entries_.empty() && entries_.front().index <= index) entries_.pop_front();
}

LogIndex Deadlines::last_overdue(Instant now) const {
  const auto in_time = std::ranges::upper_bound(entries_, now, {}, &Entry::deadline);
  return in_time == entries_.begin() ? LogIndex() : std::prev(in_time)->index;
}

}  // namespace th::replica
