#pragma once

#include <vector>

#include "rows/column/schema.h"

namespace th {

inline constexpr std::size_t kMaxFilters = 64;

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
