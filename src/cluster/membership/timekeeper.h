#pragma once

#include "cluster/routing/catalog_copy.h"

namespace th::cluster {

// Paces Catalog::time_us, the time by which rows expire. It follows the nodes' clocks, but never faster than monotonic
// time passes. So if all clocks jump a year ahead, or the cluster is stopped for a year, it goes on from where it was,
// until an operator accepts the new time. Every node keeps pace, so a new leader of the catalog loses none. Loop thread
// only.
class Timekeeper {
 public:
  explicit Timekeeper(Context context);

  // The time to commit, if one is due. `clocks_us` is what most nodes' clocks have reached.
  std::optional<std::int64_t> next(std::optional<std::int64_t> clocks_us) const;

 private:
  void note_time();
  std::int64_t most_us() const;

  Context context_;
  std::int64_t seen_us_ = 0;  // The catalog's time,
  Instant seen_at_;           // since when this node has known it,
  std::int64_t base_us_ = 0;  // and the most that it could have been then.
};

}  // namespace th::cluster
