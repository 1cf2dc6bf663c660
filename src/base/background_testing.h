#pragma once

#include <atomic>

#include "base/background.h"

namespace th {

// The process's budget for as long as it lives. It never sleeps: a wait without room counts as all that was allowed.
class FakeBudget final : public BackgroundBudget {
 public:
  FakeBudget() { BackgroundWork::set_budget(this); }
  ~FakeBudget() override { BackgroundWork::set_budget(nullptr); }

  bool has_room() override { return room; }
  Duration await_room(Duration most) override {
    ++waits;
    return room ? 0us : most;
  }
  Duration cost_of_thread() override { return 0us; }
  void charge(Duration /*cost*/) override { ++charges; }

  std::atomic<bool> room = true;
  std::atomic<int> waits = 0;
  std::atomic<int> charges = 0;
};

}  // namespace th
