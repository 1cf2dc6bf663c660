#include "rows/column/schema.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "rows/column/scan_spec.h"
#include "rows/column/shape.h"

namespace th {
namespace {

using testing::HasSubstr;

Schema payments() {
  return {.columns = {{ColumnId(1), "account", ColumnType::int64},
                      {ColumnId(2), "at", ColumnType::timestamp},
                      {ColumnId(3), "amount", ColumnType::decimal, 10, 2},
                      {ColumnId(4), "note", ColumnType::string, 0, 0, true}},
          .partition_by = ColumnId(1),
          .order_by = ColumnId(2),
          .primary_key = {ColumnId(1), ColumnId(2)},
          .retention_s = 60};
}

TEST(Schema, EachFaultIsNamed) {
  EXPECT_TRUE(validate(payments()));
  const std::vector<std::pair<void (*)(Schema&), std::string>> faults{
      {[](Schema& schema) { schema.columns.clear(); }, "1 to 256 columns"},
      {[](Schema& schema) { schema.columns[2].name = "at"; }, "two columns are named 'at'"},
      {[](Schema& schema) { schema.columns[2].name = "a\nb"; }, "control characters"},
      {[](Schema& schema) { schema.columns[2].precision = 19; }, "1 to 18 digits"},
      {[](Schema& schema) { schema.partition_by = ColumnId(9); }, "partition_by must name"},
      {[](Schema& schema) { schema.columns[0].type = ColumnType::float64; }, "cannot be a float64"},
      {[](Schema& schema) { schema.primary_key = {ColumnId(2)}; }, "must include the partition column 'account'"},
      {[](Schema& schema) { schema.primary_key.emplace_back(2); }, "names 'at' twice"},
      {[](Schema& schema) { schema.primary_key.emplace_back(4); }, "cannot be nullable"},
      {[](Schema& schema) { schema.columns[1].type = ColumnType::string; }, "cannot be a string"},
      {[](Schema& schema) { schema.order_by = {}; }, "retention needs order_by"},
  };
  for (const auto& [spoil, message] : faults) {
    Schema schema = payments();
    spoil(schema);
    EXPECT_THAT(validate(schema).error().detail, HasSubstr(message));
  }
}

TEST(Schema, StoredHashesNeverChange) {
  EXPECT_EQ(partition_for(42, 1200), PartitionId(1001));
  EXPECT_EQ(partition_for("acme", 1200), PartitionId(321));
  EXPECT_EQ(rows::mix_key(rows::mix_key(0, 42), rows::token_of("acme")), 4093337852989477824U);
}

TEST(BindScan, ResolvesNames) {
  const abi::Input input{.columns = {{"amount", ColumnType::decimal, 2}}, .assumed_partition_columns = {"account"}};
  const auto spec = bind_scan(TableId(1), payments(), input, {{"note", abi::Compare::is_null}});
  ASSERT_TRUE(spec);
  EXPECT_EQ(spec->columns, std::vector{ColumnId(3)});
  EXPECT_EQ(spec->filters.at(0).column, ColumnId(4));
}

TEST(BindScan, EachMismatchIsNamed) {
  const auto fault = [](const abi::Input& input, const std::vector<abi::Filter>& filters = {}) {
    return bind_scan(TableId(1), payments(), input, filters).error().detail;
  };
  EXPECT_THAT(fault({.columns = {{"sum"}}}), HasSubstr("only account, at, amount, note"));
  EXPECT_THAT(fault({.columns = {{"at"}}}), HasSubstr("as int64, and the table has it as timestamp"));
  EXPECT_THAT(fault({.columns = {{"amount", ColumnType::decimal, 3}}}), HasSubstr("3 digits after the point"));
  EXPECT_THAT(fault({.columns = {{"note", ColumnType::string}}}), HasSubstr("nullable"));
  EXPECT_THAT(fault({.assumed_partition_columns = {"at"}}), HasSubstr("partitioned by 'account'"));
  EXPECT_THAT(fault({}, {{"at", abi::Compare::lt}}), HasSubstr("takes 1 values, not 0"));
  EXPECT_THAT(fault({}, {{"at", abi::Compare::lt, std::vector{1.5}}}), HasSubstr("compared with another type"));
  EXPECT_THAT(fault({}, {{"at", static_cast<abi::Compare>(99)}}), HasSubstr("unknown kind"));
}

}  // namespace
}  // namespace th
