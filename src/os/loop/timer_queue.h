#pragma once

#include <optional>
#include <vector>

#include "env/loop.h"

namespace th {

// Pending timers, earliest first and then in the order of their starts. Most are cancelled, so each knows its place in
// the heap and leaves it at once.
class TimerQueue {
 public:
  Loop::TimerId add(Instant due, Task task);
  // Does nothing for a timer that has fired or been cancelled.
  void cancel(Loop::TimerId id);

  std::optional<Instant> next_due() const;
  // Removes the earliest timer, which must exist.
  Task pop();

 private:
  struct Entry {
    Instant due;
    std::uint64_t sequence = 0;
    std::uint32_t slot = 0;
    auto operator<=>(const Entry&) const = default;
  };

  // An id is a slot's number and its generation.
  struct Slot {
    Task task;
    std::uint32_t generation = 1;
    std::uint32_t position = 0;
  };

  Task remove(std::size_t position);
  void settle(std::size_t position, Entry entry);
  void place(std::size_t position, Entry entry);

  std::vector<Entry> heap_;
  std::vector<Slot> slots_;
  std::vector<std::uint32_t> free_slots_;
  std::uint64_t started_ = 0;
};

}  // namespace th
