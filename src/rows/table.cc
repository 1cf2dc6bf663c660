#include "rows/table.h"

#include "base/check.h"
#include "base/limits.h"
#include "rows/cached_block.h"
#include "rows/kernels.h"
#include "rows/key_files.h"
#include "rows/key_places.h"
#include "rows/predicate.h"
#include "rows/update_plan.h"
#include "rows/write_plan.h"

namespace th::rows {
namespace {

constexpr std::uint32_t kLeastMemoryRows = 32;
constexpr std::size_t kMemoryTextBytes = 1_MiB;
// What a memory table may hold between writes. A ledger of 14 numbers fits memory_table_rows into it, and a node with
// 1,200 partitions of any table stays near new_rows_bytes.
constexpr std::size_t kRestingBytes = 256_KiB;

std::uint32_t resting_rows(const Shape& shape) {
  return std::max(kLeastMemoryRows, static_cast<std::uint32_t>(kRestingBytes / shape.memory_row_bytes));
}

// Adds the live rows that pass.
void select(Predicate& predicate, const ColumnView& column, std::uint32_t segment, std::uint32_t rows,
            const DeadRows& dead, std::vector<Place>& places) {
  const auto keep = [&](Run run, std::uint64_t* mask) { predicate.keep(column, run, mask); };
  for (const std::uint32_t row : select_rows(rows, dead, keep)) places.push_back({segment, row});
}

// The live rows, of the memory table and of the blocks that `wanted` accepts, whose column passes. It leaves the cache
// alone, since it may read the whole table.
template <class Wanted>
Result<std::vector<Place>> select_all(const TableVersion& version, std::uint32_t position, Predicate predicate,
                                      Wanted wanted) {
  const Shape& shape = *version.layout->shape;
  std::vector<Place> places;
  for (std::uint32_t at = 0; at < version.layout->segments.size(); ++at) {
    const Segment& segment = version.layout->segments[at];
    if (!wanted(segment)) continue;
    const OwnedColumn column(TH_TRY(segment.block->read_column(position, shape.type(position))),
                             shape.dictionaries[position].get());
    select(predicate, column.view(), at, segment.rows, segment.dead, places);
  }
  if (version.memory) {
    select(predicate, version.memory->column(position), Place::kMemory, version.memory_rows, version.memory_dead,
           places);
  }
  return places;
}

// Ranges that contain the orders of these rows, which are sorted. Caches hold recent rows, so those are read, and the
// others get one range.
std::vector<Range> orders_of(const TableVersion& version, std::span<const Place> places) {
  constexpr std::size_t kMostRead = Removals::kRemembered / 4;
  const std::uint32_t position = version.layout->shape->order.value_or(0);
  RowReader reader(version);
  std::vector<Range> orders;
  Range others;
  for (auto place = places.rbegin(); place != places.rend(); ++place) {
    if (orders.size() < kMostRead) {
      if (const Result<Value> order = reader.cell(*place, position)) {
        orders.emplace_back().include(std::get<std::int64_t>(*order));
        continue;
      }
    }
    const bool in_memory = place->segment == Place::kMemory;
    others = others | (in_memory ? version.memory_order : version.layout->segments[place->segment].order);
  }
  if (!others.empty()) orders.push_back(others);
  return orders;
}

// The merged blocks, without the rows that were deleted from their sources meanwhile. `now` are those sources.
std::vector<Segment> successors(const Merge& merge, std::span<const Segment> now) {
  std::vector<Segment> segments;
  for (const auto& block : merge.blocks) segments.push_back({.block = block});
  if (std::ranges::equal(merge.sources, now, {}, &Segment::dead, &Segment::dead)) return segments;
  TH_PROBE("rows_delete_during_merge");
  RowSet old_rows;
  std::uint32_t first = 0;
  for (const Segment& source : now) {
    for (std::uint32_t row = 0; row < source.rows; ++row) {
      if (is_dead(source.dead, row)) old_rows.add(first + row);
    }
    first += source.rows;
  }
  auto origin = merge.origins.begin();
  for (Segment& segment : segments) {
    auto dead = std::make_shared<RowSet>();
    for (std::uint32_t row = 0; row < segment.block->summary().rows; ++row) {
      if (old_rows.contains(*origin++)) dead->add(row);
    }
    if (dead->size() > 0) segment.dead = std::move(dead);
  }
  std::erase_if(segments,
                [](const Segment& segment) { return count_dead(segment.dead) == segment.block->summary().rows; });
  return segments;
}

}  // namespace

Table::Table(std::shared_ptr<const BlockHome> home, std::shared_ptr<const Shape> shape, std::vector<Segment> segments)
    : home_(std::move(home)),
      version_{.layout = std::make_shared<const Layout>(std::move(shape), std::move(segments))} {
  version_.history = History(version_.orders());
  version_.journal = std::make_shared<Journal>();
  if (home_->keys) version_.key_files = std::make_shared<KeyFiles>(home_, version_.layout);
}

Result<EncodedRows> Table::open_rows(std::string_view bytes) const {
  return EncodedRows::open(shape().schema, bytes, std::size_t{2} * home_->env.limits.block_rows);
}

Result<WriteOutcome> Table::write(const EncodedRows& rows, OnConflict on_conflict) {
  WritePlan plan = TH_TRY(plan_write(version_, locators_, rows, on_conflict));
  kill(std::move(plan.replaced));
  std::vector<Value> scratch;
  auto rows_to_come = static_cast<std::uint32_t>(plan.winners.size());
  for (const std::uint32_t winner : plan.winners) {
    const std::span<const Value> row = rows.row(winner, scratch);
    append(row, hash_key(shape(), row), rows_to_come--);
  }
  return std::move(plan.outcome);
}

Result<Result<WriteOutcome>> Table::update(const EncodedRows& rows, const GivenColumns& given,
                                           std::uint64_t most_bytes) {
  UpdatePlan plan = TH_TRY(plan_update(version_, locators_, rows, given, most_bytes));
  const EncodedRows whole = TH_TRY(open_rows(plan.rows));
  kill(std::move(plan.replaced));
  std::vector<Value> scratch;
  for (std::uint32_t index = 0; index < whole.rows(); ++index) {
    const std::span<const Value> row = whole.row(index, scratch);
    append(row, hash_key(shape(), row), whole.rows() - index);
  }
  updated_bytes_ += plan.rows.size();
  return Result<Result<WriteOutcome>>(std::in_place, std::move(plan.outcome));
}

void Table::append(std::span<const Value> row, std::uint64_t hash, std::uint32_t rows_to_come) {
  const std::uint32_t most_rows = std::clamp(home_->env.limits.memory_table_rows, 1U, kMaxBlockRows);
  while (!memory_ || !memory_->append(row, hash)) {
    const std::uint32_t needed = version_.memory_rows + rows_to_come;
    const std::uint32_t capacity = std::min(
        {most_rows, 2 * std::max({kLeastMemoryRows, sealed_rows_, needed}), std::max(needed, resting_rows(shape()))});
    memory_ = memory_ ? memory_->grown(row, capacity) : std::make_shared<MemoryTable>(version_.layout->shape, capacity);
    version_.memory = memory_;
    allocated_bytes_ += memory_->size_bytes();
  }
  version_.memory_rows = memory_->rows();
  if (const auto order = shape().order) {
    const std::int64_t value = std::get<std::int64_t>(row[*order]);
    version_.memory_order.include(value);
    version_.position = version_.journal->add_row(version_.memory, version_.memory_rows - 1, {value, value});
    const std::uint32_t most_late_rows = std::max(std::min(most_rows, resting_rows(shape())) / 2, kLeastMemoryRows);
    version_.history.add(version_.layout->shape, row, value, hash, most_late_rows);
  } else {
    version_.memory_order = Range::all();
    version_.position = version_.journal->add_row(version_.memory, version_.memory_rows - 1, Range::all());
  }
  const bool too_large_to_rest = rows_to_come == 1 && memory_->capacity_rows() > resting_rows(shape());
  if (memory_->rows() >= most_rows || memory_->text_bytes() >= kMemoryTextBytes || too_large_to_rest) seal();
}

Result<std::uint64_t> Table::erase(const abi::Values& partition_keys, const EncodedRows& primary_keys) {
  std::vector<Place> places;
  if (std::visit([](const auto& keys) { return !keys.empty(); }, partition_keys)) {
    const Predicate listed(shape(), shape().partition, abi::Compare::in, partition_keys);
    const KeyPlaces filed = find_in_key_files(version_, partition_keys);
    const auto unfiled = [&](const Segment& one) { return !filed.searched[&one - version_.layout->segments.data()]; };
    places = TH_TRY(select_all(version_, shape().partition, listed, unfiled));
    const auto middle = places.insert(places.end(), filed.places.begin(), filed.places.end());
    std::ranges::inplace_merge(places, middle);
  }
  TH_TRY(primary_keys.for_each_slice([&](const RowBatch& slice, std::uint32_t /*first*/) -> Result<> {
    for (const Match& match : TH_TRY(find_rows(version_, locators_, slice))) {
      if (match.stored) places.push_back(*match.stored);
    }
    return {};
  }));
  return kill(std::move(places));
}

Result<std::uint64_t> Table::expire(std::int64_t before) {
  const auto order = shape().order;
  if (!order) return 0;
  const Predicate old(shape(), *order, abi::Compare::lt, std::vector{before});
  const auto straddles = [&](const Segment& segment) {
    return segment.order.min < before && before <= segment.order.max;
  };
  const std::uint64_t rows_before = version_.live_rows();
  mark_dead(TH_TRY(select_all(version_, *order, old, straddles)));
  std::vector<Segment> kept;
  for (const Segment& segment : version_.layout->segments) {
    if (segment.order.max >= before) {
      kept.push_back(segment);
    } else {
      segment.block->retire(false);
      shed_ = true;
    }
  }
  if (kept.size() < version_.layout->segments.size()) set_segments(std::move(kept));
  if (version_.live_rows() < rows_before) {
    version_.history.expire(before);
    version_.position = version_.journal->add({.orders = {INT64_MIN, before - 1}});
  }
  return rows_before - version_.live_rows();
}

std::uint64_t Table::kill(std::vector<Place> places) {
  if (places.empty()) return 0;
  if (!std::ranges::is_sorted(places)) std::ranges::sort(places);
  if (shape().order && version_.history.watched()) {
    version_.history.remove(orders_of(version_, places));
  } else {
    version_.history.start_epoch();
  }
  places.erase(std::ranges::unique(places).begin(), places.end());
  for (auto place = places.begin(); place != places.end();) {
    Change change{.kind = Change::Kind::removed, .orders = version_.memory_order};
    const std::uint32_t segment = place->segment;
    if (segment == Place::kMemory) {
      change.memory = version_.memory;
    } else {
      change.orders = version_.layout->segments[segment].order;
      change.block = version_.layout->segments[segment].block;
    }
    for (; place != places.end() && place->segment == segment; ++place) change.rows.push_back(place->row);
    version_.position = version_.journal->add(std::move(change));
  }
  return mark_dead(std::move(places));
}

std::uint64_t Table::mark_dead(std::vector<Place> places) {
  if (places.empty()) return 0;
  shed_ = true;
  const std::uint64_t rows_before = version_.live_rows();
  if (!std::ranges::is_sorted(places)) std::ranges::sort(places);
  const bool in_blocks = places.front().segment != Place::kMemory;
  std::vector<Segment> segments = in_blocks ? version_.layout->segments : std::vector<Segment>();
  for (auto place = places.begin(); place != places.end();) {
    const std::uint32_t segment = place->segment;
    DeadRows& dead = segment == Place::kMemory ? version_.memory_dead : segments[segment].dead;
    auto more = dead ? std::make_shared<RowSet>(*dead) : std::make_shared<RowSet>();
    for (; place != places.end() && place->segment == segment; ++place) more->add(place->row);
    dead = std::move(more);
  }
  std::erase_if(segments, [](const Segment& segment) {
    if (segment.live_rows() == 0) segment.block->retire(false);
    return segment.live_rows() == 0;
  });
  if (in_blocks) set_segments(std::move(segments));
  return rows_before - version_.live_rows();
}

void Table::reshape(std::shared_ptr<const Shape> shape) {
  seal();
  version_.history.start_epoch();
  version_.layout = std::make_shared<const Layout>(std::move(shape), version_.layout->segments);
  if (version_.key_files) version_.key_files->follow(version_.layout);
}

void Table::add_block(BlockImage image, DeadRows dead) {
  version_.history.add_unseen(image.summary.order);
  version_.position = version_.journal->add({.orders = image.summary.order});
  std::vector<Segment> segments = version_.layout->segments;
  segments.push_back({std::make_shared<const Block>(home_, version_.layout->shape, std::move(image)), std::move(dead)});
  set_segments(std::move(segments));
}

void Table::seal() {
  if (!memory_) return;
  if (auto block = seal_memory(version_, home_)) {
    std::vector<Segment> segments = version_.layout->segments;
    segments.push_back({.block = std::move(block)});
    set_segments(std::move(segments));
  }
  sealed_rows_ = version_.memory_rows;
  memory_ = nullptr;
  version_ = {.layout = std::move(version_.layout),
              .history = std::move(version_.history),
              .journal = std::move(version_.journal),
              .position = version_.position,
              .key_files = std::move(version_.key_files)};
}

bool Table::install(const Merge& merge) {
  std::vector<Segment> segments = version_.layout->segments;
  std::vector<Segment> now;
  std::ptrdiff_t first = std::ssize(segments);
  std::ptrdiff_t last = 0;
  for (const Segment& source : merge.sources) {
    const auto found = std::ranges::find(segments, source.block, &Segment::block);
    if (found == segments.end()) return false;
    first = std::min(first, found - segments.begin());
    last = std::max(last, found - segments.begin());
    now.push_back(std::exchange(*found, {}));
  }
  // The new blocks and whatever lay between their sources take that stretch, by time.
  std::vector<Segment> stretch = successors(merge, now);
  std::ranges::copy_if(std::span(segments).subspan(first, last + 1 - first), std::back_inserter(stretch),
                       [](const Segment& segment) { return segment.block != nullptr; });
  std::ranges::sort(stretch, {}, [](const Segment& segment) { return segment.block->summary().order.max; });
  segments.insert(segments.erase(segments.begin() + first, segments.begin() + last + 1), stretch.begin(),
                  stretch.end());
  set_segments(std::move(segments));
  for (const Segment& source : merge.sources) {
    source.block->retire(true);
    shed_ = shed_ || source.dead;
  }
  return true;
}

void Table::retire() {
  for (const Segment& segment : version_.layout->segments) segment.block->retire(false);
  if (version_.key_files) version_.key_files->retire();
}

std::uint64_t Table::unsaved_bytes() const {
  std::uint64_t total = memory_ ? memory_->size_bytes() : 0;
  for (const Segment& segment : version_.layout->segments) {
    if (segment.block->image()) total += segment.block->summary().size_bytes;
  }
  return total;
}

void Table::set_segments(std::vector<Segment> segments) {
  changed_ = true;
  if (!std::ranges::equal(segments, version_.layout->segments, {}, &Segment::block, &Segment::block))
    locators_.blocks_changed();
  version_.layout = std::make_shared<const Layout>(version_.layout->shape, std::move(segments));
  if (version_.key_files) version_.key_files->follow(version_.layout);
}

}  // namespace th::rows
