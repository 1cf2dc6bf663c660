#pragma once

#include <vector>

#include "rows/column/schema.h"

namespace th {

inline constexpr std::size_t kMaxFilters = 64;
// The reason why a host refuses a plan that is older than a change of its columns.
inline constexpr const char* kColumnsChanged = "columns_changed";

struct BoundFilter {
  ColumnId column;
  abi::Compare compare = abi::Compare::eq;
  abi::Values values;
};

// One input of a plan, with names resolved to ids. Sent between nodes.
struct ScanSpec {
  TableId table;
  std::vector<ColumnId> columns;
  std::vector<BoundFilter> filters;
  bool grouped = false;
  bool keys_ascend = false;
  // A column that began as an int32 is given as one, unless it is listed here. So a copy of `columns` needs this too.
  Since<3, std::vector<ColumnId>> widened;
  Since<3, std::uint64_t> known_change;  // The last_change() that the plan has allowed for.

  // Sets `widened`, so that its columns have the types of this schema.
  void read_at_full_width(const Schema& schema);
  // The same columns of the rows that pass other filters, in any order.
  ScanSpec with_filters(std::vector<BoundFilter> others) const {
    return {.table = table, .columns = columns, .filters = std::move(others), .widened = widened};
  }
};

// Whether the table has this column in a form that the guest can read. The error names both sides.
Result<> check_column(const Schema& schema, const abi::ColumnUse& use);
// Whether the table is partitioned by each column that the input takes for its partition column.
Result<> check_partition_columns(const Schema& schema, const abi::Input& input);

// Whether the values, such as the keys of a plan, are of the column's kind.
Result<> check_values(const Column& column, const abi::Values& values);
Result<> check_filter(const Column& column, abi::Compare compare, const abi::Values& values);

// Checks an input and its filters, which come from a guest, against the table.
Result<ScanSpec> bind_scan(TableId table, const Schema& schema, const abi::Input& input,
                           const std::vector<abi::Filter>& filters);

}  // namespace th
