#include "call/made_up_rows.h"

#include <algorithm>
#include <cstring>
#include <random>

#include "base/check.h"
#include "sandbox/literals.h"
#include "tallyhost/abi/chunk.h"

namespace th {
namespace {

// So many of the longest strings fit the least buffer that a guest may give.
constexpr std::size_t kChunkRows = 256;
static_assert(kChunkRows * (kMaxLiteralBytes + 9) + kMostLongTexts * kMostTextBytes <
              abi::chunk_buffer_bytes(1) - abi::chunk_buffer_bytes(0));

// A *turn* gives each table one row, and the tables take turns as its *owner*.
// - In the random turns, each cell is drawn by itself.
// - In the plain turns, all cells hold the owner's key, which serves a join by several columns.
// - In the rest, all cells hold one *constant*, which serves a join with a condition. Only
//   one column of each other table holds the owner's key. Every constant meets every owner and column.
constexpr std::uint32_t kRandomTurns = 32;
constexpr std::uint32_t kTurnsBeforeConstants = kRandomTurns + 16;
constexpr std::uint32_t kMostJoinColumns = 8;

// Leading zeros make them sort as their numbers do.
std::string spelled(std::int64_t number) { return fmt::format("{:07}", number); }

// Times that follow from numbers lie minutes apart, so that a loop from one to another is short.
std::int64_t time_of(const Constant& cell) {
  constexpr std::int64_t kMostMinutes = 1'000'000;
  return cell.time_us.value_or(kFirstMadeUpUs + cell.number % kMostMinutes * kMinuteUs);
}

std::string text_of(Constant cell) { return cell.text ? *std::move(cell.text) : spelled(cell.number); }

// As a filter holds it.
std::int64_t number_of(const Constant& cell, abi::ColumnType type) {
  if (type == abi::ColumnType::boolean) return cell.number % 3 != 0 ? 1 : 0;
  if (type == abi::ColumnType::int32) return static_cast<std::int32_t>(cell.number);
  return type == abi::ColumnType::timestamp ? time_of(cell) : cell.number;
}

template <class T>
bool passes(const T& cell, abi::Compare compare, const std::vector<T>& values) {
  using enum abi::Compare;
  if (compare == is_null || compare == not_null) return compare == not_null;
  if (compare == in || values.empty()) return std::ranges::find(values, cell) != values.end();
  if (cell == values[0]) return compare == eq || compare == le || compare == ge;
  return compare == ne || (cell < values[0] ? compare == lt || compare == le : compare == gt || compare == ge);
}

class ChunkWriter {
 public:
  ChunkWriter(std::span<std::byte> buffer, std::size_t columns)
      : buffer_(buffer), end_(columns * sizeof(abi::ChunkColumn)) {}

  // For the column that is added next.
  void add_nulls(const std::vector<char>& nulls) { nulls_ = std::ranges::count(nulls, 1) != 0 ? put<char>(nulls) : 0; }
  void add(abi::ColumnType type, const std::vector<std::int64_t>& cells) { note(numbers(type, cells)); }
  void add(const std::vector<std::string>& cells) { note(strings(cells)); }

 private:
  void note(abi::ChunkColumn layout) {
    layout.nulls = nulls_;
    std::memcpy(buffer_.data() + columns_++ * sizeof layout, &layout, sizeof layout);
  }

  abi::ChunkColumn numbers(abi::ColumnType type, const std::vector<std::int64_t>& cells) {
    switch (type) {
      case abi::ColumnType::int32:
        return {.values = put<std::int32_t>(cells)};
      case abi::ColumnType::float64:
        return {.values = put<double>(cells)};
      case abi::ColumnType::boolean:
        return {.values = put<bool>(cells)};
      default:
        return {.values = put<std::int64_t>(cells)};
    }
  }

  abi::ChunkColumn strings(const std::vector<std::string>& cells) {
    std::vector<std::string> distinct = cells;
    std::ranges::sort(distinct);
    distinct.erase(std::ranges::unique(distinct).begin(), distinct.end());
    std::string text;
    std::vector<std::size_t> ends{0};
    for (const std::string& cell : distinct) ends.push_back((text += cell).size());
    const std::uint32_t start = put<char>(text);
    const auto code = [&](const auto& cell) { return std::ranges::lower_bound(distinct, cell) - distinct.begin(); };
    return {.values = put<std::uint16_t>(cells, code),
            .codes = static_cast<std::uint32_t>(distinct.size()),
            .bounds = put<std::uint32_t>(ends, [start](std::size_t end) { return start + end; })};
  }

  template <class Stored, class Convert = std::identity>
  std::uint32_t put(const auto& values, Convert convert = {}) {
    end_ = (end_ + abi::kChunkAlignment - 1) / abi::kChunkAlignment * abi::kChunkAlignment;
    const auto start = static_cast<std::uint32_t>(end_);
    TH_CHECK(end_ + values.size() * sizeof(Stored) <= buffer_.size());
    for (const auto& value : values) {
      const auto stored = static_cast<Stored>(convert(value));
      std::memcpy(buffer_.data() + std::exchange(end_, end_ + sizeof stored), &stored, sizeof stored);
    }
    return start;
  }

  std::span<std::byte> buffer_;
  std::size_t end_;
  std::size_t columns_ = 0;
  std::uint32_t nulls_ = 0;
};

}  // namespace

MadeUpRows::MadeUpRows(std::uint32_t tables, std::span<const Constant> constants, Columns columns)
    : tables_(tables), constants_(constants), columns_(std::move(columns)) {
  std::size_t widest = 1;
  for (const auto& [table, names] : columns_) widest = std::clamp<std::size_t>(names.size(), widest, kMostJoinColumns);
  range_ = static_cast<std::uint32_t>(widest * constants.size() * tables);
  turns_ = kTurnsBeforeConstants + range_;
}

// Rows of constants tie with each other, so each table has a range of keys for them, and the first table the lowest.
// The keys of the other rows follow that range and alternate, which serves a join that compares keys.
std::uint32_t MadeUpRows::key(std::uint32_t row) const {
  const std::uint32_t alternating = kTurnsBeforeConstants * tables_;
  if (row < alternating) return range_ + row;
  const std::uint32_t table = row % tables_;
  const std::uint32_t turn = (row - alternating) / tables_;
  return (table == 0 ? 0 : alternating + table * range_) + turn;
}

Constant MadeUpRows::cell(std::uint32_t row, const std::string& table, const std::string& name) const {
  const std::vector<std::string>& names = columns_.at(table);
  const auto column = static_cast<std::uint32_t>(std::ranges::find(names, name) - names.begin());
  if (column == names.size()) return {.number = key(row)};
  const std::uint32_t turn = row / tables_;
  const std::uint32_t owners_key = key(turn * tables_ + turn % tables_);
  if (turn >= kTurnsBeforeConstants) {
    const std::uint32_t round = (turn - kTurnsBeforeConstants) / tables_;
    Constant constant = constants_[round % constants_.size()];
    if (constant.time_us) *constant.time_us += constant.gap_us * (row % tables_);
    if (row % tables_ == 1) constant.number += constant.step;
    const bool joins = turn % tables_ != row % tables_ && column == round / constants_.size();
    if (unusual_table_ && *unusual_table_ != row % tables_ && is_unusual(constant)) constant.number = owners_key;
    if (!joins) return constant;
    return {.number = owners_key, .time_us = constant.time_us};  // A loop between two times of one row stays short.
  }
  if (turn >= kRandomTurns) return {.number = owners_key};
  std::minstd_rand random(row * 1009 + column);
  random.discard(2);
  const bool is_key = random() % 2 == 0;
  const auto drawn = static_cast<std::uint32_t>(random());
  return {.number = is_key ? key(drawn % (tables_ * kRandomTurns)) : drawn % 1'000'000};
}

void MadeUpRows::select(std::vector<std::uint32_t>& rows, const std::string& table, const abi::Filter& filter,
                        abi::ColumnType type) const {
  const auto erase_failing = [&]<class T>(const std::vector<T>& values) {
    std::erase_if(rows, [&](std::uint32_t row) {
      if constexpr (std::is_same_v<T, std::string>) {
        return !passes(text_of(cell(row, table, filter.column)), filter.compare, values);
      } else {
        return !passes(static_cast<T>(number_of(cell(row, table, filter.column), type)), filter.compare, values);
      }
    });
  };
  std::visit(erase_failing, filter.values);
}

Result<std::uint32_t> MadeUpPartition::next_chunk(std::uint32_t input, std::span<std::byte> buffer) {
  auto& [reads, rows] = inputs_[input];
  const std::size_t count = std::min(rows.size(), kChunkRows);
  if (count == 0) return 0;
  ChunkWriter out(buffer, reads->columns.size());
  for (const abi::ColumnUse& column : reads->columns) {
    std::vector<std::int64_t> numbers;
    std::vector<std::string> texts;
    std::vector<char> nulls;
    for (const std::uint32_t row : std::span(rows).first(count)) {
      Constant cell = all_.cell(row, reads->table, column.name);
      nulls.push_back(cell.is_null && column.nullable ? 1 : 0);
      if (nulls.back() != 0) cell = {.time_us = 0};
      if (column.type == abi::ColumnType::string) {
        texts.push_back(text_of(std::move(cell)));
      } else {
        numbers.push_back(number_of(cell, column.type));
      }
    }
    out.add_nulls(nulls);
    texts.empty() ? out.add(column.type, numbers) : out.add(texts);
  }
  rows.erase(rows.begin(), rows.begin() + static_cast<std::ptrdiff_t>(count));
  return static_cast<std::uint32_t>(count);
}

}  // namespace th
