#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>

#include "base/metrics.h"

namespace th::rows {

class Block;

// Bounds the memory of a node's CachedBlocks. A hit never comes here: it only marks the block as used, and when room is
// needed a clock hand evicts the blocks that were not used since it last passed. Safe from any thread.
class BlockCache {
 public:
  BlockCache(std::uint64_t capacity_bytes, Metrics& metrics);

  void admit(std::weak_ptr<const Block> block);
  // Counts memory that a CachedBlock took, and evicts if there is too much.
  void charge(std::uint64_t size_bytes);
  void refund(std::uint64_t size_bytes);

  // Evicts the blocks that only writes have read, unless they were used since the last call, so that a load does not
  // leave the cache full of key indexes. Returns whether any such block stays.
  bool evict_unscanned();

  std::uint64_t used_bytes() const { return used_bytes_; }
  // Whether there is room for things that are only nice to have.
  bool roomy() const { return used_bytes_ < capacity_bytes_ / 2; }
  // Whether a block can be loaded ahead of its use, with little risk of pushing out one that is in use.
  bool has_spare_room() const { return used_bytes_ < capacity_bytes_ - capacity_bytes_ / 8; }

 private:
  // Moves the hand over at most this many times all blocks, while `more` holds, and evicts those that `evicts` picks.
  template <class More, class Evicts>
  void sweep(std::size_t turns, More more, Evicts evicts);
  // Takes the block under the hand; nothing if there are none.
  std::optional<std::weak_ptr<const Block>> take();
  void put_back(std::weak_ptr<const Block> block);

  const std::uint64_t capacity_bytes_;
  std::atomic<std::uint64_t> used_bytes_ = 0;
  prometheus::Counter& loads_;
  prometheus::Gauge& used_gauge_;
  std::mutex mutex_;
  std::deque<std::weak_ptr<const Block>> clock_;
  std::size_t sweep_at_ = 0;  // The length at which blocks that no longer exist are cleared out.
};

}  // namespace th::rows
