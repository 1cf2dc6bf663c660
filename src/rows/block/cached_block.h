#pragma once

#include "rows/block/block.h"
#include "rows/block/key_index.h"
#include "rows/block/misses.h"
#include "rows/column/hash_index.h"

namespace th::rows {

enum class RowOrder : std::uint8_t {
  stored,  // By the order column: a time range of all keys is one run.
  by_key,  // That of the KeyIndex: a time range of one key is one run.
};

// The parts of a block that have been asked for, decoded. Only the stored order is on disk; the indexes and the columns
// in key order are derived when first used. Parts are added and never removed, so what is returned lives as long as
// this object, and the cache drops a block whole. The block outlives every call. Safe from any thread; a hit takes no
// lock.
class CachedBlock {
 public:
  CachedBlock(const Block& block, std::shared_ptr<BlockCache> cache, std::uint32_t key_position);
  ~CachedBlock();

  // See BlockCache::new_id().
  std::uint64_t id() const { return id_; }
  // The same block with another column as its key, or this. The block has the column. It lives as long as this.
  CachedBlock& keyed_by(std::uint32_t position);

  // The members that a hit reads come first, and take this much.
  static constexpr std::size_t kHotBytes = 48;

  // For scans. Those that want parts of one block load them in turn, so that none is decoded twice.
  Result<const ColumnView*> column(std::uint32_t position, RowOrder order) {
    if (const ColumnView* view = loaded_column(position, order)) return view;
    const std::lock_guard turn(scans_turn_);
    return load_column(position, order);
  }
  // In the stored order, without waiting for the disk or for another scan. See BlockReader.
  Result<const ColumnView*> column(std::uint32_t position, Misses& misses) {
    if (const ColumnView* view = loaded_column(position, RowOrder::stored)) return view;
    return load_column(position, RowOrder::stored, &misses);
  }
  Result<const KeyIndex*> key_index() {
    if (const KeyIndex* index = loaded_key_index()) return index;
    const std::lock_guard turn(scans_turn_);
    return load_key_index();
  }

  // For writes, which never wait for a scan.
  Result<const ColumnView*> stored_column(std::uint32_t position) { return load_column(position, RowOrder::stored); }
  // Finds rows by hash_key().
  Result<const HashIndex*> primary_index();
  Result<const Bytes*> key_filter();

  // These load nothing, and may give null.
  const ColumnView* loaded_column(std::uint32_t position, RowOrder order) const {
    if (position >= columns_) return &null_column();
    const Slot& slot = slots_[slot_of(position, order)];
    return slot.ready.load(std::memory_order_acquire) ? &slot.view : nullptr;
  }
  const KeyIndex* loaded_key_index() const {
    return has_key_index_.load(std::memory_order_acquire) ? &key_index_ : nullptr;
  }
  void prefetch_column(std::uint32_t position, RowOrder order) const {
    if (position < columns_) __builtin_prefetch(&slots_[slot_of(position, order)]);
  }

  bool has_primary_index() const { return primary_index_ != nullptr; }
  bool has_key_filter() const { return key_filter_ != nullptr; }
  // Loads the columns that `other`, a block of the same table, has loaded.
  Result<> load_like(const CachedBlock& other);

  void mark_used() {
    if (!used_.load(std::memory_order_relaxed)) used_.store(true, std::memory_order_relaxed);
  }
  void mark_scanned() {
    mark_used();
    if (!scanned()) scanned_.store(true, std::memory_order_relaxed);
  }
  // Whether a scan has ever read it, and not only writes.
  bool scanned() const { return scanned_.load(std::memory_order_relaxed); }
  // Returns the old mark of use.
  bool clear_used() { return used_.exchange(false, std::memory_order_relaxed); }

 private:
  // All that a scan of numbers reads is in the first cache line.
  struct alignas(64) Slot {
    std::atomic<bool> ready = false;
    ColumnView view;
  };

  static std::size_t slot_of(std::uint32_t position, RowOrder order) {
    return position * 2 + static_cast<std::size_t>(order);
  }

  Result<const ColumnView*> load_column(std::uint32_t position, RowOrder order, Misses* misses = nullptr);
  Result<const KeyIndex*> load_key_index();
  template <class Part, class Publish>
  void keep(Part part, std::size_t size_bytes, Publish publish);
  template <class Part>
  const Part* keep(Part part, std::size_t size_bytes, std::atomic<const Part*>& place);

  std::atomic<bool> used_ = true;
  std::atomic<bool> scanned_ = false;
  std::atomic<bool> has_key_index_ = false;
  const std::uint32_t columns_;
  std::vector<Slot> slots_;
  KeyIndex key_index_;  // Set once, in a scan's turn.
  std::atomic<const HashIndex*> primary_index_ = nullptr;
  std::atomic<const Bytes*> key_filter_ = nullptr;
  const Block& block_;
  const std::uint32_t key_position_;
  const std::uint64_t id_;
  std::shared_ptr<BlockCache> cache_;
  std::mutex scans_turn_;
  mutable std::mutex mutex_;  // Never held while loading: the apply thread must not wait for a scan of low priority.
  std::vector<std::shared_ptr<const void>> parts_;
  std::vector<std::unique_ptr<CachedBlock>> by_other_keys_;
  std::uint64_t charged_bytes_ = 0;
};

}  // namespace th::rows
