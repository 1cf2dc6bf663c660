#pragma once

#include "cluster/routing/catalog_copy.h"

namespace th::cluster {

// Brings the copy of the catalog up to a version that is known to exist. Any node that has it will do, so this needs
// no leader of the catalog. Loop thread only.
class CatchUp {
 public:
  explicit CatchUp(Context context);

  // Fails with a retryable error after `timeout`.
  void reach(std::uint64_t version, Duration timeout, Done<> done);

 private:
  struct Waiter {
    Instant deadline;
    Done<> done;
  };

  void ask_around();
  void release();

  Context context_;
  std::multimap<std::uint64_t, Waiter> waiters_;  // By version.
  std::uint64_t turn_;
  Timer timer_;
};

}  // namespace th::cluster
