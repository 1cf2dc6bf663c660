#include "rows/column/scan_spec.h"

#include "rows/column/history.h"

namespace th {
namespace {

template <class... Args>
std::unexpected<Error> mismatch(fmt::format_string<Args...> detail, Args&&... args) {
  return fail(Code::bad_request, "schema_mismatch", detail, std::forward<Args>(args)...);
}

Result<const Column*> column_named(const Schema& schema, std::string_view name) {
  if (const Column* column = schema.find(name)) return column;
  std::string names;
  for (const Column& column : schema.columns) {
    if (!column.name.empty()) names += (names.empty() ? "" : ", ") + column.name;
  }
  return mismatch("the service uses the column '{}'{}, and the table has only {}", name, fate_of(schema, name), names);
}

std::size_t count_of(const abi::Values& values) {
  return std::visit([](const auto& list) { return list.size(); }, values);
}

}  // namespace

void ScanSpec::read_at_full_width(const Schema& schema) {
  std::vector<ColumnId> wide;
  for (const Column& column : schema.columns) {
    if (is_widened(column) && std::ranges::count(columns, column.id) > 0) wide.push_back(column.id);
  }
  widened.set(kColumnsLevel, std::move(wide));
}

Result<> check_column(const Schema& schema, const abi::ColumnUse& use) {
  const Column* column = TH_TRY(column_named(schema, use.name));
  if (column->type != use.type) {
    return mismatch("the service reads column '{}' as {}, and the table has it as {}", use.name, type_name(use.type),
                    type_name(column->type));
  }
  if (column->type == ColumnType::decimal && column->scale != use.scale) {
    return mismatch("the service reads column '{}' with {} digits after the point, and the table has {}", use.name,
                    use.scale, column->scale);
  }
  if (column->nullable && !use.nullable) {
    return mismatch("column '{}' is nullable in the table, and the service does not declare it so", use.name);
  }
  return {};
}

Result<> check_partition_columns(const Schema& schema, const abi::Input& input) {
  for (const std::string& name : input.assumed_partition_columns) {
    if (TH_TRY(column_named(schema, name))->id == schema.partition_by) continue;
    return mismatch("the service takes '{}' to be the partition column, and the table is partitioned by '{}'", name,
                    schema.find(schema.partition_by)->name);
  }
  return {};
}

Result<> check_values(const Column& column, const abi::Values& values) {
  const bool fits = column.type == ColumnType::string    ? std::holds_alternative<std::vector<std::string>>(values)
                    : column.type == ColumnType::float64 ? std::holds_alternative<std::vector<double>>(values)
                                                         : std::holds_alternative<std::vector<std::int64_t>>(values);
  if (fits || count_of(values) == 0) return {};
  return mismatch("column '{}' is of type {}, and is compared with another type", column.name, type_name(column.type));
}

Result<> check_filter(const Column& column, abi::Compare compare, const abi::Values& values) {
  if (compare > abi::Compare::not_null) return mismatch("the filter on '{}' is of an unknown kind", column.name);
  const std::size_t wanted = compare > abi::Compare::in ? 0 : 1;
  if (compare != abi::Compare::in && count_of(values) != wanted) {
    return mismatch("the filter on '{}' takes {} values, not {}", column.name, wanted, count_of(values));
  }
  return check_values(column, values);
}

Result<ScanSpec> bind_scan(TableId table, const Schema& schema, const abi::Input& input,
                           const std::vector<abi::Filter>& filters) {
  if (input.columns.size() > kMaxColumns || filters.size() > kMaxFilters) {
    return mismatch("an input takes at most {} columns and {} filters", kMaxColumns, kMaxFilters);
  }
  ScanSpec spec{.table = table, .grouped = input.grouped, .keys_ascend = input.keys_ascend};
  for (const abi::ColumnUse& use : input.columns) {
    TH_TRY(check_column(schema, use));
    spec.columns.push_back(schema.find(use.name)->id);
  }
  spec.read_at_full_width(schema);
  TH_TRY(check_partition_columns(schema, input));
  for (const abi::Filter& filter : filters) {
    const Column* column = TH_TRY(column_named(schema, filter.column));
    TH_TRY(check_filter(*column, filter.compare, filter.values));
    spec.filters.push_back({column->id, filter.compare, filter.values});
  }
  return spec;
}

}  // namespace th
