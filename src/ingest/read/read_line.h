#pragma once

#include <list>

#include "env/loop.h"

namespace th {

// Gives out a number of places, first come, first served. Loop thread only.
class ReadLine {
 public:
  ReadLine(Loop& loop, unsigned places) : loop_(loop), places_(places) {}

  // Calls `then` with true once it has a place, which leave() must end. Calls it with false if the line is full, or
  // after `longest_wait`.
  void enter(Duration longest_wait, Fn<void(bool)> then);
  void leave();
  bool is_idle() const { return taken_ == 0; }

 private:
  static constexpr std::size_t kMostWaiting = 1024;

  struct Waiter {
    Fn<void(bool)> then;
    Loop::TimerId timer = 0;
  };

  Loop& loop_;
  const unsigned places_;
  unsigned taken_ = 0;  // All places, while anyone waits.
  std::list<Waiter> waiting_;
};

}  // namespace th
