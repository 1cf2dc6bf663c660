#pragma once

#include "base/metrics.h"
#include "env/on_storage.h"
#include "partition/partition.h"
#include "rows/block/block_cache.h"
#include "rows/index/key_shelf.h"

namespace th {

// The shared part of a PartitionStore. While any partition is untidy it runs rounds on Pool::storage, one at a time,
// that merge blocks and hold new rows to their memory budget. An idle node runs none. Safe from any thread.
class Upkeep : public std::enable_shared_from_this<Upkeep> {
 public:
  explicit Upkeep(Env& env);

  Env& env() const { return env_; }
  const std::shared_ptr<rows::BlockCache>& cache() const { return cache_; }
  const std::shared_ptr<rows::KeyShelf>& key_shelf() const { return key_shelf_; }
  const std::shared_ptr<rows::Shapes>& shapes() const { return shapes_; }
  // Never the same twice, on any node.
  std::string unique_name();

  void add(std::weak_ptr<Partition> partition);
  std::vector<std::weak_ptr<Partition>> partitions();

  // A partition has become untidy.
  void wake();
  // Moves the node's sum of Partition::unsaved_bytes(), and starts a round if that is over its budget.
  void count_unsaved(std::uint64_t before_bytes, std::uint64_t now_bytes);
  // Whether that sum is below twice its budget. Above it, checkpoints have fallen far behind or fail.
  bool has_spare_memory() const;
  // A merge makes blocks that the next checkpoint must write before it deletes any. One that did not fit would fail
  // every checkpoint, also the one that frees a dropped table. So this says whether the disk has room for so much more,
  // which is then spoken for until release_room(). Blocks. While a backup holds the sources, a merge frees nothing, and
  // so must leave the disk's reserve alone.
  bool claim_room(std::uint64_t size_bytes, bool held);
  void release_room(std::uint64_t size_bytes) { merging_bytes_ -= size_bytes; }
  void count_merged(std::uint64_t rows) { merged_rows_.Increment(static_cast<double>(rows)); }
  void count_written(std::uint64_t size_bytes) { written_bytes_.fetch_add(size_bytes, std::memory_order_relaxed); }

 private:
  void run_round();
  bool trim_cache();
  rows::Effort choose_effort();
  std::uint64_t merge_round(std::span<const std::weak_ptr<Partition>> partitions, rows::Effort effort);
  void count_write_ids(std::span<const std::weak_ptr<Partition>> partitions);
  void hold_to_budget(std::span<const std::weak_ptr<Partition>> partitions);

  Env& env_;
  std::shared_ptr<rows::BlockCache> cache_;
  std::shared_ptr<rows::Shapes> shapes_ = std::make_shared<rows::Shapes>();
  const std::uint64_t run_id_;
  std::shared_ptr<rows::KeyShelf> key_shelf_ = std::make_shared<rows::KeyShelf>(env_, cache_, run_id_);
  std::atomic<std::uint64_t> names_ = 0;
  std::atomic<std::uint64_t> written_bytes_ = 0;
  std::atomic<std::uint64_t> unsaved_sum_bytes_ = 0;
  std::atomic<std::uint64_t> merging_bytes_ = 0;
  std::atomic<bool> round_due_ = false;
  std::mutex mutex_;
  std::vector<std::weak_ptr<Partition>> partitions_;
  prometheus::Counter& merged_rows_;
  prometheus::Gauge& unsaved_bytes_;
  prometheus::Gauge& write_id_bytes_;

  // For rounds only.
  std::size_t next_partition_ = 0;
  Instant measured_at_;
  bool pouring_ = false;
  Instant next_trim_;
};

}  // namespace th
