#include "partition/test_node.h"

namespace th::rig {
namespace {

constexpr TableId kTable(1), kOther(2);
constexpr ColumnId kAccount(1), kName(2), kVersion(3);

class Deletes : public OnePartition {
 protected:
  void SetUp() override {
    boot();
    for (const TableId table : {kTable, kOther}) ASSERT_TRUE(replica->apply(PutTable{table, 1, schema}));
  }

  Bytes row(const Cell& version) const { return batch_of(schema, {{std::int64_t{7}, std::string("a"), version}}); }

  WriteOutcome write(std::int64_t version, OnConflict on_conflict = OnConflict::replace, TableId table = kTable) {
    return replica->apply(WriteRows{{}, table, on_conflict, row(version)}).value();
  }

  WriteOutcome erase(const Cell& version, Duration kept = 10min) {
    return replica->apply(DeleteRows{.table = kTable, .primary_keys = row(version), .keep_us = kept.count()}).value();
  }

  void age(Duration time) {
    for (; time > 0s; time -= 20s) ASSERT_TRUE(replica->apply(AgeWrites{Duration(20s).count(), 1, 1}));
  }

  Schema schema{.columns = {{kAccount, "account"}, {kName, "name", ColumnType::string}, {kVersion, "version"}},
                .partition_by = kAccount,
                .primary_key = {kAccount, kName},
                .version_by = kVersion};
};

TEST_F(Deletes, ARepeatedEventDoesNotUndoADelete) {
  ASSERT_EQ(write(3).inserted, 1);
  ASSERT_EQ(erase({}).deleted, 1);
  for (const OnConflict rule : {OnConflict::reject, OnConflict::skip, OnConflict::replace})
    EXPECT_EQ(write(3, rule), WriteOutcome{.stale = 1});
  EXPECT_EQ(write(3, OnConflict::replace, kOther).inserted, 1);
  EXPECT_EQ(write(4).inserted, 1);
}

TEST_F(Deletes, ADeleteMayArriveBeforeItsRowAndALowerOneAfterIt) {
  EXPECT_EQ(erase(std::int64_t{5}), WriteOutcome());
  EXPECT_EQ(erase(std::int64_t{2}), WriteOutcome());
  EXPECT_EQ(write(5).stale, 1);
  EXPECT_EQ(write(6).inserted, 1);
  EXPECT_EQ(erase(std::int64_t{5}), WriteOutcome{.stale = 1});
  EXPECT_EQ(erase(std::int64_t{6}).deleted, 1);
}

TEST_F(Deletes, AVersionOutlastsARestartAndItsTimeAndThenGoes) {
  ASSERT_EQ(write(3).inserted, 1);
  const DeleteRows by_key{
      .table = kTable, .partition_keys = std::vector<std::int64_t>{7}, .keep_us = Duration(10min).count()};
  ASSERT_EQ(replica->apply(by_key)->deleted, 1);
  boot();
  age(10min);
  EXPECT_EQ(write(3).stale, 1);
  EXPECT_TRUE(replica->partition().version()->remembers_writes());
  age(2min);
  EXPECT_FALSE(replica->partition().version()->remembers_writes());
  EXPECT_EQ(write(3).inserted, 1);
}

// One key has many blocks of rows, among those of another.
class LargeKey : public Deletes {
 protected:
  static constexpr std::int64_t kRows = 40'000;

  void SetUp() override {
    world.limits().block_rows = 1024;
    Deletes::SetUp();
    ASSERT_EQ(erase(std::int64_t{9}), WriteOutcome());
    ASSERT_EQ(OnePartition::write(kTable, schema, rows_of(7, 3))->inserted, kRows);
    ASSERT_EQ(OnePartition::write(kTable, schema, rows_of(8, 3))->inserted, kRows);
    while (replica->partition().compact(rows::Effort::tidy) > 0) continue;
    boot();
  }

  static Rows rows_of(std::int64_t account, std::int64_t version) {
    Rows rows;
    for (std::int64_t row = 0; row < kRows; ++row) rows.push_back({account, std::to_string(row), version});
    return rows;
  }

  Result<Result<WriteOutcome>> erase_key() {
    return replica->try_apply(
        DeleteRows{.table = kTable, .partition_keys = std::vector<std::int64_t>{7}, .keep_us = kForEver});
  }

  void expect_it_gone_at(std::int64_t version) {
    EXPECT_EQ(read(kTable, schema).size(), kRows);
    EXPECT_EQ(OnePartition::write(kTable, schema, rows_of(7, version)), WriteOutcome{.stale = kRows});
    EXPECT_EQ(write(9).stale, 1);
  }
};

TEST_F(LargeKey, ItsVersionsDoNotStayInMemory) {
  for (const std::int64_t version : {3, 4}) {
    EXPECT_EQ(erase_key().value(), WriteOutcome{.deleted = kRows});
    EXPECT_LT(replica->partition().unsaved_bytes(), kRows * 4);
    EXPECT_TRUE(replica->host().wants_checkpoint);
    expect_it_gone_at(version);
    boot();
    expect_it_gone_at(version);
    EXPECT_EQ(OnePartition::write(kTable, schema, rows_of(7, version + 1)), WriteOutcome{.inserted = kRows});
    boot();
  }
}

TEST_F(LargeKey, ItsVersionsAreMergedBeforeACheckpoint) {
  ASSERT_EQ(erase_key().value(), WriteOutcome{.deleted = kRows});
  while (replica->partition().compact(rows::Effort::purge) > 0) continue;
  boot();
  expect_it_gone_at(3);
}

TEST_F(Deletes, AnEntryOfAnEarlierReleaseKeepsItsOutcome) {
  ASSERT_EQ(write(3).inserted, 1);
  ASSERT_EQ(erase({}, 0s).deleted, 1);
  EXPECT_EQ(write(3).inserted, 1);
}

TEST_F(Deletes, AStageInheritsOnlyTheVersionsSinceTheLastTruncation) {
  ApplyChanges truncation{kTable, {1, 1}, 1, {{{RowChange::Kind::clear, 0, {1, 1}}}, row({}), /*by_version=*/true}};
  truncation.version_by.set(2, kVersion);
  const Bytes bytes = encode(PartitionCommand(truncation));
  ASSERT_EQ(erase(std::int64_t{9}), WriteOutcome());
  const Command entry{replica->partition().version()->index().next(), bytes};
  ASSERT_TRUE(replica->partition().apply({&entry, 1}));
  ASSERT_EQ(erase(std::int64_t{5}), WriteOutcome());

  RaiseTableFloor fence{kTable, 2};
  fence.stage.set(3, kOther);
  ASSERT_TRUE(replica->apply(fence));
  ASSERT_TRUE(replica->apply(DropTable{kTable}));
  boot();
  WriteRows staged{{}, kOther, OnConflict::replace, row(std::int64_t{5})};
  staged.first_generation.set(3, kTable);
  EXPECT_EQ(replica->apply(staged), WriteOutcome{.stale = 1});
  staged.rows = row(std::int64_t{6});
  EXPECT_EQ(replica->apply(staged), WriteOutcome{.inserted = 1});
}

TEST_F(Deletes, ANodeThatMayHaveDroppedTheVersionIsRefused) {
  const DeleteRows unaware{.table = kTable, .primary_keys = row({}), .version_by = ColumnId(), .keep_us = 1};
  EXPECT_EQ(replica->apply(unaware).error().reason, "newer_schema");
}

}  // namespace
}  // namespace th::rig
