// Reads any text as a condition. One that passes is one that a node takes.

#include "base/check.h"
#include "cli/export/where.h"

namespace th::exports {
namespace {

void fuzz(const std::string& text) {
  Schema schema{.partition_by = ColumnId(1), .order_by = ColumnId(1), .primary_key = {ColumnId(1)}};
  using enum ColumnType;
  for (char name = 'a'; const ColumnType type : {int64, string, float64, boolean, timestamp})
    schema.columns.push_back({.id = ColumnId(schema.columns.size() + 1), .name = {name++}, .type = type});
  const auto shape = rows::Shapes().get(TableId(1), schema);
  for (const char* start : {"", "a", "not b in (", "c >", "d or e between '2026-01-01' and "}) {
    const Result<Condition> condition = parse_where(start + text, schema, {});
    if (condition) TH_CHECK(RowTest::bind(*condition, *shape).has_value());
  }
}

}  // namespace
}  // namespace th::exports

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {  // NOLINT(readability-identifier-naming)
  th::exports::fuzz({data, size});
  return 0;
}
