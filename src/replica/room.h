#pragma once

#include "replica/groups.h"
#include "replica/store.h"

namespace th::replica {

// What a node's disk still takes. Commands from the reserve, such as the catalog's, go on in every state.
enum class Room : std::uint8_t {
  ample,
  no_rows,
  no_results,   // A result group's follower may still catch up, if nothing commits without it or one like it.
  no_catch_up,  // Results hold half of the reserve.
};

constexpr bool takes(Room room, GroupKind kind) {
  return kind == GroupKind::catalog || room < (kind == GroupKind::partition ? Room::no_rows : Room::no_results);
}

// Room::ample if results that take `result_bytes` in all may leave only `free_bytes`. New ones may hold a quarter of
// Limits::disk_reserve_bytes, so that calls go on for a while after rows are refused.
//
// With a reserve of 256 MiB, 5 GiB of results must leave 192 MiB. If rows or other files have left 100 MiB, results may
// still grow to 64 MiB in all.
Room room_for_results(const Limits& limits, std::uint64_t free_bytes, std::uint64_t result_bytes);

// What only elections, the catalog, expiry and the steps that free room may use: an eighth of the reserve, or 32 MiB.
std::uint64_t last_bytes(const Limits& limits);

// Decides what a node's disk still takes. Loop thread only.
//
// It measures the free space a few times a second, but peers can fill the reserve sooner than that. So all that it has
// admitted counts as written, until a measurement that began later has seen it on the disk or still on its way there.
// Room that is freed counts only once it is measured.
class RoomGauge {
 public:
  RoomGauge(Env& env, Groups& groups, const Store& store) : env_(env), groups_(groups), store_(store) {}

  // Blocks.
  Result<> open();
  void tick();
  // As it would be after a result of this size.
  Room room(std::uint64_t more_result_bytes = 0) const;
  // What will be free beyond last_bytes() once all that was admitted is written.
  std::uint64_t spare_bytes() const;

  void count_entries(GroupKind kind, std::uint64_t size_bytes);
  // Whether a follower has room for these entries, which it then counts. Leaders hear of a full disk too late.
  bool admit_entries(GroupId group, const raft::Append& append);
  // Likewise for a peer's copy of a group. One that `shrinks` the group frees more room than it takes.
  bool admit_copy(GroupId group, std::uint64_t size_bytes, bool shrinks);
  // Whether a copy of a partition would be admitted once `freed_bytes` are deleted.
  bool would_fit(std::uint64_t size_bytes, bool shrinks, std::uint64_t freed_bytes) const;
  void count_copied(GroupId group, std::uint64_t size_bytes);
  // It has been handed to the state machine, or given up.
  void end_copy(GroupId group) { copies_.erase(group); }

 private:
  struct Measurement {
    KeyValueStore::Size store;
    std::uint64_t free_bytes = 0;
  };
  struct Amount {
    std::uint64_t result_bytes = 0;
    std::uint64_t other_bytes = 0;

    void add(GroupKind kind, std::uint64_t size_bytes) {
      (kind == GroupKind::results ? result_bytes : other_bytes) += size_bytes;
    }
  };
  // As of the moment before a measurement.
  struct Accounts {
    Amount admitted;
    Amount unwritten;
    std::uint64_t logged_result_bytes = 0;
    std::uint64_t dump_bytes = 0;
  };
  // Once all that was admitted is written.
  struct Outlook {
    std::uint64_t free_bytes = 0;
    std::uint64_t result_bytes = 0;
  };
  struct Refusal {
    LogIndex commit;
    Instant since;
  };

  static Result<Measurement> measure(Env& env);
  Accounts accounts() const;
  // In the checkpoints of result groups, with a guess at those that are being written if `with_guess`.
  std::uint64_t dump_bytes(bool with_guess) const;
  Outlook outlook() const;
  bool has_plenty() const;
  bool group_waits_for_this_node(GroupId group, const raft::Append& append);

  Env& env_;
  Groups& groups_;
  const Store& store_;
  Amount admitted_;                          // It only grows.
  std::map<GroupId, std::uint64_t> copies_;  // What each has still to write.
  std::map<GroupId, Refusal> refusals_;
  Measurement measured_;
  Accounts before_;
  bool measuring_ = false;
  Instant measured_at_;
  Room reported_ = Room::ample;
};

}  // namespace th::replica
