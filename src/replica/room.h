#pragma once

#include "replica/groups.h"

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

// Measures the free space a few times a second. Results can fill the reserve sooner than that, so those that arrive in
// between are counted from the groups' logs. Loop thread only.
class RoomGauge {
 public:
  RoomGauge(Env& env, Groups& groups) : env_(env), groups_(groups) {}

  // Blocks.
  Result<> open();
  void tick();
  // As it would be after a result of this size.
  Room room(std::uint64_t more_result_bytes = 0) const;

 private:
  struct Measurement {
    std::uint64_t free_bytes = 0;
    KeyValueStore::Size store;
  };
  // Of the result groups.
  struct Logged {
    std::uint64_t kept_bytes = 0;
    std::uint64_t unapplied_bytes = 0;
    std::uint64_t copy_bytes = 0;     // In the files of copies for peers.
    std::uint64_t copying_bytes = 0;  // A guess at those that are being written.
  };

  static Result<Measurement> measure(Env& env);
  Logged logged() const;

  Env& env_;
  Groups& groups_;
  Measurement measured_;
  Logged logged_before_;  // When the measurement began.
  bool measuring_ = false;
  Instant measured_at_;
  Room reported_ = Room::ample;
};

}  // namespace th::replica
