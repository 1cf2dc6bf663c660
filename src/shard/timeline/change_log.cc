#include "shard/timeline/change_log.h"

#include <algorithm>
#include <ranges>

#include "base/check.h"

namespace th::timeline {
namespace {

using rows::Change;
using rows::Range;

// What a scan takes in one piece.
constexpr std::uint32_t kChunkRows = rows::RowSelector::kPieceRows;
constexpr std::uint32_t kLeastRows = 8;
// Several times the minute after which a dashboard asks again.
constexpr Duration kChangeLife = 5min;
// A forgotten chunk is noted as this many ranges: enough to tell scattered corrections from the newest rows.
constexpr std::size_t kRangesOfAChunk = 64;
// Beyond this, neighbouring ranges are joined.
constexpr std::size_t kMostForgotten = 2048;
// A log is trimmed once a second, so this is 200,000 rows a second of five columns.
constexpr std::uint64_t kMostUntrimmedBytes = 8_MiB;

// Ranges that contain all the orders, split at the widest gaps.
std::vector<Range> ranges_over(std::span<const std::int64_t> sorted) {
  std::vector<std::uint64_t> gaps;
  for (std::size_t i = 1; i < sorted.size(); ++i) gaps.push_back(Range{sorted[i - 1], sorted[i]}.spread());
  std::ranges::sort(gaps, std::greater());
  const std::uint64_t widest_joined = gaps.size() < kRangesOfAChunk ? 0 : gaps[kRangesOfAChunk - 1];
  std::vector<Range> ranges;
  for (const std::int64_t order : sorted) {
    if (ranges.empty() || Range{ranges.back().max, order}.spread() > widest_joined) ranges.emplace_back();
    ranges.back().include(order);
  }
  return ranges;
}

}  // namespace

double rows_in(const Stretches& stretches) {
  double rows = 0;
  for (const rows::Stretch& stretch : stretches) rows += stretch.run.size();
  return rows;
}

void ChangeLog::limit_chunks(std::uint64_t rows) {
  chunk_rows_ = std::bit_floor(std::clamp<std::uint64_t>(rows, kLeastRows, kChunkRows));
}

bool ChangeLog::keeps(std::span<const std::uint32_t> columns) const {
  return shape_ && std::ranges::includes(columns_, columns);
}

void ChangeLog::widen(const rows::Shape& table, std::span<const std::uint32_t> columns) {
  while (auto* lane = oldest_lane()) forget_oldest(*lane);
  std::vector<std::uint32_t> all = columns_;
  all.insert(all.end(), columns.begin(), columns.end());
  all.push_back(table.order.value_or(table.partition));
  std::ranges::sort(all);
  all.erase(std::ranges::unique(all).begin(), all.end());
  std::erase_if(all, [&](std::uint32_t column) { return column >= table.columns(); });
  columns_ = std::move(all);

  auto shape = std::make_shared<rows::Shape>();
  for (const std::uint32_t column : columns_) {
    if (column == table.order.value_or(table.partition)) shape->primary_key = {shape->columns()};
    if (column == table.order) shape->order = shape->columns();
    shape->schema.columns.push_back(table.schema.columns[column]);
    shape->dictionaries.push_back(table.dictionaries[column]);
  }
  shape_ = std::move(shape);
}

std::uint64_t ChangeLog::add(const Change& change, std::uint64_t position, Instant now, rows::Misses* misses) {
  const std::uint64_t end = position + (change.end - change.begin);
  if (change.kind == Change::Kind::unlisted || !shape_ || !add_rows(change, position, now, misses))
    forget(change.orders, end);
  return end;
}

bool ChangeLog::add_rows(const Change& change, std::uint64_t position, Instant now, rows::Misses* misses) {
  const rows::Shape& shape = *shape_;
  const std::vector<std::uint32_t>& columns = columns_;
  const auto block = change.block.lock();
  if ((!change.memory && !block) || untrimmed_bytes_ > kMostUntrimmedBytes) return false;
  std::deque<rows::OwnedColumn> read;  // Of the change's rows alone.
  std::vector<const rows::ColumnView*> views;
  for (std::uint32_t at = 0; at < columns.size(); ++at) {
    if (change.memory) {
      views.push_back(columns[at] < change.memory->columns() ? &change.memory->column(columns[at])
                                                             : &rows::null_column());
      continue;
    }
    auto values = misses != nullptr && columns[at] < block->summary().columns
                      ? rows::BlockReader(*block, rows::Caching::on, misses).read_rows(columns[at], change.rows)
                      : block->read_column(columns[at], shape.type(at), std::span(change.rows));
    if (!values) return false;
    views.push_back(&read.emplace_back(*std::move(values), shape.dictionaries[at].get()).view());
  }

  std::vector<Value> row(views.size());
  for (std::uint32_t i = 0; i < change.rows.size(); ++i) {
    if (untrimmed_bytes_ > kMostUntrimmedBytes) return false;
    for (std::uint32_t at = 0; at < row.size(); ++at) {
      row[at] = views[at]->value_at(change.memory ? change.rows[i] : i, shape.type(at));
      const auto* const text = std::get_if<std::string_view>(&row[at]);
      untrimmed_bytes_ += sizeof(std::int64_t) + (text != nullptr ? text->size() : 0);
    }
    const std::int64_t order = shape.order ? std::get<std::int64_t>(row[*shape.order]) : 0;
    std::deque<Chunk>& lane = lanes_[change.kind == Change::Kind::removed ? kRemoved : lane_of_added(order)];
    if (lane.empty() || lane.back().orders.size() >= chunk_rows_) lane.emplace_back();
    Chunk& chunk = lane.back();
    append(chunk, row);
    chunk.orders.push_back(order);
    chunk.reach.include(order);
    reaches_[&lane - lanes_.data()].include(order);
    chunk.positions.push_back(chunk.last_position = ++position);
    chunk.last_added = now;
  }
  return true;
}

ChangeLog::Lane ChangeLog::lane_of_added(std::int64_t order) {
  newest_orders_.push_back(order);
  if (newest_orders_.size() == kChunkRows) {
    std::ranges::nth_element(newest_orders_, newest_orders_.begin() + kChunkRows / 2);
    late_below_ = newest_orders_[kChunkRows / 2];
    newest_orders_.clear();
  }
  return order < late_below_ ? kLate : kInOrder;
}

void ChangeLog::append(Chunk& chunk, std::span<const Value> row) const {
  while (!chunk.rows || !chunk.rows->table->append(row, rows::hash_key(*shape_, row))) {
    Rows larger{chunk.rows
                    ? chunk.rows->table->grown(row, std::bit_ceil(std::max(chunk.rows->table->rows() + 1, kLeastRows)))
                    : std::make_shared<rows::MemoryTable>(shape_, kLeastRows)};
    larger.views.resize(columns_.back() + 1);
    for (std::uint32_t at = 0; at < row.size(); ++at) larger.views[columns_[at]] = larger.table->column(at);
    chunk.rows = std::make_shared<const Rows>(std::move(larger));
  }
}

void ChangeLog::forget(Range orders, std::uint64_t position) {
  if (orders.empty()) return;
  const auto split_at = [this](std::int64_t order) {
    const auto next = forgotten_.upper_bound(order);
    return forgotten_.try_emplace(next, order, next == forgotten_.begin() ? 0 : std::prev(next)->second);
  };
  const auto end = orders.max == INT64_MAX ? forgotten_.end() : split_at(orders.max + 1);
  for (auto each = split_at(orders.min); each != end; ++each) each->second = std::max(each->second, position);
  last_forgotten_ = std::max(last_forgotten_, position);
  if (forgotten_.size() <= kMostForgotten) return;

  // Joins the pairs of narrow ranges, which spoils the fewest sums.
  const auto pair_spread = [](auto first) { return Range{first->first, std::next(first, 2)->first}.spread(); };
  std::vector<std::uint64_t> spreads;
  const auto last_pair = std::prev(forgotten_.end(), 2);
  for (auto each = forgotten_.begin(); each != last_pair; ++each) spreads.push_back(pair_spread(each));
  const auto median = spreads.begin() + std::ssize(spreads) / 2;
  std::ranges::nth_element(spreads, median);
  for (auto each = forgotten_.begin(); each != forgotten_.end(); ++each) {
    const auto next = std::next(each);
    if (next == forgotten_.end() || std::next(next) == forgotten_.end() || pair_spread(each) > *median) continue;
    each->second = std::max(each->second, next->second);
    forgotten_.erase(next);
  }
}

bool ChangeLog::forgot(Range orders, std::uint64_t since) const {
  if (orders.empty() || last_forgotten_ <= since) return false;
  return std::any_of(std::prev(forgotten_.upper_bound(orders.min)), forgotten_.upper_bound(orders.max),
                     [since](const auto& each) { return each.second > since; });
}

// Null if all are empty.
std::deque<ChangeLog::Chunk>* ChangeLog::oldest_lane() {
  const auto age = [](const auto& lane) { return lane.empty() ? UINT64_MAX : lane.front().last_position; };
  auto& oldest = *std::ranges::min_element(lanes_, {}, age);
  return oldest.empty() ? nullptr : &oldest;
}

void ChangeLog::forget_oldest(std::deque<Chunk>& lane) {
  TH_PROBE("timeline.changes_forgotten");
  Chunk& chunk = lane.front();
  std::ranges::sort(chunk.orders);
  for (const Range orders : ranges_over(chunk.orders)) forget(orders, chunk.last_position);
  lane.pop_front();
}

void ChangeLog::trim(std::uint64_t most_rows, Instant now) {
  untrimmed_bytes_ = 0;
  reaches_ = {};
  for (std::size_t lane = 0; lane < kLanes; ++lane) {
    for (const Chunk& chunk : lanes_[lane]) reaches_[lane] = reaches_[lane] | chunk.reach;
  }
  const Instant before = now - kChangeLife;
  while (auto* lane = oldest_lane()) {
    std::size_t chunks = 0;
    for (const auto& each : lanes_) chunks += each.size();
    if (chunks <= most_rows / chunk_rows_ + kLanes && lane->front().last_added >= before) return;
    forget_oldest(*lane);
  }
}

void ChangeLog::shrink_to(std::uint64_t most_bytes) {
  for (auto* lane = oldest_lane(); lane != nullptr && size_bytes() > most_bytes; lane = oldest_lane())
    forget_oldest(*lane);
}

std::optional<ChangeLog::Patch> ChangeLog::patch(Range orders, std::uint64_t from, std::uint64_t to) const {
  const auto [earlier, later] = std::minmax(from, to);
  if (forgot(orders, earlier)) return std::nullopt;
  Patch patch;
  for (std::size_t lane = 0; lane < kLanes; ++lane) {
    if (!reaches_[lane].overlaps(orders)) continue;
    for (const Chunk& chunk : lanes_[lane] | std::views::reverse) {
      if (chunk.last_position <= earlier) break;
      if (!chunk.reach.overlaps(orders)) continue;
      const auto first_after = [&](std::uint64_t position) {
        const auto& all = chunk.positions;
        return static_cast<std::uint32_t>(
            position >= chunk.last_position ? all.size() : std::ranges::upper_bound(all, position) - all.begin());
      };
      rows::Run run{first_after(earlier), first_after(later)};
      while (run.size() > 0 && !orders.contains(chunk.orders[run.begin])) ++run.begin;
      while (run.size() > 0 && !orders.contains(chunk.orders[run.end - 1])) --run.end;
      if (run.size() == 0) continue;
      Stretches& part = (lane == kRemoved) == (from < to) ? patch.removed : patch.added;
      part.push_back({{chunk.rows, &chunk.rows->views}, run, orders});
    }
  }
  return patch;
}

std::uint64_t ChangeLog::size_bytes() const {
  constexpr std::uint64_t kNodeBytes = 48;
  std::uint64_t total = forgotten_.size() * kNodeBytes + newest_orders_.capacity() * sizeof(std::int64_t);
  for (const Chunk& chunk : lanes_ | std::views::join) {
    total += chunk.rows->table->size_bytes() + 2 * chunk.orders.capacity() * sizeof(std::int64_t);
  }
  return total;
}

}  // namespace th::timeline
