#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/codec.h"
#include "ingest/write.h"

namespace th {
namespace {

TableInfo numbered_table() {
  const Schema schema{.columns = {{ColumnId(1), "a"}, {ColumnId(2), "_row"}, {ColumnId(3), "_digest"}},
                      .partition_by = ColumnId(3),
                      .primary_key = {ColumnId(3), ColumnId(2)}};
  return {TableId(1), 1, schema};
}

// As it is read once its key has turned out to be from an earlier release.
Write repeat_of(WriteKind kind) {
  Write write = *Write::open({.table = "t",
                              .content_type = "text/csv",
                              .options = {{"unknown_columns", "ignore"}},
                              .body = "a,z\n1,2\n",
                              .idempotency_key = "once",
                              .kind = kind},
                             {});
  write.try_old_fingerprint();
  return write;
}

TEST(OldKeys, ADeletionThatFoundNothingGetsItsFirstAnswer) {
  const TableInfo table = numbered_table();
  Write write = repeat_of(WriteKind::delete_rows);
  ASSERT_TRUE(write.split(table, 1));
  EXPECT_TRUE(write.total({encode(Result<WriteOutcome>())}));
}

// Expected to fail: see journal/bugs/old-keys-have-no-note.md.
TEST(OldKeys, ARepeatAfterANewColumnGoesToThePartitionThatRemembersIt) {
  const TableInfo before = numbered_table();
  TableInfo after = before;
  after.version = 2;
  after.schema.columns.push_back({ColumnId(4), "z"});
  after.schema.columns.back().nullable = true;
  const auto target = [](const TableInfo& table) {
    return repeat_of(WriteKind::insert).split(table, 1200)->at(0).group;
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(target(before) == target(after)), "target");
}

}  // namespace
}  // namespace th
