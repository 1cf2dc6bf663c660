#pragma once

#include "cluster/routing/router.h"

namespace th::cluster {

// Brings the copy of the catalog up to a fenced read at its leader. A refresh never joins a round that has begun. Loop
// thread only.
class Refresher {
 public:
  Refresher(Context context, Router& router);

  void refresh(Duration timeout, Done<> done);

 private:
  struct Waiter {
    Loop::TimerId timer;
    Done<> done;
  };

  void start_round();
  void settle(std::uint64_t number, Result<> outcome);

  Context context_;
  Router& router_;
  std::map<std::uint64_t, Waiter> waiters_;
  std::uint64_t last_waiter_ = 0;
  bool asking_ = false;
  int failures_ = 0;
  Timer gap_timer_;
};

}  // namespace th::cluster
