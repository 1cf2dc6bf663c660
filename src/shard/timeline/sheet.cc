#include "shard/timeline/sheet.h"

#include <cmath>
#include <numeric>

#include "rows/column/search.h"

namespace th::timeline {
namespace {

using rows::ColumnValues;
using rows::Range;
using rows::SharedDictionary;

// One word of a filter's mask.
constexpr std::uint32_t kFenceRows = 64;
// Between two far ones.
constexpr std::uint32_t kFences = 32;

// The rows by ascending value. A radix sort, which takes a tenth of the time of comparisons here.
std::vector<std::uint32_t> ascending(std::span<const std::int64_t> values) {
  constexpr int kDigitBits = 10;
  const Range all = Range::of(values);
  std::vector<std::uint32_t> rows(values.size());
  std::vector<std::uint32_t> spare(values.size());
  std::iota(rows.begin(), rows.end(), 0);
  for (int shift = 0; std::cmp_less(shift, std::bit_width(all.spread())); shift += kDigitBits) {
    std::array<std::uint32_t, 1 << kDigitBits> starts{};
    const auto digit = [&](std::int64_t value) { return (Range{all.min, value}.spread() >> shift) % starts.size(); };
    for (const std::int64_t value : values) ++starts[digit(value)];
    std::exclusive_scan(starts.begin(), starts.end(), starts.begin(), 0U);
    for (const std::uint32_t row : rows) spare[starts[digit(values[row])]++] = row;
    rows.swap(spare);
  }
  return rows;
}

// They are counted through and not bisected, so that their lines are fetched at once.
std::uint32_t last_below(std::span<const std::int64_t> fences, std::int64_t value) {
  std::uint32_t below = 0;
  for (const std::int64_t each : fences) below += each < value ? 1 : 0;
  return below - 1;
}

void append(std::vector<std::int64_t>& numbers, const rows::Packed& from, const rows::Piece& piece) {
  const std::size_t before = numbers.size();
  numbers.resize(before + piece.selected + rows::kVectorSlackBytes / sizeof numbers[0]);
  copy_values(from, piece.run, piece.mask, sizeof numbers[0], reinterpret_cast<std::byte*>(&numbers[before]));
  numbers.resize(before + piece.selected);
}

// Strings that have no shared code get the codes after those. Returns their size.
std::size_t append(ColumnValues& column, const rows::ColumnView& from, const rows::Piece& piece, bool nullable) {
  append(column.numbers, from.values, piece);
  if (nullable) append(column.nulls, from.nulls, piece);
  std::size_t text_bytes = 0;
  for (std::int64_t& code : std::span(column.numbers).last(from.own_codes ? piece.selected : 0)) {
    column.texts.resize(std::max<std::size_t>(column.texts.size(), SharedDictionary::kMaxCodes));
    text_bytes += column.texts.emplace_back(from.text + from.bounds[code], from.text + from.bounds[code + 1]).size();
    code = std::ssize(column.texts) - 1;
  }
  return text_bytes;
}

}  // namespace

Sheet::Shared Sheet::of_moment(const Moment& moment, Range orders, std::span<const std::uint32_t> columns,
                               double most_rows) {
  std::span members = moment.members();
  const auto& shape = members[0].table->layout->shape;
  const auto lacks_one = [&](const Moment::Member& it) {
    const rows::Shape& own = *it.table->layout->shape;
    return own.columns() <= columns.back() || own.last_change != shape->last_change;
  };
  if (std::ranges::any_of(members, lacks_one)) return nullptr;
  const auto open_next = [&](rows::RowSelector& selector) {
    if (members.empty()) return false;
    selector.open(*std::exchange(members, members.subspan(1)).front().table, nullptr, orders);
    return true;
  };
  return make(shape, open_next, columns, shape->order.value_or(0), most_rows);
}

Sheet::Shared Sheet::of_version(const rows::TableVersion& version, Range orders, std::span<const std::uint32_t> columns,
                                std::uint32_t most_rows) {
  const rows::Layout& layout = *version.layout;
  std::vector<rows::Portion> portions;
  rows::Misses misses;
  std::uint64_t sure_rows = 0;
  for (std::size_t end = layout.segments.size(); (end = layout.end_of_overlapping(end, orders)) > 0;) {
    const rows::Segment& segment = layout.segments[--end];
    const Result<rows::Located> at = rows::BlockReader(*segment.block, rows::Caching::on, &misses).locate(orders);
    if (!at || (sure_rows += at->inner.size()) > most_rows) return nullptr;
    portions.push_back({.block = segment.block.get(), .rows = at->outer, .window = orders, .dead = segment.dead.get()});
  }
  if (version.memory_order.overlaps(orders)) {
    portions.push_back({.memory = version.memory.get(),
                        .rows = {0, version.memory_rows},
                        .window = orders,
                        .dead = version.memory_dead.get()});
  }
  std::vector<rows::Portion*> all;
  for (rows::Portion& portion : portions) all.push_back(&portion);
  if (layout.shape->columns() <= columns.back() || !rows::fetch_all(all, columns, misses) || !misses.empty())
    return nullptr;
  std::span due(portions);
  const auto open_next = [&](rows::RowSelector& selector) {
    selector.open(due);
    return !std::exchange(due, {}).empty();
  };
  return make(layout.shape, open_next, columns, layout.shape->order.value_or(0), most_rows);
}

Sheet::Shared Sheet::of_stretches(const ShapePtr& shape, std::span<const rows::Stretch> stretches,
                                  std::span<const std::uint32_t> columns, std::uint32_t axis) {
  const auto open_next = [&](rows::RowSelector& selector) {
    selector.open(stretches);
    return !std::exchange(stretches, {}).empty();
  };
  return make(shape, open_next, columns, axis, INFINITY);
}

Sheet::Shared Sheet::make(const ShapePtr& shape, absl::FunctionRef<bool(rows::RowSelector&)> open_next,
                          std::span<const std::uint32_t> columns, std::uint32_t axis, double most_rows) {
  if (shape->columns() <= columns.back() || !std::ranges::binary_search(columns, axis)) return nullptr;
  const Column& sorted_by = shape->schema.columns[axis];
  const BoundFilter has_a_value{sorted_by.id, abi::Compare::not_null};
  rows::RowSelector selector(shape, columns, {&has_a_value, sorted_by.nullable ? 1U : 0U});
  std::vector<ColumnValues> values(columns.size());
  std::vector<std::shared_ptr<const void>> text_owners;
  while (open_next(selector)) {
    while (true) {
      const Result<rows::Piece> piece = selector.next(rows::kMaskRows);
      if (!piece || most_rows < 0) return nullptr;
      if (piece->selected == 0) break;
      most_rows -= piece->selected;
      for (std::size_t at = 0; at < columns.size(); ++at) {
        const rows::ColumnView& from = *selector.columns()[at];
        if (from.own_codes && columns[at] == axis) return nullptr;
        const std::size_t text_bytes = append(values[at], from, *piece, shape->schema.columns[columns[at]].nullable);
        most_rows -= static_cast<double>(text_bytes) / shape->memory_row_bytes;
        if (from.own_codes) text_owners.push_back(selector.owner());
      }
    }
  }

  auto sheet = std::make_shared<Sheet>();
  sheet->positions_.assign(columns.begin(), columns.end());
  sheet->axis_ = axis;
  const std::vector<std::int64_t>& along = values[std::ranges::find(columns, axis) - columns.begin()].numbers;
  const std::vector<std::uint32_t> sorted = sheet->lay_out(along);
  for (std::size_t at = 0; at < columns.size(); ++at) {
    SharedDictionary* const dictionary = shape->dictionaries[columns[at]].get();
    std::vector<std::string_view>& texts = values[at].texts;
    for (std::uint32_t code = 0; dictionary != nullptr && code < dictionary->codes(); ++code) {
      (code < texts.size() ? texts[code] : texts.emplace_back()) = dictionary->text(code);
    }
    rows::OwnedColumn& column = sheet->columns_.emplace_back(std::move(values[at]), dictionary);
    column.reorder(sorted);
    sheet->views_[columns[at]] = column.view();
  }
  return sheet;
}

// Returns the places of the axis's values, in their order.
std::vector<std::uint32_t> Sheet::lay_out(std::span<const std::int64_t> along) {
  std::vector<std::uint32_t> sorted = along.empty() ? std::vector<std::uint32_t>() : ascending(along);
  rows_ = static_cast<std::uint32_t>(sorted.size());
  if (!sorted.empty()) values_ = {along[sorted.front()], along[sorted.back()]};
  for (std::uint32_t row = 0; row < rows_; row += kFenceRows) fences_.push_back(along[sorted[row]]);
  for (std::size_t at = 0; at < fences_.size(); at += kFences) far_fences_.push_back(fences_[at]);
  views_.resize(positions_.back() + 1);
  columns_.reserve(positions_.size());
  return sorted;
}

// Columns that are packed already are picked as they are, which takes a third of the time.
Sheet::Shared Sheet::of_run(const ShapePtr& shape, const Shared& from, rows::Run run, std::uint32_t axis) {
  if (from->views_[axis].has_nulls() || std::ranges::any_of(from->views_, &rows::ColumnView::own_codes)) {
    const rows::Stretch rows = stretch(from, run);
    return of_stretches(shape, {&rows, 1}, from->positions_, axis);
  }
  auto sheet = std::make_shared<Sheet>();
  sheet->positions_ = from->positions_;
  sheet->axis_ = axis;
  std::vector<std::int64_t> along;
  append(along, from->views_[axis].values, {run, nullptr, run.size()});
  std::vector<std::uint32_t> sorted = sheet->lay_out(along);
  for (std::uint32_t& row : sorted) row += run.begin;
  for (const std::uint32_t position : sheet->positions_) {
    rows::ColumnView& view = sheet->views_[position] = from->views_[position];
    rows::Buffer values;
    rows::Buffer nulls;
    view.values = pick(view.values, sorted, values);
    view.nulls = pick(view.nulls, sorted, nulls);
    sheet->columns_.emplace_back(view, std::move(values), std::move(nulls), nullptr);
  }
  return sheet;
}

std::uint32_t Sheet::rows_below(std::int64_t value) const {
  if (value > values_.max) return rows_;
  if (value <= values_.min) return 0;
  const std::uint32_t first = last_below(far_fences_, value) * kFences;
  const std::span fences = std::span(fences_).subspan(first, std::min<std::size_t>(kFences, fences_.size() - first));
  const rows::Run near = rows::Run{(first + last_below(fences, value)) * kFenceRows, rows_}.first(kFenceRows);
  views_[axis_].values.prefetch(near);
  return rows::first_reaching(views_[axis_].values, near, value);
}

rows::Run Sheet::run_of(Range values) const {
  if (values.empty() || rows_ == 0) return {};
  return {rows_below(values.min), values.max >= values_.max ? rows_ : rows_below(values.max + 1)};
}

rows::Run Sheet::narrow(rows::Run run, std::uint32_t column, Range bounds, Range values) const {
  return run.size() == 0 ? run : rows::narrow(views_[column].values, run, bounds, values);
}

std::uint64_t Sheet::size_bytes() const {
  std::uint64_t total = sizeof *this + views_.size() * sizeof views_[0] + fences_.capacity() * sizeof fences_[0];
  for (const rows::OwnedColumn& column : columns_) total += column.size_bytes();
  return total;
}

}  // namespace th::timeline
