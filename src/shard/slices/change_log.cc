#include "shard/slices/change_log.h"

#include <algorithm>

#include "base/check.h"

namespace th::slices {
namespace {

using rows::Change;
using rows::Range;

// A chunk that has a slice's rows is searched in full, which takes about as long as the patch's invocation.
constexpr std::uint32_t kChunkRows = 512;
constexpr std::uint32_t kLeastRows = 8;
// A forgotten chunk is noted as this many ranges: enough to tell scattered corrections from the newest rows.
constexpr std::size_t kRangesOfAChunk = 64;
// Beyond this, neighbouring ranges are joined. It is about the number of smallest slices in a partition's year.
constexpr std::size_t kMostForgotten = 2048;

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

bool ChangeLog::keeps(std::span<const std::uint32_t> columns) const {
  return layout_ && std::ranges::includes(columns_, columns);
}

void ChangeLog::widen(const rows::Shape& table, std::span<const std::uint32_t> columns) {
  while (!chunks_.empty()) forget_oldest();
  columns_.insert(columns_.end(), columns.begin(), columns.end());
  columns_.push_back(table.order.value_or(table.partition));
  std::ranges::sort(columns_);
  columns_.erase(std::ranges::unique(columns_).begin(), columns_.end());
  std::erase_if(columns_, [&](std::uint32_t column) { return column >= table.columns(); });

  auto shape = std::make_shared<rows::Shape>();
  for (const std::uint32_t column : columns_) {
    if (column == table.order.value_or(table.partition)) shape->primary_key = {shape->columns()};
    if (column == table.order) shape->order = shape->columns();
    shape->schema.columns.push_back(table.schema.columns[column]);
    shape->dictionaries.push_back(table.dictionaries[column]);
  }
  layout_ = std::make_shared<const rows::Layout>(std::move(shape), std::vector<rows::Segment>());
}

std::uint64_t ChangeLog::add(const Change& change, std::uint64_t position, Instant now) {
  const std::uint64_t end = position + (change.end - change.begin);
  if (change.kind == Change::Kind::unlisted || !layout_ || !add_rows(change, position, now)) forget(change.orders, end);
  return end;
}

bool ChangeLog::add_rows(const Change& change, std::uint64_t position, Instant now) {
  const rows::Shape& shape = *layout_->shape;
  const auto block = change.block.lock();
  if (!change.memory && !block) return false;
  std::deque<rows::OwnedColumn> read;  // Of the change's rows alone.
  std::vector<const rows::ColumnView*> views;
  for (std::uint32_t at = 0; at < columns_.size(); ++at) {
    if (change.memory) {
      views.push_back(columns_[at] < change.memory->columns() ? &change.memory->column(columns_[at])
                                                              : &rows::null_column());
      continue;
    }
    auto values = block->read_column(columns_[at], shape.type(at), std::span(change.rows));
    if (!values) return false;
    views.push_back(&read.emplace_back(*std::move(values), shape.dictionaries[at].get()).view());
  }

  std::vector<Value> row(views.size());
  for (std::uint32_t i = 0; i < change.rows.size(); ++i) {
    for (std::uint32_t at = 0; at < row.size(); ++at) {
      row[at] = views[at]->value_at(change.memory ? change.rows[i] : i, shape.type(at));
    }
    if (chunks_.empty() || chunks_.back().orders.size() == kChunkRows) chunks_.emplace_back();
    Chunk& chunk = chunks_.back();
    append(chunk.rows, row);
    chunk.orders.push_back(shape.order ? std::get<std::int64_t>(row[*shape.order]) : 0);
    chunk.positions.push_back(++position);
    chunk.removed.push_back(change.kind == Change::Kind::removed);
    chunk.last_added = now;
    if (chunk.orders.size() == kChunkRows) std::ranges::sort(chunk.sorted_orders = chunk.orders);
  }
  return true;
}

void ChangeLog::append(std::shared_ptr<rows::MemoryTable>& table, std::span<const Value> row) const {
  if (!table) table = std::make_shared<rows::MemoryTable>(layout_->shape, kLeastRows);
  while (!table->append(row, rows::hash_key(*layout_->shape, row))) {
    table = table->grown(row, std::bit_ceil(std::max(2 * table->rows(), kLeastRows)));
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

  // Joins the pairs of narrow ranges, which spoils the fewest slices.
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
  if (last_forgotten_ <= since) return false;
  return std::any_of(std::prev(forgotten_.upper_bound(orders.min)), forgotten_.upper_bound(orders.max),
                     [since](const auto& each) { return each.second > since; });
}

void ChangeLog::forget_oldest() {
  TH_PROBE("slices.changes_forgotten");
  Chunk& chunk = chunks_.front();
  std::ranges::sort(chunk.orders);
  for (const Range orders : ranges_over(chunk.orders)) forget(orders, chunk.positions.back());
  chunks_.pop_front();
}

void ChangeLog::trim(std::uint64_t most_rows, Instant before) {
  while (!chunks_.empty() && ((chunks_.size() - 1) * kChunkRows > most_rows || chunks_.front().last_added < before)) {
    forget_oldest();
  }
}

std::optional<ChangeLog::Patch> ChangeLog::patch(Range orders, std::uint64_t from, std::uint64_t to) const {
  const auto [earlier, later] = std::minmax(from, to);
  if (forgot(orders, earlier)) return std::nullopt;
  std::array<std::shared_ptr<rows::MemoryTable>, 2> tables;
  std::vector<Value> row;
  const auto last_position = [](const Chunk& chunk) { return chunk.positions.back(); };
  for (auto chunk = std::ranges::upper_bound(chunks_, earlier, {}, last_position); chunk != chunks_.end(); ++chunk) {
    if (!chunk->sorted_orders.empty()) {
      const auto nearest = std::ranges::lower_bound(chunk->sorted_orders, orders.min);
      if (nearest == chunk->sorted_orders.end() || *nearest > orders.max) continue;
    }
    const auto first_after = [&](std::uint64_t position) {
      return static_cast<std::size_t>(std::ranges::upper_bound(chunk->positions, position) - chunk->positions.begin());
    };
    for (std::size_t at = first_after(earlier), end = first_after(later); at < end; ++at) {
      if (!orders.contains(chunk->orders[at])) continue;
      row.clear();
      for (std::uint32_t column = 0; column < columns_.size(); ++column) {
        row.push_back(chunk->rows->column(column).value_at(at, layout_->shape->type(column)));
      }
      append(tables[chunk->removed[at] == (from < to) ? 1 : 0], row);
    }
  }
  const auto as_table = [this](const std::shared_ptr<rows::MemoryTable>& rows) -> rows::TableVersion {
    if (!rows) return {};
    return {.layout = layout_, .memory = rows, .memory_rows = rows->rows(), .memory_order = Range::all()};
  };
  return Patch{as_table(tables[0]), as_table(tables[1])};
}

std::uint64_t ChangeLog::size_bytes() const {
  constexpr std::uint64_t kNodeBytes = 48;
  std::uint64_t total = forgotten_.size() * kNodeBytes;
  for (const Chunk& chunk : chunks_) total += chunk.rows->size_bytes() + 3 * chunk.orders.size() * sizeof(std::int64_t);
  return total;
}

}  // namespace th::slices
