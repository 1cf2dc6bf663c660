#include "rows/index/key_shelf.h"

#include "base/background.h"
#include "base/check.h"
#include "base/limits.h"
#include "base/log.h"
#include "rows/block/block_cache.h"
#include "rows/index/key_files.h"

namespace th::rows {
namespace {

// Files that no call is waiting for take a tenth of one thread's time.
constexpr int kRestPerWork = 9;

}  // namespace

KeyShelf::KeyShelf(Env& env, std::shared_ptr<BlockCache> cache, std::uint64_t run_id)
    : env_(env),
      cache_(std::move(cache)),
      run_id_(run_id),
      disk_gauge_(env.metrics.gauge("key_file_bytes", "Disk space taken by copies of old rows in key order.")),
      made_(env.metrics.counter("key_files_made_total", "Key files written in the background.")) {}

void KeyShelf::remove_file(const std::string& path) {
  const Result<> removed = env_.disk.remove(path);
  if (removed) return;
  log::warn("an old key file stays until the next scrub, purge or start: {}", removed.error().detail);
  const std::lock_guard lock(leftovers_mutex_);
  leftovers_.insert(path);
}

Result<> KeyShelf::remove_leftovers() {
  const std::lock_guard lock(leftovers_mutex_);
  Result<> outcome;
  std::erase_if(leftovers_, [&](const std::string& path) {
    const Result<> removed = env_.disk.remove(path);
    if (!removed) outcome = removed;
    return removed.has_value();
  });
  return outcome;
}

void KeyShelf::add_file(std::uint64_t disk_bytes, std::uint64_t memory_bytes) {
  disk_gauge_.Increment(static_cast<double>(disk_bytes));
  cache_->charge(memory_bytes);
}

void KeyShelf::forget_file(std::uint64_t disk_bytes, std::uint64_t memory_bytes) {
  disk_gauge_.Decrement(static_cast<double>(disk_bytes));
  cache_->refund(memory_bytes);
}

void KeyShelf::share_wish(const std::shared_ptr<const Shape>& shape, std::uint32_t key_position, const KeyWish& wish) {
  const std::lock_guard lock(wishes_mutex_);
  std::erase_if(wishes_, [](const auto& each) { return each.first.expired(); });
  wishes_[shape][key_position].add(wish);
}

std::optional<KeyWish> KeyShelf::shared_wish(const std::shared_ptr<const Shape>& shape, std::uint32_t key_position) {
  const std::lock_guard lock(wishes_mutex_);
  const auto found = wishes_.find(shape);
  if (found == wishes_.end() || !found->second.contains(key_position)) return std::nullopt;
  return found->second[key_position];
}

void KeyShelf::enqueue(std::weak_ptr<KeyFiles> table) {
  const std::lock_guard lock(queue_mutex_);
  queue_.push_back(std::move(table));
  // The pause lets the calls of a burst all name their columns before the first file is made.
  if (!std::exchange(running_, true)) take_turn_after(env_.limits.compaction_interval);
}

void KeyShelf::take_turn_after(Duration delay) {
  Task turn = [weak = weak_from_this()] {
    if (const auto shelf = weak.lock()) shelf->take_turn();
  };
  env_.loop.post([&env = env_, delay, turn = std::move(turn)]() mutable {
    env.loop.start_timer(delay,
                         [&env, turn = std::move(turn)]() mutable { env.executor.post(Pool::spare, std::move(turn)); });
  });
}

void KeyShelf::take_turn() {
  std::unique_lock lock(queue_mutex_);
  const auto table = queue_.front().lock();
  queue_.pop_front();
  lock.unlock();

  const Instant start = env_.loop.now();
  const KeyFiles::Step step =
      table ? table->step(start >= rested_at_ && BackgroundWork::may_start()) : KeyFiles::Step::nothing_to_do;
  if (step == KeyFiles::Step::made_a_file) {
    made_.Increment();
    const Instant now = env_.loop.now();
    rested_at_ = now + (now - start) * kRestPerWork;
  }
  put_off_ = step == KeyFiles::Step::put_off ? put_off_ + 1 : 0;

  lock.lock();
  running_ = !queue_.empty();
  if (!running_) return;
  const bool all_wait = put_off_ >= queue_.size();
  if (all_wait) put_off_ = 0;
  take_turn_after(all_wait ? env_.limits.compaction_interval : Duration(0));
}

}  // namespace th::rows
