#include "sandbox/input_columns.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/check.h"
#include "tallyhost/abi/chunk.h"

namespace th {
namespace {

constexpr std::array<std::uint8_t, abi::kChunkRows> kNoNulls{};
constexpr auto kStandIns = [] {
  std::array<std::uint16_t, abi::kChunkRows> codes{};
  for (std::size_t row = 0; row < codes.size(); ++row) codes[row] = 2 * row;
  return codes;
}();

ThColumn column_of(const CellColumn& cells, abi::ColumnType type) {
  ThColumn column{.nulls = cells.nulls != nullptr ? cells.nulls : kNoNulls.data()};
  if (type == abi::ColumnType::string) {
    column.codes = static_cast<const std::uint16_t*>(cells.values);
    column.bounds = cells.bounds;
    column.text = cells.text;
  } else if (type == abi::ColumnType::boolean) {
    column.flags = static_cast<const std::uint8_t*>(cells.values);
  } else if (type == abi::ColumnType::int32) {
    column.narrow = static_cast<const std::int32_t*>(cells.values);
  } else {
    column.wide = static_cast<const std::int64_t*>(cells.values);
  }
  return column;
}

}  // namespace

InputColumns::InputColumns(const abi::Input& input)
    : input_(&input), cells_(input.columns.size()), columns_(std::max<std::size_t>(cells_.size(), TH_LEAST_ELEMENTS)) {}

Result<std::uint32_t> InputColumns::next(ColumnSource& source, std::uint32_t number, ThInput& target) {
  rows_ = TH_TRY(source.next_columns(number, cells_));
  TH_CHECK(rows_ <= abi::kChunkRows);
  for (std::size_t i = 0; rows_ != 0 && i < cells_.size(); ++i) {
    const abi::ColumnType type = input_->columns[i].type;
    if (type == abi::ColumnType::string && cells_[i].nulls != nullptr && cells_[i].edition == 0) give_nulls_a_code(i);
    columns_[i] = column_of(cells_[i], type);
    if (type == abi::ColumnType::string && cells_[i].has_wide_codes()) make_stand_ins(i);
  }
  target = {.columns = columns_.data(),
            .column_count = static_cast<std::uint32_t>(cells_.size()),
            .rows = rows_,
            .row = TH_NO_ROW};
  return rows_;
}

void InputColumns::give_nulls_a_code(std::size_t column) {
  CellColumn& cells = cells_[column];
  TH_CHECK(cells.codes < UINT16_MAX);
  recoded_.resize(cells_.size());
  auto& [codes, bounds] = recoded_[column];
  bounds.assign(cells.bounds, cells.bounds + cells.codes + 1);
  bounds.push_back(bounds.back());
  codes.resize(rows_);
  const auto empty = static_cast<std::uint16_t>(cells.codes++);
  std::ranges::transform(std::span(static_cast<const std::uint16_t*>(cells.values), rows_),
                         std::span(cells.nulls, rows_), codes.begin(),
                         [empty](std::uint16_t code, std::uint8_t null) { return null != 0 ? empty : code; });
  cells.values = codes.data();
  cells.bounds = bounds.data();
}

void InputColumns::make_stand_ins(std::size_t column) {
  recoded_.resize(cells_.size());
  recoded_[column].bounds.resize(2 * kStandIns.size());
  std::uint32_t* copy = recoded_[column].bounds.data();
  columns_[column].codes = kStandIns.data();
  columns_[column].bounds = copy;
  const std::uint32_t* const bounds = cells_[column].bounds;
  for (const std::uint32_t code : std::span(static_cast<const std::uint32_t*>(cells_[column].values), rows_))
    std::memcpy(std::exchange(copy, copy + 2), bounds + code, 2 * sizeof *copy);
}

const std::int64_t* InputColumns::wide_keys() {
  const ThColumn& keys = columns_[0];
  if (keys.narrow != nullptr) {
    wide_keys_.assign(keys.narrow, keys.narrow + rows_);
  } else if (keys.flags != nullptr) {
    wide_keys_.assign(keys.flags, keys.flags + rows_);
  } else {
    return keys.wide;
  }
  return wide_keys_.data();
}

std::uint32_t InputColumns::number_codes(bool lent, std::uint32_t first_code, ChunkTexts& texts) {
  for (std::size_t i = 0; rows_ != 0 && i < cells_.size(); ++i) {
    if (input_->columns[i].type != abi::ColumnType::string || (cells_[i].edition != 0) != lent) continue;
    columns_[i].first_code = first_code;
    texts.dictionaries.push_back({first_code, cells_[i].bounds, cells_[i].text, cells_[i].edition, cells_[i].lexicon});
    if (std::vector<std::uint32_t>& all = texts.true_codes; cells_[i].has_wide_codes()) {
      columns_[i].first_code = ChunkTexts::kFirstStandIn + 2 * all.size();
      const auto* const codes = static_cast<const std::uint32_t*>(cells_[i].values);
      for (std::uint32_t& code : std::span(all.insert(all.end(), codes, codes + rows_), rows_)) code += first_code;
    }
    first_code += cells_[i].codes;
    TH_CHECK(first_code < ChunkTexts::kFirstStandIn / 4 * 3);
  }
  return first_code;
}

}  // namespace th
