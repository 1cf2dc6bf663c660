#pragma once

#include "shard/run/scheduler.h"
#include "shard/tree/sweep.h"

namespace prometheus {
class Counter;
}

namespace th::slices {

// Slicing that is no order's own work shares the workers as one flow, so it slows a route no more than another would.
inline constexpr FlowId kUpkeepFlow{UINT64_MAX};

// Makes the slices of long windows in short turns. Windows that are asked for again and again go first, then those that
// somebody still waits for, and then the rest. Within each kind, the chore that has come least far back goes next. A
// turn makes its next leaf for every chore that lacks it, so families go through a table side by side, but one that
// is still wanted takes no abandoned one along. Loop thread only.
class Builder {
 public:
  // Gentle chores run one at a time, when there are no others, and leave most of a core to calls.
  enum class Pace : std::uint8_t { gentle, urgent };

  struct Wish {
    std::shared_ptr<Family> family;
    std::shared_ptr<const Program> program;
    Range window;
    bool abridges = false;
    Pace pace = Pace::urgent;
    Instant wanted_until = Instant::max();  // After that it gives way to what somebody still waits for.
  };

  Builder(std::shared_ptr<Shelf> shelf, Scheduler& scheduler);

  // Calls `done` later, once the window's slices are made on all the timelines, or cannot be. After `wanted_until` it
  // may drop it instead.
  void build(const Wish& wish, std::span<const std::shared_ptr<Timeline>> timelines, Task done);
  // Urgently, in some part of this window.
  bool is_building(const Family& family, Range window) const;

 private:
  struct Waiter {
    Range window;
    Instant wanted_until;
    std::size_t chores_left = 0;
    Task done;
  };
  struct Key {
    std::uint64_t family = 0;
    std::uint64_t timeline = 0;
    bool abridges = false;
    std::uint64_t number = 0;  // Windows that do not overlap have a chore each.
    auto operator<=>(const Key&) const = default;
  };
  using Leaf = std::optional<WindowSum::Stall>;
  struct Chore {
    std::int64_t reached() const { return next ? next->leaf.max : INT64_MAX; }
    bool is_repeated(Instant now) const;
    bool is_wanted(Instant now) const { return is_repeated(now) || wish.wanted_until > now; }

    Wish wish;  // Its window contains those of all its waiters.
    std::shared_ptr<Timeline> timeline;
    Leaf next;  // Nothing until a turn has found out.
    double read_rows = 0;
    int wishes = 0;
    bool running = false;
    std::vector<std::shared_ptr<Waiter>> waiters;
  };

  void drop_abandoned();
  void start_turns();
  void start_turn(const Chore& first);
  void end_errand(const Key& key, Range window, Leaf next, std::vector<std::shared_ptr<Waiter>>& served);

  std::shared_ptr<Shelf> shelf_;
  Scheduler& scheduler_;
  std::map<Key, Chore> chores_;
  std::uint64_t last_number_ = 0;
  unsigned running_ = 0;
  Timer rest_;
  prometheus::Counter& worked_s_;
};

}  // namespace th::slices
