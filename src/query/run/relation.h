#pragma once

#include <memory>

#include "base/memory_account.h"
#include "query/run/evaluator.h"

namespace th::query {

// The number of a row. A relation has far fewer than kNoRow, as it fits a query's memory.
using Row = std::uint32_t;
inline constexpr Row kNoRow = UINT32_MAX;

// One column of a relation. A float is cell_of(), and a text is a code of `texts`.
struct Values {
  static constexpr std::uint64_t kCellBytes = sizeof(Int128) + 1;

  Type type;
  std::vector<Int128> cells;
  std::vector<std::uint8_t> flags;  // As in Cells. An overflow is an error only once its value is used.
  std::shared_ptr<const TextList> texts;

  void append(Int128 cell, std::uint8_t flag = 0) {
    cells.push_back(flag == 0 ? cell : 0);
    flags.push_back(flag);
  }
  Int128 comparable_at(Row row) const { return comparable(cells[row], type); }
  std::string_view text_at(Row row) const {
    const EmittedTexts::Dictionary all = texts->from(0);
    const std::uint32_t* const bounds = all.bounds + static_cast<std::uint32_t>(cells[row]);
    return {all.text + bounds[0], bounds[1] - bounds[0]};
  }
};

// Of two cells without a flag, in columns of one type.
inline std::strong_ordering compare_cells(const Values& one, Row a, const Values& other, Row b) {
  if (one.type.kind == Kind::text) return one.text_at(a) <=> other.text_at(b);
  return one.comparable_at(a) <=> other.comparable_at(b);
}

// Also of two nulls.
inline bool is_same(const Values& one, Row a, const Values& other, Row b) {
  return one.flags[a] == other.flags[b] && (one.flags[a] != 0 || compare_cells(one, a, other, b) == 0);
}

// Rows in memory, in an order. Its columns never change, so relations and threads share them.
struct Relation {
  Row rows = 0;
  std::vector<std::shared_ptr<const Values>> columns;

  const Values& operator[](std::size_t column) const { return *columns[column]; }
  void add(Values column) { columns.push_back(std::make_shared<const Values>(std::move(column))); }
  std::uint64_t size_bytes() const;
};

// Holds the work on relations to a query's caps of CPU and memory. One thread.
class Work {
 public:
  static constexpr std::uint64_t kUnitsOfACell = 20;

  explicit Work(const Allowance& allowance) : budget_(allowance.budget), meter_(allowance) {}

  Meter& meter() { return meter_; }
  const abi::Budget& budget() const { return budget_; }
  Result<> spend(std::uint64_t cells) { return meter_.spend(cells * kUnitsOfACell); }

  // Before so much more is allocated.
  Result<> hold(std::uint64_t size_bytes);
  std::uint64_t held_bytes() const { return held_bytes_; }
  // Says that all else has been freed.
  void hold_only(std::uint64_t size_bytes) { held_bytes_ = size_bytes; }
  // So much of what it holds has a lease already.
  void count_as_leased(std::uint64_t size_bytes) { leased_elsewhere_ = size_bytes; }
  // For what outlives the work, which ends with this.
  Result<MemoryAccount::Lease> leave_lease(std::uint64_t size_bytes);
  // An empty one, with room for the rows.
  Result<Values> new_column(Type type, std::uint64_t rows);

 private:
  const abi::Budget budget_;
  Meter meter_;
  std::uint64_t held_bytes_ = 0;
  std::uint64_t leased_elsewhere_ = 0;
  MemoryAccount::Lease lease_;
};

// Makes a column whose texts come from anywhere.
class ColumnBuilder {
 public:
  static Result<ColumnBuilder> make(Type type, std::uint64_t rows, Work& work);

  void append(Int128 cell, std::uint8_t flags = 0) { values_.append(cell, flags); }
  Result<> append_text(std::string_view text);
  Result<> append_from(const Values& column, Row row);
  Values finish() &&;

 private:
  ColumnBuilder(Values values, Work& work) : values_(std::move(values)), work_(&work) {}

  Values values_;
  TextList texts_;
  Work* work_;
};

// The rows of these numbers, where kNoRow gives nulls.
Result<Values> gather(const Values& column, std::span<const Row> rows, Work& work);
Result<Relation> gather(const Relation& relation, std::span<const Row> rows, Work& work);

// Before a column is compared or shown. An error if a cell has overflown, or if its rows repeat long lists so often
// that reading each once would take seconds.
Result<> check_values(const Values& column);

}  // namespace th::query
