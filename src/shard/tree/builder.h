#pragma once

#include "shard/run/spare_time.h"
#include "shard/tree/pass.h"

namespace th::slices {

// Slicing that no call has caused shares the workers as one principal.
inline constexpr FlowId kUpkeepFlow{UINT64_MAX};

// Makes the slices of long windows in short turns. What one principal wants of one table in one partition is a *crew*,
// which has one turn at a time among that principal's tasks. So a principal's building slows others no more than its
// calls could. While none of its questions repeats, its turns are dear tasks, like the scans that they replace. Loop
// thread only.
class Builder {
 public:
  // Gentle work takes only spare time.
  enum class Pace : std::uint8_t { gentle, urgent };

  struct Wish {
    Errand errand;  // The flow of its job pays for it.
    Moment::Member member;
  };

  // Hears the names of the blocks whose slices a turn has made, if some of its families repeat.
  using Made = Fn<void(PartitionId, Pace, std::span<const std::uint64_t>)>;
  // Without a table if the node has none.
  using Latest = Fn<Moment::Member(PartitionId, TableId)>;
  Builder(std::shared_ptr<Shelf> shelf, Scheduler& scheduler, Made made, Latest latest = nullptr);

  // Calls `done` later, once the slices are made or cannot be. After `wanted_until` it may drop it instead, and then
  // goes on only for a family that repeats.
  void build(std::vector<Wish> wishes, Pace pace, Instant wanted_until, Task done);
  SpareTime& spare_time() { return spare_time_; }

 private:
  struct Waiter {
    Instant wanted_until;
    std::size_t chores_left = 0;
    Task done;
  };

  struct Chore {
    std::shared_ptr<const Errand> errand;  // Its window contains those of all its waiters.
    Progress progress;
    std::vector<std::pair<std::int64_t, std::shared_ptr<Waiter>>> waiters;  // With the starts of their windows.
    std::int64_t furthest = INT64_MAX;                                      // That it has reached.
  };

  struct Crew {
    Moment::Member member;
    Instant member_taken;
    std::vector<Chore> chores;
    std::uint64_t turns = 0;
    bool is_pressing = false;  // It counts among Shelf::urgent_crews.
    Range common;              // All that repeated questions have waited for. Each such family is made for all of it.
  };
  using Name = std::tuple<PrincipalId, TableId, PartitionId, Pace>;

  // What a worker has of a crew.
  struct Turn {
    std::vector<std::shared_ptr<const Errand>> errands;
    std::vector<Progress> progress;
    std::vector<std::uint64_t> made;
    Duration worked{};
  };

  static void widen(Chore& chore, Range window, Pace pace);
  void note_pressing(Crew& crew, bool is_pressing);
  void start_turn(const Name& name);
  void end_turn(const Name& name, const Turn& turn);
  bool is_over(Chore& chore, std::size_t blocks, std::vector<Task>& served);

  std::shared_ptr<Shelf> shelf_;
  Scheduler& scheduler_;
  SpareTime spare_time_;
  Made made_;
  Latest latest_;
  std::map<Name, Crew> crews_;  // Each has a turn under way, or rests after one.
  prometheus::Counter& worked_s_;
};

}  // namespace th::slices
