#include <gtest/gtest.h>

#include "base/codec.h"
#include "ingest/write/write.h"

namespace th {
namespace {

TableInfo numbered_table() {
  const Schema schema{.columns = {{ColumnId(1), "a"}, {ColumnId(2), "_row"}, {ColumnId(3), "_digest"}},
                      .partition_by = ColumnId(3),
                      .primary_key = {ColumnId(3), ColumnId(2)}};
  return {TableId(1), 1, schema};
}

// As it is read once its key has turned out to be from an earlier release.
Write repeat_of(WriteKind kind, std::string body = "a,z\n1,2\n") {
  Write write = *Write::open({.table = "t",
                              .content_type = "text/csv",
                              .options = {{"unknown_columns", "ignore"}},
                              .body = std::move(body),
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

constexpr std::uint32_t kPartitions = 6;

TableInfo table_that_gained(std::uint32_t columns) {
  TableInfo table = numbered_table();
  for (std::uint32_t at = 0; at < columns; ++at) {
    table.schema.columns.push_back({.id = ColumnId(4 + at), .name = at == 0 ? "y" : "z", .nullable = true});
    ++table.version;
  }
  return table;
}

enum class Repeat : std::uint8_t { is_new, replays, goes_on, is_refused };

// The first use reached the partitions with a bit in `reached`, when the table had `gained` of its two last columns.
Repeat repeat_after(int rows, std::uint32_t gained, std::uint32_t reached) {
  std::string body = "a,y,z\n";
  for (int row = 0; row < rows; ++row) body += fmt::format("{},{},2\n", row, rows);
  std::map<std::uint32_t, WriteOutcome> stored;
  RowSink store = [&](const ReadRow& row) {
    const std::uint32_t partition = partition_for(std::get<std::int64_t>(row.values[2]), kPartitions).value;
    if ((reached >> partition & 1U) != 0) ++stored[partition].inserted;
  };
  EXPECT_TRUE(read_rows(table_that_gained(gained).schema, Format::csv,
                        {.ignore_unknown_columns = true, .old_columns = 3 + gained}, body, store));
  if (stored.empty()) return Repeat::is_new;
  std::vector<Result<Bytes>> outcomes(kPartitions, encode(Result<Bytes>()));
  for (const auto& [partition, outcome] : stored) outcomes[partition] = encode(Result<WriteOutcome>(outcome));

  const TableInfo table = table_that_gained(2);
  Write write = repeat_of(WriteKind::insert, body);
  EXPECT_TRUE(write.split(table, kPartitions));
  const Result<std::optional<WriteOutcome>> first = write.recalled(outcomes);
  return !first ? Repeat::is_refused : *first ? Repeat::replays : Repeat::goes_on;
}

TEST(OldKeys, AHalfStoredBodyGoesOnIfItsCountsShowThatTheColumnsCameBefore) {
  EXPECT_EQ(repeat_after(100, 2, 0b111), Repeat::goes_on);
}

TEST(OldKeys, AHalfStoredBodyNeverGoesOnUnderOtherColumns) {
  for (int rows = 2; rows < 20; ++rows) {
    for (std::uint32_t reached = 1; reached < 1U << kPartitions; ++reached) {
      EXPECT_NE(repeat_after(rows, 0, reached), Repeat::goes_on);
      EXPECT_NE(repeat_after(rows, 1, reached), Repeat::goes_on);
    }
  }
}

TEST(OldKeys, AHalfStoredBodyIsRefusedIfItsCountsFitOtherColumnsToo) {
  int refused = 0;
  for (std::uint32_t partition = 0; partition < kPartitions; ++partition)
    refused += repeat_after(6, 2, 1U << partition) == Repeat::is_refused ? 1 : 0;
  EXPECT_GT(refused, 0);
}

}  // namespace
}  // namespace th
