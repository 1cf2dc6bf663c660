// Adds encoded tallies to a FlatTally, takes them away, and writes some of its keys.

#include <algorithm>

#include "base/check.h"
#include "partial/flat_tally.h"

namespace th {

void FlatColumn::add_wide(std::size_t cell, Int128 value) {
  const abi::Wide sum = abi::Wide::of((*this)[cell].value() + value);
  lows_[cell] = sum.low;
  if (sum.carry != 0) carries_.resize(lows_.size());
  if (cell < carries_.size()) carries_[cell] = sum.carry;
}

void FlatColumn::add_stored(std::span<const std::uint32_t> cells, const abi::Ints& values) {
  TH_CHECK(cells.size() == values.size());
  values.visit([&, lows = lows_.data()](auto value) {
    for (std::size_t i = 0; merge_ == abi::Merge::sum && i < cells.size(); ++i) {
      std::int64_t sum = 0;
      __builtin_add_overflow(lows[cells[i]], value(i), &sum) ? add_wide(cells[i], value(i))
                                                             : void(lows[cells[i]] = sum);
    }
  });
  for (std::size_t i = 0; merge_ != abi::Merge::sum && i < cells.size(); ++i) {
    if (const abi::Wide value = values.wide(i); value.carry == 0) add(cells[i], {&value.low, 1});
  }
}

bool FlatColumn::subtract_stored(std::span<const std::uint32_t> cells, const abi::Ints& values) {
  TH_CHECK(cells.size() == values.size());
  for (std::size_t i = 0; i < cells.size(); ++i) {
    const abi::Wide value = values.wide(i);
    if (merge_ == abi::Merge::sum) {
      add_wide(cells[i], -value.value());
    } else if (value.carry == 0 && value == (*this)[cells[i]]) {
      return false;
    }
  }
  return true;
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
  const abi::TallyHeader header{.key_kind = keys_.kind(), .keep = 0};
  const std::size_t columns = measures_.size() + further_columns;
  if (scalar_) {
    out.tally(header, columns, 1, [](std::size_t /*row*/) { return std::int64_t{0}; }, {});
  } else {
    numbers.size() == size() ? keys_.write(out, header, columns) : keys_.write(out, header, columns, numbers);
  }
  for (const Measure& measure : measures_) {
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
