#include "rows/block/cached_block.h"

#include "base/secret_hash.h"
#include "rows/block/block_cache.h"
#include "rows/block/block_reader.h"

namespace th::rows {

CachedBlock::CachedBlock(const Block& block, std::shared_ptr<BlockCache> cache, std::uint32_t key_position)
    : columns_(block.summary().columns),
      slots_(std::size_t{columns_} * 2),
      block_(block),
      key_position_(key_position),
      id_(cache->new_id()),
      cache_(std::move(cache)) {}

CachedBlock::~CachedBlock() { cache_->refund(charged_bytes_); }

CachedBlock& CachedBlock::keyed_by(std::uint32_t position) {
  if (position == key_position_) return *this;
  const std::lock_guard lock(mutex_);
  const auto known = std::ranges::find(by_other_keys_, position, &CachedBlock::key_position_);
  if (known != by_other_keys_.end()) return **known;
  return *by_other_keys_.emplace_back(std::make_unique<CachedBlock>(block_, cache_, position));
}

// `publish` returns false if another thread loaded the part first.
template <class Part, class Publish>
void CachedBlock::keep(Part part, std::size_t size_bytes, Publish publish) {
  auto owned = std::make_shared<const Part>(std::move(part));
  {
    const std::lock_guard lock(mutex_);
    if (!publish(*owned)) return;
    if (parts_.empty()) size_bytes += sizeof *this + slots_.size() * sizeof(Slot);
    parts_.push_back(std::move(owned));
    charged_bytes_ += size_bytes;
  }
  cache_->charge(size_bytes);
}

template <class Part>
const Part* CachedBlock::keep(Part part, std::size_t size_bytes, std::atomic<const Part*>& place) {
  keep(std::move(part), size_bytes, [&](const Part& kept) {
    const Part* absent = nullptr;
    return place.compare_exchange_strong(absent, &kept);
  });
  return place;
}

Result<const ColumnView*> CachedBlock::load_column(std::uint32_t position, RowOrder order, Misses* misses) {
  if (const ColumnView* view = loaded_column(position, order)) return view;
  Slot& slot = slots_[slot_of(position, order)];
  OwnedColumn column = TH_TRY(BlockReader(block_, Caching::on, misses).read_whole(position));
  if (order == RowOrder::by_key) column.reorder(TH_TRY(load_key_index())->rows());
  const std::size_t size_bytes = column.size_bytes() + column.borrowed_bytes();
  keep(std::move(column), size_bytes, [&](const OwnedColumn& kept) {
    if (slot.ready) return false;
    slot.view = kept.view();
    slot.ready = true;
    return true;
  });
  return &slot.view;
}

Result<const KeyIndex*> CachedBlock::load_key_index() {
  if (const KeyIndex* index = loaded_key_index()) return index;
  key_index_ = KeyIndex(TH_TRY(BlockReader(block_).read_keys(key_position_)));
  has_key_index_ = true;
  keep(std::monostate(), key_index_.size_bytes(), [](std::monostate) { return true; });
  return &key_index_;
}

Result<const HashIndex*> CachedBlock::primary_index() {
  if (const HashIndex* index = primary_index_) return index;
  const Shape& shape = block_.shape();
  const std::uint32_t rows = block_.summary().rows;
  std::vector<std::uint64_t> hashes(rows, secret_seed());
  for (const std::uint32_t position : shape.primary_key) {
    const ColumnView* view = TH_TRY(stored_column(position));
    ColumnValues::of(*view, rows, shape.type(position)).mix_into(hashes);
  }
  HashIndex index(rows);
  for (std::uint32_t row = 0; row < rows; ++row) index.add(hashes[row], row);
  const std::size_t size_bytes = index.size_bytes();
  return keep(std::move(index), size_bytes, primary_index_);
}

Result<const Bytes*> CachedBlock::key_filter() {
  if (const Bytes* filter = key_filter_) return filter;
  Bytes filter = TH_TRY(block_.read_filter({0, block_.summary().filter_lines}));
  const std::size_t size_bytes = filter.size();
  return keep(std::move(filter), size_bytes, key_filter_);
}

Result<> CachedBlock::load_like(const CachedBlock& other) {
  mark_scanned();
  for (std::uint32_t position = 0; position < other.columns_; ++position) {
    for (const RowOrder order : {RowOrder::stored, RowOrder::by_key}) {
      if (other.loaded_column(position, order) != nullptr) std::ignore = TH_TRY(column(position, order));
    }
  }
  std::unique_lock lock(other.mutex_);
  std::vector<const CachedBlock*> others;
  for (const auto& keyed : other.by_other_keys_) others.push_back(keyed.get());
  lock.unlock();
  for (const CachedBlock* keyed : others) TH_TRY(keyed_by(keyed->key_position_).load_like(*keyed));
  return {};
}

}  // namespace th::rows
