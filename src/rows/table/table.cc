#include "rows/table/table.h"

#include "base/check.h"
#include "base/limits.h"
#include "rows/block/cached_block.h"
#include "rows/column/kernels.h"
#include "rows/column/predicate.h"
#include "rows/index/key_places.h"
#include "rows/index/table_keys.h"
#include "rows/table/update_plan.h"
#include "rows/table/write_plan.h"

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

TableVersion first_version(std::shared_ptr<const Layout> layout) {
  TableVersion version{.layout = std::move(layout), .journal = std::make_shared<Journal>()};
  return version;
}

std::shared_ptr<const TableVersion> unused_version(const std::shared_ptr<const Shape>& shape) {
  const std::lock_guard lock(shape->unused->mutex);
  std::shared_ptr<const TableVersion> version = shape->unused->version.lock();
  if (version) return version;
  version = std::make_shared<const TableVersion>(
      first_version(std::make_shared<const Layout>(shape, std::vector<Segment>())));
  shape->unused->version = version;
  return version;
}

// Adds the live rows that pass.
void select(Predicate& predicate, const ColumnView& column, std::uint32_t segment, std::uint32_t rows,
            const DeadRows& dead, std::vector<Place>& places) {
  const auto keep = [&](Run run, std::uint64_t* mask) { predicate.keep(column, run, mask); };
  for (const std::uint32_t row : select_rows(rows, dead, keep)) places.push_back({segment, row});
}

// The same for a block or the memory table. It leaves the cache alone, since the whole table may be read so.
Result<> select_in(const TableVersion& version, std::uint32_t at, Predicate& predicate, std::vector<Place>& places) {
  const Shape& shape = *version.layout->shape;
  const std::uint32_t position = predicate.position();
  if (at == Place::kMemory) {
    if (version.memory)
      select(predicate, version.memory->column(position), at, version.memory_rows, version.memory_dead, places);
    return {};
  }
  const Segment& segment = version.layout->segments[at];
  const OwnedColumn column(TH_TRY(segment.block->read_column(position, shape.type(position))),
                           shape.dictionaries[position].get());
  select(predicate, column.view(), at, segment.rows, segment.dead, places);
  return {};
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
    : home_(std::move(home)) {
  if (segments.empty()) {
    unused_ = unused_version(shape);
  } else {
    start_using(std::make_shared<const Layout>(std::move(shape), std::move(segments)));
  }
}

void Table::start_using(std::shared_ptr<const Layout> layout) {
  state_ = std::make_unique<State>(first_version(std::move(layout)), Locators(home_));
  if (home_->keys) state_->version.keys = std::make_shared<TableKeys>(home_, state_->version.layout, nullptr);
}

void Table::use() {
  if (unused_) start_using(std::exchange(unused_, nullptr)->layout);
}

void Table::add_new(std::span<const Value> row) {
  use();
  append(row, hash_key(shape(), row), 1);
}

Result<EncodedRows> Table::open_rows(std::string_view bytes) const {
  return EncodedRows::open(shape().schema, bytes, std::size_t{2} * home_->env.limits.block_rows,
                           shape().most_text_bytes);
}

Result<WriteOutcome> Table::write(const EncodedRows& rows, OnConflict on_conflict, std::int64_t today_us,
                                  const RowSet& outdated) {
  use();
  WritePlan plan = TH_TRY(plan_write(state_->version, state_->locators, rows, on_conflict, today_us, outdated));
  kill(std::move(plan.replaced));
  std::vector<Value> scratch;
  auto rows_to_come = static_cast<std::uint32_t>(plan.winners.size());
  for (const std::uint32_t winner : plan.winners) {
    const std::span<const Value> row = rows.row(winner, scratch);
    append(row, hash_key(shape(), row), rows_to_come--);
  }
  return std::move(plan.outcome);
}

Result<Result<WriteOutcome>> Table::update(const EncodedRows& rows, const GivenColumns& given, std::uint64_t most_bytes,
                                           std::int64_t today_us, const RowSet& outdated, Fill fill) {
  use();
  UpdatePlan plan =
      TH_TRY(plan_update(state_->version, state_->locators, rows, given, most_bytes, today_us, outdated, fill));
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
  while (!state_->memory || !state_->memory->append(row, hash)) {
    const std::uint32_t needed = state_->version.memory_rows + rows_to_come;
    const std::uint32_t capacity = std::min(
        {most_rows, 2 * std::max({kLeastMemoryRows, sealed_rows_, needed}), std::max(needed, resting_rows(shape()))});
    state_->memory = state_->memory ? state_->memory->grown(row, capacity)
                                    : std::make_shared<MemoryTable>(state_->version.layout->shape, capacity);
    state_->version.memory = state_->memory;
    state_->allocated_bytes += state_->memory->size_bytes();
  }
  state_->version.memory_rows = state_->memory->rows();
  if (const auto order = shape().order) {
    const std::int64_t value = std::get<std::int64_t>(row[*order]);
    state_->version.memory_order.include(value);
    state_->version.position =
        state_->version.journal->add_row(state_->version.memory, state_->version.memory_rows - 1, {value, value});
  } else {
    state_->version.memory_order = Range::all();
    state_->version.position =
        state_->version.journal->add_row(state_->version.memory, state_->version.memory_rows - 1, Range::all());
  }
  const bool too_large_to_rest = rows_to_come == 1 && state_->memory->capacity_rows() > resting_rows(shape());
  if (state_->memory->rows() >= most_rows || state_->memory->text_bytes() >= kMemoryTextBytes || too_large_to_rest)
    seal();
}

// From the last block to the first, since one that loses all its rows leaves the list.
Result<std::uint64_t> Table::erase_keys(const abi::Values& partition_keys,
                                        absl::FunctionRef<Result<>(std::span<const Place>)> leaving) {
  if (unused_ || std::visit([](const auto& keys) { return keys.empty(); }, partition_keys)) return 0;
  const std::size_t slice_rows = home_->env.limits.block_rows;
  Predicate listed(shape(), shape().partition, abi::Compare::in, partition_keys);
  KeyPlaces filed = find_in_key_files(state_->version, partition_keys, kMaxBlockRows);
  std::uint64_t erased = 0;
  std::vector<Place> places;
  const auto erase_slice = [&]() -> Result<> {
    if (places.empty()) return {};
    std::ranges::stable_sort(places, {}, &Place::segment);
    TH_TRY(leaving(places));
    // The journal would hold a list of all of them.
    if (erased > 0) state_->version.position = state_->version.journal->add({});
    erased += erased > 0 ? mark_dead(std::exchange(places, {})) : kill(std::exchange(places, {}));
    return {};
  };
  TH_TRY(select_in(state_->version, Place::kMemory, listed, places));
  for (auto at = static_cast<std::uint32_t>(filed.searched.size()); at-- > 0;) {
    if (places.size() >= slice_rows) TH_TRY(erase_slice());
    if (!filed.searched[at]) TH_TRY(select_in(state_->version, at, listed, places));
    for (; !filed.found.empty() && filed.found.back().segment == at; filed.found.pop_back()) {
      for (const std::uint32_t row : filed.found.back().rows) places.push_back({at, row});
    }
  }
  TH_TRY(erase_slice());
  return erased;
}

Result<std::uint64_t> Table::erase(const abi::Values& partition_keys, const EncodedRows& primary_keys) {
  if (unused_) return 0;
  std::vector<Place> places;
  TH_TRY(primary_keys.for_each_slice([&](const RowBatch& slice, std::uint32_t /*first*/) -> Result<> {
    for (const Match& match : TH_TRY(find_rows(state_->version, state_->locators, slice))) {
      if (match.stored) places.push_back(*match.stored);
    }
    return {};
  }));
  const std::uint64_t named = kill(std::move(places));
  return named + TH_TRY(erase_keys(partition_keys, [](std::span<const Place> /*leaving*/) { return Result<>(); }));
}

Result<std::uint64_t> Table::expire(std::int64_t before) {
  const auto order = shape().order;
  if (!order || unused_) return 0;
  Predicate old(shape(), *order, abi::Compare::lt, std::vector{before});
  const std::uint64_t rows_before = state_->version.live_rows();
  std::vector<Place> places;
  TH_TRY(select_in(state_->version, Place::kMemory, old, places));
  for (auto at = static_cast<std::uint32_t>(state_->version.layout->segments.size()); at-- > 0;) {
    if (places.size() >= home_->env.limits.block_rows) mark_dead(std::exchange(places, {}));
    const Range orders = state_->version.layout->segments[at].order;
    if (orders.min < before && before <= orders.max) TH_TRY(select_in(state_->version, at, old, places));
  }
  mark_dead(std::move(places));
  std::vector<Segment> kept;
  for (const Segment& segment : state_->version.layout->segments) {
    if (segment.order.max >= before) {
      kept.push_back(segment);
    } else {
      segment.block->retire(false);
      shed_ = true;
    }
  }
  if (kept.size() < state_->version.layout->segments.size()) set_segments(std::move(kept));
  if (state_->version.live_rows() < rows_before) {
    state_->version.position = state_->version.journal->add({.orders = {INT64_MIN, before - 1}});
  }
  return rows_before - state_->version.live_rows();
}

std::uint64_t Table::kill(std::vector<Place> places) {
  if (places.empty()) return 0;
  if (!std::ranges::is_sorted(places)) std::ranges::sort(places);
  places.erase(std::ranges::unique(places).begin(), places.end());
  for (auto place = places.begin(); place != places.end();) {
    Change change{.kind = Change::Kind::removed, .orders = state_->version.memory_order};
    const std::uint32_t segment = place->segment;
    if (segment == Place::kMemory) {
      change.memory = state_->version.memory;
    } else {
      change.orders = state_->version.layout->segments[segment].order;
      change.block = state_->version.layout->segments[segment].block;
    }
    for (; place != places.end() && place->segment == segment; ++place) change.rows.push_back(place->row);
    state_->version.position = state_->version.journal->add(std::move(change));
  }
  return mark_dead(std::move(places));
}

std::uint64_t Table::mark_dead(std::vector<Place> places) {
  if (places.empty()) return 0;
  shed_ = true;
  const std::uint64_t rows_before = state_->version.live_rows();
  if (!std::ranges::is_sorted(places)) std::ranges::sort(places);
  const bool in_blocks = places.front().segment != Place::kMemory;
  std::vector<Segment> segments = in_blocks ? state_->version.layout->segments : std::vector<Segment>();
  for (auto place = places.begin(); place != places.end();) {
    const std::uint32_t segment = place->segment;
    DeadRows& dead = segment == Place::kMemory ? state_->version.memory_dead : segments[segment].dead;
    auto more = dead ? std::make_shared<RowSet>(*dead) : std::make_shared<RowSet>();
    for (; place != places.end() && place->segment == segment; ++place) more->add(place->row);
    dead = std::move(more);
  }
  std::erase_if(segments, [](const Segment& segment) {
    if (segment.live_rows() == 0) segment.block->retire(false);
    return segment.live_rows() == 0;
  });
  if (in_blocks) set_segments(std::move(segments));
  return rows_before - state_->version.live_rows();
}

void Table::reshape(std::shared_ptr<const Shape> shape) {
  if (unused_) return void(unused_ = unused_version(shape));
  seal();
  // What was made of its rows has the columns' former types, so its makers must start anew.
  if (shape->last_change != this->shape().last_change) {
    state_->version.journal = std::make_shared<Journal>();
    state_->version.position = 0;
  }
  state_->version.layout = std::make_shared<const Layout>(std::move(shape), state_->version.layout->segments);
  if (auto& keys = state_->version.keys) keys = std::make_shared<TableKeys>(home_, state_->version.layout, keys.get());
}

void Table::add_block(BlockImage image, DeadRows dead) {
  add_block(std::make_shared<const Block>(home_, version().layout->shape, std::move(image)), std::move(dead));
}

void Table::add_block(std::shared_ptr<const Block> block, DeadRows dead) {
  use();
  state_->version.position = state_->version.journal->add({.orders = block->summary().order});
  std::vector<Segment> segments = state_->version.layout->segments;
  segments.push_back({std::move(block), std::move(dead)});
  set_segments(std::move(segments));
}

void Table::seal() {
  if (unused_ || !state_->memory) return;
  if (auto block = seal_memory(state_->version, home_)) {
    std::vector<Segment> segments = state_->version.layout->segments;
    segments.push_back({.block = std::move(block)});
    set_segments(std::move(segments));
  }
  sealed_rows_ = state_->version.memory_rows;
  state_->memory = nullptr;
  state_->version = {.layout = std::move(state_->version.layout),
                     .journal = std::move(state_->version.journal),
                     .position = state_->version.position,
                     .keys = std::move(state_->version.keys)};
}

bool Table::install(const Merge& merge) {
  if (unused_) return false;
  std::vector<Segment> segments = state_->version.layout->segments;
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

Table Table::bequeath(std::shared_ptr<const Shape> heir) {
  seal();
  std::vector<Segment> segments;
  for (const Segment& segment : version().layout->segments) {
    const Block& block = *segment.block;
    const std::shared_ptr<const Bytes> image = block.image();
    segments.push_back({image ? std::make_shared<const Block>(home_, heir, BlockImage{block.summary(), *image})
                              : std::make_shared<const Block>(home_, heir, block.summary(), block.file_name()),
                        segment.dead});
  }
  return {home_, std::move(heir), std::move(segments)};
}

void Table::retire() {
  if (unused_) return;
  for (const Segment& segment : state_->version.layout->segments) segment.block->retire(false);
  state_->locators.remove_all();
  if (const auto& keys = state_->version.keys) std::ranges::for_each(keys->all(), &KeyFiles::retire);
}

std::uint64_t Table::unsaved_bytes() const {
  std::uint64_t total = state_ && state_->memory ? state_->memory->size_bytes() : 0;
  for (const Segment& segment : version().layout->segments) {
    if (segment.block->image()) total += segment.block->summary().size_bytes;
  }
  return total;
}

void Table::set_segments(std::vector<Segment> segments) {
  changed_ = true;
  if (!std::ranges::equal(segments, state_->version.layout->segments, {}, &Segment::block, &Segment::block))
    state_->locators.blocks_changed();
  state_->version.layout = std::make_shared<const Layout>(state_->version.layout->shape, std::move(segments));
  if (!state_->version.keys) return;
  for (const auto& files : state_->version.keys->all()) files->follow(state_->version.layout);
}

}  // namespace th::rows
