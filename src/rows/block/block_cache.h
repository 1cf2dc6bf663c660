#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>

#include "base/memory_account.h"
#include "base/metrics.h"
#include "rows/block/lexicons.h"
#include "rows/block/open_files.h"
#include "rows/block/part.h"

namespace th::rows {

class Block;

// Bounds the memory of a node's CachedBlocks and parts of blocks. A hit never comes here: it only leaves a mark of use.
//
// What it holds waits in four queues. When room is needed, the entry at the head of one is evicted, unless it has a
// mark, which sends it round again:
//   - New pages are on trial. They take all free room and give it up first, down to a quarter of the cache. Long scans
//     leave no marks, since those that go through a table side by side read each page many times and then never again.
//   - CachedBlocks are settled, and so is a page that ends its trial with a mark.
//   - Maps of strips are small and dear to make, so they keep up to an eighth of the cache whatever else happens.
//   - Groups of rows and their sums keep up to a quarter, and come in only when a third call wants them.
// Safe from any thread.
class BlockCache {
 public:
  BlockCache(std::uint64_t capacity_bytes, Metrics& metrics);

  // For a new CachedBlock.
  void admit(std::weak_ptr<const Block> block);
  // For a part whose memory is counted already.
  void admit(const Block& block, PartId part, std::size_t size_bytes);
  // Remembers about as many names as there is room for groups. It may err either way.
  void note_wanted(std::uint64_t name);
  // Twice. Of the cuts that fall anywhere in a host's year, one in eight meets an earlier one by chance.
  bool was_wanted(std::uint64_t name) const;
  // Both at once.
  bool is_wanted_again(std::uint64_t name) { return was_wanted(name) || (note_wanted(name), false); }
  // Counts memory, and evicts if there is too much.
  void charge(std::uint64_t size_bytes);
  void refund(std::uint64_t size_bytes);

  // Evicts the blocks that only writes have read, unless they were used since the last call, so that a load does not
  // leave the cache full of key indexes. Returns whether any such block stays.
  bool evict_unscanned();

  // Names something that is derived from blocks. The node never gives out one twice.
  std::uint64_t new_id() { return ++ids_; }

  OpenFiles& open_files() { return open_files_; }
  Lexicons& lexicons() { return lexicons_; }

  std::uint64_t capacity_bytes() const { return capacity_bytes_; }
  std::uint64_t used_bytes() const { return used_bytes_; }
  // Whether there is room for things that are only nice to have.
  bool roomy() const { return settled_bytes() < capacity_bytes_ / 2; }
  // Whether a block can be loaded ahead of its use, with little risk of pushing out one that is in use.
  bool has_spare_room() const { return settled_bytes() < capacity_bytes_ / 8 * 5; }

 private:
  struct Entry {
    std::weak_ptr<const Block> block;
    std::optional<PartId> part;  // Nothing for its CachedBlock.
    std::size_t size_bytes = 0;  // Of a part.
  };

  struct Queue {
    void push(Entry entry);
    Entry pop();

    std::deque<Entry> entries;
    std::atomic<std::uint64_t> part_bytes = 0;
    std::size_t sweep_at = 0;  // The length at which the entries of blocks that no longer exist are cleared out.
  };

  std::uint64_t settled_bytes() const;
  // Which gives up its head next. With `last_resort`, the settled entries have had their turns.
  Queue& choose_queue(bool last_resort);
  void make_room();
  // Returns false if it is in use, and stays.
  static bool try_evict(const Entry& entry);

  std::atomic<std::uint64_t> capacity_bytes_;  // Less than was set, while the node is short of memory.
  std::atomic<std::uint64_t> used_bytes_ = 0;
  std::atomic<std::uint64_t> ids_ = 0;
  prometheus::Counter& loads_;
  prometheus::Gauge& used_gauge_;
  std::mutex mutex_;
  Queue on_trial_;
  Queue settled_;
  Queue maps_;
  Queue groups_;
  std::array<std::atomic<std::uint32_t>, 8192> wanted_{};
  std::uint64_t tried_bytes_ = 0;  // Of the pages whose trial ended since the settled entries were last due for review.
  std::size_t reviews_due_ = 0;
  OpenFiles open_files_;
  Lexicons lexicons_;
  MemoryAccount::Cache account_;
};

}  // namespace th::rows
