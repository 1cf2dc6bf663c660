#pragma once

#include <atomic>
#include <list>
#include <memory>

#include "env/loop.h"

namespace th {

// Gives out a number of places, first come, first served. Loop thread only.
//
// The turn of a read whose client has gone goes to the newest. The next oldest would likely lose its client halfway.
class ReadLine {
 public:
  using GivenUp = std::shared_ptr<const std::atomic<bool>>;  // May be null.

  ReadLine(Loop& loop, unsigned places) : loop_(loop), places_(places) {}

  // Calls `then` with true once it has a place, which leave() must end. Calls it with false if the line is full, after
  // `longest_wait`, or if it is given up by its turn.
  void enter(Duration longest_wait, Fn<void(bool)> then, GivenUp given_up = {});
  void leave();
  bool is_idle() const { return taken_ == 0; }

 private:
  static constexpr std::size_t kMostWaiting = 1024;

  struct Waiter {
    Fn<void(bool)> then;
    GivenUp given_up;
    Loop::TimerId timer = 0;
  };

  Fn<void(bool)> take_out(std::list<Waiter>::iterator waiter);

  Loop& loop_;
  const unsigned places_;
  unsigned taken_ = 0;  // All places, while anyone waits.
  std::list<Waiter> waiting_;
};

}  // namespace th
