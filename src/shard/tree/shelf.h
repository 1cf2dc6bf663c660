#pragma once

#include "shard/tree/sightings.h"
#include "shard/tree/sizes.h"
#include "shard/tree/slice_store.h"
#include "shard/tree/timeline.h"

namespace th::slices {

// What all of a node's slicing shares. Safe from any thread.
struct Shelf {
  explicit Shelf(Env& node) : env(node), sizes(node.limits), store(node.limits.partial_cache_bytes) {}

  Env& env;
  const Sizes sizes;
  SliceStore store;
  Timelines timelines;
  Sightings sightings;
  std::atomic<std::uint64_t> odd_windows = 0;  // Of all families; see Family::note_odd_window().
};

}  // namespace th::slices
