#pragma once

#include <optional>

#include "replica/store.h"

namespace th::replica {

// A leader judges its disk by the log's syncs. While nobody writes there are none, and calls that read a hung disk
// would wait for ever. So an idle leader writes a small file now and then. Loop thread only.
class DiskProbe {
 public:
  DiskProbe(Env& env, const Groups& groups, const Store& store) : env_(env), groups_(groups), store_(store) {}

  void tick();
  bool delay_exceeds(Duration limit) const { return started_ && env_.loop.now() - *started_ > limit; }

 private:
  Env& env_;
  const Groups& groups_;
  const Store& store_;
  Instant due_at_;
  std::uint64_t synced_bytes_ = 0;  // When it was last due.
  std::optional<Instant> started_;
};

}  // namespace th::replica
