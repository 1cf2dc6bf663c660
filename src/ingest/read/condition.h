#pragma once

#include <absl/functional/function_ref.h>

#include "rows/column/predicate.h"

namespace th {

// One step of a condition in postfix order: `a = 1 or b = 2` is two tests and then `any`.
struct ConditionStep {
  enum class Kind : std::uint8_t { test, all, any };  // The last two join the two results before them.

  Kind kind = Kind::test;
  std::uint32_t position = 0;  // Of a column.
  abi::Compare compare = abi::Compare::eq;
  abi::Values values;
  bool negated = false;  // Then the rows pass that have a value, and fail the comparison.
};
using Condition = std::vector<ConditionStep>;  // Every row passes an empty one.

inline constexpr std::size_t kMostConditionTests = 128;

// A condition, prepared for the rows of one table. One thread.
class RowTest {
 public:
  // Code::bad_request unless the condition fits the shape, which outlives the result.
  static Result<RowTest> bind(const Condition& condition, const rows::Shape& shape);

  // Contains the order of every row that passes.
  rows::Range window() const { return window_; }
  // Each of those that it tests, once.
  const std::vector<std::uint32_t>& positions() const { return positions_; }
  // The live rows that pass, ascending.
  std::vector<std::uint32_t> select(std::uint32_t count, const rows::DeadRows& dead,
                                    absl::FunctionRef<const rows::ColumnView&(std::uint32_t position)> column);

 private:
  struct Step {
    ConditionStep::Kind kind = ConditionStep::Kind::test;
    std::optional<rows::Predicate> test;
    std::optional<rows::Predicate> has_value;  // If it is negated.
  };

  std::vector<Step> steps_;
  std::vector<std::uint32_t> positions_;
  rows::Range window_ = rows::Range::all();
};

}  // namespace th
