#pragma once

#include "base/metrics.h"
#include "shard/tree/claims.h"
#include "shard/tree/families.h"
#include "shard/tree/sightings.h"
#include "shard/tree/slice_files.h"
#include "shard/tree/timeline.h"

namespace th::slices {

// What all of a node's slicing shares. Safe from any thread.
struct Shelf {
  explicit Shelf(Env& node) : env(node), sizes(node.limits), store(node.limits.partial_cache_bytes) {}

  Env& env;
  const Sizes sizes;
  SliceStore store;
  SliceFiles files{env, store};
  Families families{sizes};
  Outlines outlines;
  Timelines timelines;
  Sightings sightings;
  Claims claims;
  prometheus::Counter& passes =
      env.metrics.counter("slice_passes_total", "Blocks that were read to make slices apart from any order");
  std::atomic<std::uint64_t> orders = 0;
  std::atomic<std::uint64_t> visits = 0;  // Windows that were added up from trees.
  std::atomic<bool> makes_ladders = false;
  std::atomic<std::uint64_t> sheets = 0;
  std::atomic<std::uint64_t> followings = 0;
  std::atomic<std::uint32_t> urgent_crews = 0;  // Of the Builder.
  static constexpr PartitionId kNoPartition{UINT32_MAX};
  std::atomic<PartitionId> has_new_block = kNoPartition;  // See Slicer::on_new_block().
};

}  // namespace th::slices
