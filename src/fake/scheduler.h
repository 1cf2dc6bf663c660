#pragma once

#include <cstdint>
#include <queue>
#include <vector>

#include "base/types.h"

namespace th::fake {

// Simulated time and its events. Events of one instant run in the order in which they were added.
class Scheduler {
 public:
  using EventId = std::uint64_t;  // Never 0 or reused.

  // Decides what becomes of its events when they are due.
  class Owner {
   public:
    virtual ~Owner() = default;
    // True runs the event. After false it waits for move() or cancel().
    virtual bool admit(EventId id, std::int64_t tag) = 0;
  };

  Duration now() const { return now_; }
  bool inside_event() const { return inside_event_; }
  std::uint64_t events_run() const { return events_run_; }

  EventId add(Duration time, Task task, Owner* owner = nullptr, std::int64_t tag = 0);
  // Both ignore an event that has run or was cancelled.
  void move(EventId id, Duration time);
  void cancel(EventId id);
  void cancel_all(const Owner* owner);

  // Handles the next event, or if none is due by `limit`, moves time there and returns false.
  bool step(Duration limit);

 private:
  static constexpr unsigned kSlotBits = 24;

  struct Slot {
    EventId id = 0;
    Owner* owner = nullptr;
    std::int64_t tag = 0;
    Task task;
  };
  struct Due {
    Duration time;
    EventId id;  // A serial number above the slot's index.
    bool operator>(const Due& other) const { return time != other.time ? time > other.time : id > other.id; }
  };

  Slot* find(EventId id);
  Task release(Slot& slot);

  Duration now_{0};
  bool inside_event_ = false;
  std::uint64_t last_serial_ = 0;
  std::uint64_t events_run_ = 0;
  std::vector<Slot> slots_;
  std::vector<std::uint32_t> free_slots_;
  std::priority_queue<Due, std::vector<Due>, std::greater<>> queue_;
};

}  // namespace th::fake
