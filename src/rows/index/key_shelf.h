#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <set>

#include "base/metrics.h"
#include "env/env.h"
#include "rows/index/key_plan.h"
#include "rows/index/span_store.h"

namespace th::rows {

class KeyFiles;

// What the key files of a node share: the sums of their spans, their busy pages, and the turn to be made. Safe from any
// thread.
class KeyShelf : public std::enable_shared_from_this<KeyShelf> {
 public:
  // `run_id` is never the same twice.
  KeyShelf(Env& env, std::shared_ptr<BlockCache> cache, std::uint64_t run_id);

  std::string unique_name() { return fmt::format("{:016x}-{}", run_id_, ++names_); }
  void add_file(std::uint64_t disk_bytes, std::uint64_t memory_bytes);
  void forget_file(std::uint64_t disk_bytes, std::uint64_t memory_bytes);

  // A file that stays is remembered, and tried again by remove_leftovers(). Both block.
  void remove_file(const std::string& path);
  Result<> remove_leftovers();

  SpanStore& spans() { return spans_; }
  SpanStore& pages() { return pages_; }

  // What any of a table's replicas here was asked for by key. Its followers make those files too, so that one that
  // takes over finds them there. Nothing if no replica was asked.
  void share_wish(const std::shared_ptr<const Shape>& shape, std::uint32_t key_position, const KeyWish& wish);
  std::optional<KeyWish> shared_wish(const std::shared_ptr<const Shape>& shape, std::uint32_t key_position);

  // Runs the table's steps until it has none left. One step runs at a time, which bounds their memory. They run on
  // Pool::spare, since Pool::storage goes before scans and would stall a host's only core for seconds.
  void enqueue(std::weak_ptr<KeyFiles> table);

 private:
  void take_turn_after(Duration delay);
  void take_turn();

  Env& env_;
  const std::shared_ptr<BlockCache> cache_;
  const std::uint64_t run_id_;
  std::atomic<std::uint64_t> names_ = 0;
  SpanStore spans_{cache_, /*cache_one_in=*/4};
  SpanStore pages_{cache_, /*cache_one_in=*/4};
  prometheus::Gauge& disk_gauge_;
  prometheus::Counter& made_;

  std::mutex wishes_mutex_;
  std::map<std::weak_ptr<const Shape>, std::map<std::uint32_t, KeyWish>, std::owner_less<>> wishes_;  // By key.

  std::mutex leftovers_mutex_;
  std::set<std::string> leftovers_;

  std::mutex queue_mutex_;
  std::deque<std::weak_ptr<KeyFiles>> queue_;
  bool running_ = false;

  // For turns only.
  Instant rested_at_;
  std::size_t put_off_ = 0;  // Turns in a row that had to wait for that.
};

}  // namespace th::rows
