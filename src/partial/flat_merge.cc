// Adds encoded tallies to a FlatTally, takes them away, and writes some of its keys.

#include <algorithm>
#include <ranges>

#include "base/check.h"
#include "partial/flat_tally.h"

namespace th {

void FlatColumn::add_wide(std::size_t cell, Int128 value) {
  const abi::Wide sum = abi::Wide::of((*this)[cell].value() + value);
  lows_[cell] = sum.low;
  if (sum.carry != 0) carries_.resize(lows_.size());
  if (cell < carries_.size()) carries_[cell] = sum.carry;
}

template <int kSign>
void FlatColumn::add_sums(std::span<const std::uint32_t> cells, const abi::Ints& values) {
  values.visit([this, cells, lows = lows_.data()](auto value) {
    for (std::size_t i = 0; i < cells.size(); ++i) {
      std::int64_t sum = 0;
      const bool overflows = kSign > 0 ? __builtin_add_overflow(lows[cells[i]], value(i), &sum)
                                       : __builtin_sub_overflow(lows[cells[i]], value(i), &sum);
      overflows ? add_wide(cells[i], kSign * Int128{value(i)}) : void(lows[cells[i]] = sum);
    }
  });
}

void FlatColumn::add_stored(std::span<const std::uint32_t> cells, const abi::Ints& values) {
  TH_CHECK(cells.size() == values.size());
  if (merge_ == abi::Merge::sum) return add_sums<1>(cells, values);
  for (std::size_t i = 0; i < cells.size(); ++i) {
    if (const abi::Wide value = values.wide(i); value.carry == 0) add(cells[i], {&value.low, 1});
  }
}

bool FlatColumn::subtract_stored(std::span<const std::uint32_t> cells, const abi::Ints& values) {
  TH_CHECK(cells.size() == values.size());
  if (merge_ == abi::Merge::sum) return add_sums<-1>(cells, values), true;
  for (std::size_t i = 0; i < cells.size(); ++i) {
    if (const abi::Wide value = values.wide(i); value.carry == 0 && value == (*this)[cells[i]]) return false;
  }
  return true;
}

void FlatTally::add_stored(std::size_t measure, std::span<const std::uint32_t> numbers, const abi::Ints& values,
                           int sign) {
  FlatColumn& cells = measures_[measure].cells;
  sign > 0 ? cells.add_stored(numbers, values) : void(cells.subtract_stored(numbers, values));
}

std::span<const std::uint32_t> FlatTally::locate(const abi::TallyView& tally) {
  TH_CHECK(tally.header.key_kind == keys_.kind());
  few_ = {};
  by_entry_.assign(tally.size(), 0);
  if (!scalar_) keys_.insert(tally, by_entry_);
  for (Measure& measure : measures_) {
    if (!measure.pairs) measure.cells.grow_to(size());
  }
  return by_entry_;
}

std::span<const std::uint32_t> FlatTally::cells_for(Measure& measure, const abi::ColumnView& column) {
  if (!measure.pairs) return by_entry_;
  std::vector<std::int64_t> pairs(column.values.size());
  for (std::size_t row = 0; row < by_entry_.size(); ++row) {
    for (auto [at, end] = column.ends.extent(row); at < end; ++at)
      pairs[at] = pair_of(by_entry_[row], static_cast<std::int32_t>(column.indexes.narrow(at)));
  }
  by_value_.resize(pairs.size());
  measure.pairs->insert(pairs, by_value_);
  measure.cells.grow_to(measure.pairs->size());
  return by_value_;
}

void FlatTally::add_located(const abi::TallyView& tally) {
  for (std::size_t at = 0; at < measures_.size(); ++at)
    measures_[at].cells.add_stored(cells_for(measures_[at], tally.columns[at]), tally.columns[at].values);
}

bool FlatTally::subtract_located(const abi::TallyView& tally) {
  for (std::size_t at = 0; at < measures_.size(); ++at) {
    const abi::ColumnView& column = tally.columns[at];
    if (!measures_[at].cells.subtract_stored(cells_for(measures_[at], column), column.values)) return false;
  }
  return true;
}

void FlatTally::write(TallyWriter& out, std::span<const std::uint32_t> numbers, std::size_t further_columns) const {
  write(out, {.key_kind = keys_.kind(), .keep = 0}, numbers, measures_.size() + further_columns);
}

void FlatTally::write(TallyWriter& out, const abi::TallyHeader& header, std::span<const std::uint32_t> numbers,
                      std::size_t columns) const {
  if (scalar_) {
    out.tally(header, columns, 1, [](std::size_t /*row*/) { return std::int64_t{0}; }, {});
  } else {
    numbers.size() == size() ? keys_.write(out, header, columns) : keys_.write(out, header, columns, numbers);
  }
  for (const Measure& measure : measures_ | std::views::take(columns)) {
    if (measure.pairs) {
      write_sparse(out, measure, numbers);
    } else if (measure.cells.merge() == abi::Merge::sum && !measure.cells.has_carries()) {
      out.column(abi::Merge::sum, numbers.size(),
                 [numbers, lows = measure.cells.lows().data()](std::size_t row) { return lows[numbers[row]]; });
    } else {
      out.column(measure.cells.merge(), numbers.size(), [&](std::size_t row) { return measure.cells[numbers[row]]; });
    }
  }
}

}  // namespace th
