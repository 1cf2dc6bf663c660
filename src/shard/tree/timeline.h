#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "shard/tree/change_log.h"
#include "shard/tree/moment.h"

namespace th::slices {

// Follows one table in some partitions: their newest moment, and the changes that led to it. Sheets and the
// sums of windows belong to a timeline, and each has a position on it. Safe from any thread.
class Timeline {
 public:
  using Members = std::span<const Moment::Member>;

  Timeline(std::uint64_t id, Members members);

  std::uint64_t id() const { return id_; }
  // It is new, and overlaps a set that is in use. Most likely it has the orders that a hand-over cut into parts.
  bool is_passing() const { return is_passing_; }
  void set_passing(bool is_passing) { is_passing_ = is_passing; }
  // Never waits for a catch-up.
  std::shared_ptr<const Moment> moment() const;

  // A moment at least as new as each member, or null if one of them has another history, as after a restore. Changes
  // keep these columns from now on, which are ascending. A member without a version brings no news.
  std::shared_ptr<const Moment> catch_up(Members members, std::span<const std::uint32_t> columns, Instant now);
  // `to` is the position of a moment that it has caught up with.
  std::optional<ChangeLog::Patch> patch(rows::Range orders, std::uint64_t from, std::uint64_t to) const;
  // Those that changes keep.
  std::shared_ptr<const std::vector<std::uint32_t>> columns() const;
  // Forgets old changes, and returns the bytes that the rest take.
  std::uint64_t trim(Instant now);

 private:
  void take_changes(std::size_t member, const rows::TableVersion& table, std::uint64_t& position, Instant now);

  const std::uint64_t id_;
  std::atomic<bool> is_passing_ = false;
  mutable std::mutex moment_mutex_;  // Held only to copy the pointer.
  std::shared_ptr<const Moment> moment_;

  mutable std::mutex mutex_;  // Guards the rest, and changes of the moment.
  std::deque<rows::Journal::Reader> readers_;
  ChangeLog log_;
  bool broken_ = false;
};

// A timeline at one moment, which need not be its newest.
struct Scope {
  std::shared_ptr<Timeline> timeline;
  std::shared_ptr<const Moment> moment;
};

// A node's timelines: one for each set of partitions that orders come for. Safe from any thread.
class Timelines {
 public:
  struct Name {
    TableId table;
    std::vector<PartitionId> partitions;
    auto operator<=>(const Name&) const = default;
  };

  // Null if there is none. Otherwise it counts as reached.
  std::shared_ptr<Timeline> find(const Name& name, Instant now);
  // At least as new as the members. It starts a timeline if none has their history.
  Scope reach(TableId table, Timeline::Members members, std::span<const std::uint32_t> columns, Instant now);

  // Ends those that were last reached before then, and returns the others.
  std::vector<std::pair<Name, std::shared_ptr<Timeline>>> keep_since(Instant then);
  void end(const Name& name, const Timeline& timeline);

 private:
  struct Known {
    std::shared_ptr<Timeline> timeline;
    Instant reached;
    std::uint64_t orders = 0;
    Instant began;

    bool is_in_use(Instant now) const;
  };

  std::shared_ptr<Timeline> open(TableId table, Timeline::Members members, Instant now,
                                 const Timeline* outdated = nullptr);
  void make_room(Instant now);

  mutable std::mutex mutex_;
  std::map<Name, Known> known_;
  std::uint64_t last_id_ = 0;
};

}  // namespace th::slices
