#include "shard/tree/list_sheets.h"

#include "base/check.h"
#include "base/codec.h"
#include "rows/block/block_cache.h"

namespace th::slices {
namespace {

// In fewer partitions, the sums of each key's spans do as well.
constexpr std::size_t kLeastPartitions = 3;
// A list is noted at this many orders in an epoch of the store, and gets its sheet after as many more. Making one
// costs what about twenty orders save.
constexpr std::uint32_t kWishes = 32;
constexpr std::uint32_t kMostPatience = 4096;
// By default 16,384 rows. A smaller block is merged again within a minute.
constexpr std::uint32_t kLargeOneIn = 8;
// By default 65,536 rows. More are those of a few very busy keys, whose own sums all lists share.
constexpr double kMostRowsOfTheScale = 0.25;

using Columns = absl::InlinedVector<std::uint32_t, 8>;

void include(Columns& ascending, std::uint32_t position) {
  const auto place = std::ranges::lower_bound(ascending, position);
  if (place == ascending.end() || *place != position) ascending.insert(place, position);
}

// What an order needs of a sheet.
struct Need {
  const OrderRun::Setup& setup;
  absl::InlinedVector<const rows::TableVersion*, 64> tables;  // By shard. They have one shape.
  Columns columns;
  Range window = Range::all();

  const std::shared_ptr<const rows::Shape>& shape() const { return tables[0]->layout->shape; }

  template <class Visit>
  void for_each_block(const rows::Bulk& bulk, Visit visit) const {
    for (const rows::TableVersion* table : tables) {
      if (!bulk.is_in(*table->layout)) continue;
      const std::vector<rows::Segment>& segments = table->layout->segments;
      for (auto each = segments.rbegin(); each != segments.rend() && each->order_reach >= bulk.from; ++each) {
        if (bulk.has(*each)) visit(*each);
      }
    }
  }
};

// Each step is taken for all partitions before the next, so that their cache misses overlap.
std::optional<Need> need_of(const OrderRun::Setup& setup) {
  const ScanSpec& input = setup.job.inputs[0];
  Need need{setup};
  for (const OrderRun::Shard& shard : setup.shards) rows::prefetch(shard.version, sizeof *shard.version);
  for (const OrderRun::Shard& shard : setup.shards) {
    if (need.tables.emplace_back(shard.version->find(input.table)) == nullptr) return std::nullopt;
    rows::prefetch(need.tables.back()->layout.get(), offsetof(rows::Layout, key_ranks));
  }
  for (const rows::TableVersion* table : need.tables) {
    if (table->layout->shape != need.shape()) return std::nullopt;
    const std::span segments = table->layout->segments;
    const std::span newest = segments.last(std::min(segments.size(), rows::kRecentSegments));
    rows::prefetch(newest.data(), newest.size_bytes());
  }
  const rows::Shape& shape = *need.shape();
  if (!shape.order || !check_values(shape.schema.columns[shape.partition], *setup.order.targets.keys))
    return std::nullopt;
  need.columns = {*shape.order};
  for (const ColumnId column : input.columns) {
    const auto position = shape.position_of(column);
    if (!position) return std::nullopt;
    include(need.columns, *position);
  }
  for (const BoundFilter& filter : input.filters) {
    const auto position = shape.position_of(filter.column);
    if (!position || !check_filter(shape.schema.columns[*position], filter.compare, filter.values)) return std::nullopt;
    include(need.columns, *position);
    if (position != shape.order) continue;
    const rows::Predicate predicate(shape, *position, filter.compare, filter.values);
    need.window = need.window & predicate.range().value_or(Range::all());
  }
  return need;
}

// A list, its sheet if it has one, and what the orders that it could not serve have wanted.
class List final : public Keepable {
 public:
  explicit List(abi::Values keys) : keys_(std::move(keys)) {}

  const abi::Values& keys() const { return keys_; }

  std::optional<Feed::Copy> serve(const Need& need) const {
    if (!sheet_ || need.window.min < bulk_.from || !sheet_->has(need.columns) || !is_of(need)) return std::nullopt;
    TH_PROBE("slices.list_served");
    ++served_;
    return Feed::Copy{Sheet::stretch(sheet_, sheet_->run_of(need.window)), sheet_->rows(), id_, bulk_};
  }

  // For an order that it could not serve. Null unless that one is to make its successor.
  std::unique_ptr<List> note_miss(Shelf& shelf, const Need& need) const {
    std::unique_lock lock(mutex_);
    for (const std::uint32_t position : need.columns) include(wanted_columns_, position);
    wanted_from_ = std::min(wanted_from_, need.window.min);
    if (++misses_ < (served_ < kWishes ? patience_ : kWishes) || std::exchange(is_succeeded_, true)) return nullptr;
    auto next = std::make_unique<List>(keys_);
    next->wanted_columns_ = wanted_columns_;
    next->patience_ = !shape_ || served_ >= kWishes ? kWishes : std::min(4 * patience_, kMostPatience);
    const std::int64_t from = sheet_ && is_of(need) ? std::min(wanted_from_, bulk_.from) : wanted_from_;
    lock.unlock();
    next->make(shelf, need, from);
    return next;
  }

  std::uint64_t size_bytes() const override {
    return sizeof *this + 2 * encode(keys_).size() + blocks_.size() * sizeof(Named) +
           (sheet_ ? sheet_->size_bytes() : 0);
  }

 private:
  // They hold no rows, and no other block or set can come to have their owner.
  struct Named {
    std::weak_ptr<const rows::Block> block;
    std::weak_ptr<const rows::RowSet> dead;
  };

  bool is_of(const Need& need) const {
    const auto is_same = [](const auto& one, const auto& other) {
      return !one.owner_before(other) && !other.owner_before(one);
    };
    std::size_t count = 0;
    bool same = shape_ == need.shape();
    need.for_each_block(bulk_, [&](const rows::Segment& segment) {
      same = same && count < blocks_.size() && is_same(blocks_[count].block, segment.block) &&
             is_same(blocks_[count].dead, segment.dead);
      ++count;
    });
    return same && count == blocks_.size();
  }

  void make(Shelf& shelf, const Need& need, std::int64_t from) {
    shape_ = need.shape();
    bulk_ = {rows::Bulk::Side::outside, from, shelf.env.limits.block_rows / kLargeOneIn};
    need.for_each_block(bulk_, [this](const rows::Segment& each) { blocks_.push_back({each.block, each.dead}); });
    if (blocks_.empty()) return;
    id_ = blocks_[0].block.lock()->cache().new_id();
    abi::Values keys;
    std::size_t shard = 0;
    const auto open_next = [&](rows::RowSelector& selector) {
      while (shard < need.tables.size() && !bulk_.is_in(*need.tables[shard]->layout)) ++shard;
      if (shard == need.tables.size()) return false;
      need.setup.order.targets.copy_keys(need.setup.shards[shard].position, keys);
      selector.set_bulk({rows::Bulk::Side::inside, bulk_.from, bulk_.least_rows});
      selector.open(*need.tables[shard++], &keys, {from, INT64_MAX});
      return true;
    };
    sheet_ = Sheet::make(shape_, open_next, wanted_columns_, shape_->order.value_or(0),
                         kMostRowsOfTheScale * shelf.sizes.scale, ++shelf.sheets);
  }

  const abi::Values keys_;
  std::shared_ptr<const rows::Shape> shape_;  // Null until it has tried to make a sheet.
  rows::Bulk bulk_;
  std::vector<Named> blocks_;
  std::shared_ptr<const Sheet> sheet_;
  std::uint64_t id_ = 0;
  std::uint32_t patience_ = kWishes;  // It grows while sheets do not repay their making, as under many corrections.
  mutable std::atomic<std::uint32_t> served_ = 0;

  mutable std::mutex mutex_;  // Guards the rest.
  mutable Columns wanted_columns_;
  mutable std::int64_t wanted_from_ = INT64_MAX;
  mutable std::uint32_t misses_ = 0;
  mutable bool is_succeeded_ = false;
};

}  // namespace

std::optional<Feed::Copy> find_list_sheet(Shelf& shelf, const OrderRun::Setup& setup) {
  if (setup.shards.size() < kLeastPartitions) return std::nullopt;
  const abi::Values& keys = setup.order.targets.keys.value();
  const SliceStore::Key key{SliceStore::Kind::list, 0, setup.job.inputs[0].table.value, checksum(encode(keys))};
  const Shared kept = shelf.store.find(key, SliceStore::Use::lasting);
  if (!kept && shelf.sightings.is_nth({key.owner, key.name, shelf.store.epoch()}, kWishes))
    shelf.store.put(key, {.other = std::make_unique<List>(keys)}, 0, SliceStore::Use::in_passing);
  if (!kept || kept->as<List>().keys() != keys) return std::nullopt;
  const std::optional<Need> need = need_of(setup);
  if (!need || need->window.empty()) return std::nullopt;
  if (auto copy = kept->as<List>().serve(*need)) return copy;
  std::unique_ptr<List> next = kept->as<List>().note_miss(shelf, *need);
  if (!next) return std::nullopt;
  return shelf.store.put(key, {.other = std::move(next)}, 0, SliceStore::Use::lasting)->as<List>().serve(*need);
}

}  // namespace th::slices
