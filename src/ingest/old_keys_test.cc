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

TEST(OldKeys, ARepeatAfterANewColumnAsksEveryPartitionAndStoresNoRest) {
  TableInfo table = numbered_table();
  table.version = 2;
  table.schema.columns.push_back({ColumnId(4), "z"});
  table.schema.columns.back().nullable = true;
  Write write = repeat_of(WriteKind::insert);
  ASSERT_TRUE(write.split(table, 1200));
  ASSERT_TRUE(write.may_have_moved());
  EXPECT_EQ(write.recalls().size(), 1200);

  const Bytes nothing = encode(Result<Bytes>());
  const auto stored = [](WriteOutcome outcome) { return encode(Result<WriteOutcome>(std::move(outcome))); };
  EXPECT_EQ(write.recalled({nothing, nothing}).value(), std::nullopt);
  EXPECT_EQ(write.recalled({nothing, stored({.inserted = 1})}).value(), WriteOutcome{.inserted = 1});
  EXPECT_EQ(write.recalled({nothing, stored({.conflicts = 1})}).error().reason, "stored_in_part");
  EXPECT_TRUE(write.recalled({nothing, fail(Code::unavailable, "no_leader", "down")}).error().retryable());
}

}  // namespace
}  // namespace th
