#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/metrics.h"
#include "rows/part.h"

namespace th::rows {

class Block;

// Bounds the memory of a node's CachedBlocks and parts of blocks. A hit never comes here: it only leaves a mark of use.
//
// The rule is 2Q (Johnson and Shasha, 1994). A new page is on trial, in a queue that it leaves in turn however often it
// is read, since scans that go through a table side by side read each page many times and then never again. Pages on
// trial take all free room, and give it up first, down to an eighth of the cache. A page that is wanted again soon
// after it left is settled, as CachedBlocks and maps of pages are from the start. Among those, a clock hand evicts the
// ones that were not used since it last passed. Safe from any thread.
class BlockCache {
 public:
  BlockCache(std::uint64_t capacity_bytes, Metrics& metrics);

  // For a new CachedBlock.
  void admit(std::weak_ptr<const Block> block);
  // For a part whose memory is counted already.
  void admit(const Block& block, PartId part, std::size_t size_bytes);
  // Counts memory, and evicts if there is too much.
  void charge(std::uint64_t size_bytes);
  void refund(std::uint64_t size_bytes);

  // Evicts the blocks that only writes have read, unless they were used since the last call, so that a load does not
  // leave the cache full of key indexes. Returns whether any such block stays.
  bool evict_unscanned();

  std::uint64_t used_bytes() const { return used_bytes_; }
  // Whether there is room for things that are only nice to have.
  bool roomy() const { return settled_bytes() < capacity_bytes_ / 2; }
  // Whether a block can be loaded ahead of its use, with little risk of pushing out one that is in use.
  bool has_spare_room() const { return settled_bytes() < capacity_bytes_ - capacity_bytes_ / 4; }

 private:
  struct Entry {
    std::weak_ptr<const Block> block;
    std::optional<PartId> part;  // Nothing for its CachedBlock.
    std::uint64_t name = 0;
    std::size_t trial_bytes = 0;  // 0 once it is settled.
  };

  std::uint64_t settled_bytes() const;
  void add(Entry entry);
  void remember(std::uint64_t name);
  // Returns false if it is in use, and stays.
  static bool try_evict(const Entry& entry);
  std::uint64_t& ghost_of(std::uint64_t name) { return ghosts_[name % ghosts_.size()]; }

  const std::uint64_t capacity_bytes_;
  std::atomic<std::uint64_t> used_bytes_ = 0;
  std::atomic<std::uint64_t> trial_bytes_ = 0;
  prometheus::Counter& loads_;
  prometheus::Gauge& used_gauge_;
  std::mutex mutex_;
  std::deque<Entry> on_trial_;
  std::deque<Entry> settled_;
  std::vector<std::uint64_t> ghosts_;  // Names of parts whose trial ended lately. Empty until one has.
  std::size_t sweep_at_ = 0;  // The number of entries at which those of blocks that no longer exist are cleared out.
};

}  // namespace th::rows
