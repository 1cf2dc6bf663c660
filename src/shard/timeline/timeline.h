#pragma once

#include <mutex>

#include "shard/timeline/change_log.h"
#include "shard/timeline/moment.h"

namespace th::timeline {

// Follows one table in some partitions: their newest moment, and the changes that led to it. What a host keeps across
// its partitions belongs to a timeline, and has a position on it. Safe from any thread.
class Timeline {
 public:
  using Members = std::span<const Moment::Member>;

  Timeline(std::uint64_t id, Members members);

  std::uint64_t id() const { return id_; }
  // Never waits for a catch-up.
  std::shared_ptr<const Moment> moment() const;

  // A moment at least as new as each member, or null if one of them has another history, as after a restore. Changes
  // keep these columns from now on, which are ascending. A member without a version brings no news.
  std::shared_ptr<const Moment> catch_up(Members members, std::span<const std::uint32_t> columns, Instant now);
  // `to` is the position of a moment that it has caught up with.
  std::optional<ChangeLog::Patch> patch(rows::Range orders, std::uint64_t from, std::uint64_t to) const;
  // Forgets old changes, and returns the bytes that the rest take.
  std::uint64_t trim(Instant now);

 private:
  void take_changes(std::size_t member, const rows::TableVersion& table, std::uint64_t& position, Instant now);

  const std::uint64_t id_;
  mutable std::mutex moment_mutex_;  // Held only to copy the pointer.
  std::shared_ptr<const Moment> moment_;

  mutable std::mutex mutex_;  // Guards the rest, and changes of the moment.
  std::deque<rows::Journal::Reader> readers_;
  ChangeLog log_;
  bool broken_ = false;
};

}  // namespace th::timeline
