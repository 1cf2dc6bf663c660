#include "ingest/read/row_page.h"

#include <gtest/gtest.h>

#include "partition/test_rig.h"
#include "rows/column/history.h"

namespace th {
namespace {

constexpr TableId kTable(1);

class RowPageTest : public testing::Test {
 protected:
  RowPageTest() { EXPECT_TRUE(replica_.apply(PutTable{kTable, 1, schema_})); }

  Bytes rows_of(std::int64_t first, std::int64_t end) const {
    RowBatchBuilder rows(schema_);
    for (std::int64_t id = first; id < end; ++id) rows.append(std::vector<Value>(schema_.columns.size(), id));
    return std::move(rows).finish();
  }

  void insert(std::int64_t first, std::int64_t end) {
    ASSERT_TRUE(replica_.apply(WriteRows{.table = kTable, .rows = rows_of(first, end)}));
  }

  Result<RowPage> page(const Condition& condition, PageCursor from = {}) {
    return read_row_page(*replica_.partition().version()->find(kTable), {2, condition, from});
  }

  // By its id, whether each row has a value in the second column.
  std::multimap<std::int64_t, bool> read(const Condition& condition) {
    std::multimap<std::int64_t, bool> found;
    for (std::optional next = PageCursor(); next;) {
      const RowPage some = page(condition, *next).value();
      for (const PackedRows& part : some.parts) {
        const auto columns = part.unpack(schema_).value();
        for (std::uint32_t row = 0; row < part.rows; ++row)
          found.emplace(columns[0].numbers[row], value_at(columns[1], ColumnType::int64, row) != Value());
      }
      next = some.next;
    }
    return found;
  }

  Schema schema_{.columns = {{ColumnId(1), "id"}}, .partition_by = ColumnId(1), .primary_key = {ColumnId(1)}};
  fake::World world_;
  Env& env_ = world_.boot(NodeId(1));
  PartitionStore store_{env_};
  rig::Replica replica_{env_, store_, "partition"};
};

TEST_F(RowPageTest, GivesEachLiveRowOfOldBlocksNewBlocksAndMemory) {
  insert(0, 2);
  ASSERT_TRUE(replica_.checkpoint());
  EXPECT_EQ(page({}).error().reason, "schema_behind");
  schema_.columns.push_back({.id = ColumnId(2), .name = "later", .nullable = true});
  ASSERT_TRUE(replica_.apply(PutTable{kTable, 2, schema_}));
  insert(2, 4);
  ASSERT_TRUE(replica_.checkpoint());
  insert(4, 6);
  ASSERT_TRUE(replica_.apply(DeleteRows{.table = kTable, .primary_keys = rows_of(3, 5)}));

  using Found = std::multimap<std::int64_t, bool>;
  using enum ConditionStep::Kind;
  EXPECT_EQ(read({}), (Found{{0, false}, {1, false}, {2, true}, {5, true}}));
  const ConditionStep not_two{test, 1, abi::Compare::eq, std::vector<std::int64_t>{2}, /*negated=*/true};
  EXPECT_EQ(read({not_two}), (Found{{5, true}}));
  EXPECT_EQ(read({not_two, {test, 1, abi::Compare::is_null}, {any}}), (Found{{0, false}, {1, false}, {5, true}}));
  for (const Condition& malformed : std::vector<Condition>{{{all}}, {not_two, not_two}, {{test, 2}}, {{test, 0}}})
    EXPECT_EQ(page(malformed).error().code, Code::bad_request);
}

TEST_F(RowPageTest, ADroppedColumnCannotBeSearched) {
  schema_.columns.push_back({.id = ColumnId(2), .name = "salary", .nullable = true});
  ASSERT_TRUE(replica_.apply(PutTable{kTable, 2, schema_}));
  insert(0, 4);
  Column& salary = schema_.columns.back();
  salary.past.set(kColumnsLevel, {former_of(salary, 2)});
  salary.name.clear();
  ASSERT_TRUE(replica_.apply(PutTable{kTable, 3, schema_}));
  PageQuestion question{2, {{ConditionStep::Kind::test, 1, abi::Compare::eq, std::vector<std::int64_t>{2}}}};
  question.known_change.set(kColumnsLevel, last_change(schema_));
  const Result<RowPage> found = read_row_page(*replica_.partition().version()->find(kTable), question);
  EXPECT_EQ(found ? "" : found.error().reason, "bad_condition");
}

}  // namespace
}  // namespace th
