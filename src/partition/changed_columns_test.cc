// Entries that were made before a change of columns, and are applied after it.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "partition/test_rig.h"
#include "rows/column/history.h"

namespace th::rig {
namespace {

using testing::UnorderedElementsAre;

constexpr TableId kTable(3);
constexpr ColumnId kKey(1), kFee(2), kNote(3);

class ChangedColumns : public testing::Test {
 protected:
  ChangedColumns() : env_(host_.boot()), store_(env_), replica_(env_, store_, "p") {
    EXPECT_TRUE(replica_.restore({}));
    EXPECT_TRUE(replica_.apply(PutTable{kTable, version_, schema_}));
    EXPECT_EQ(write({{1, 5, "one"}})->inserted, 1);
  }

  Result<WriteOutcome> change(ColumnId id, absl::FunctionRef<void(Column&)> edit) {
    Column& column = schema_.columns[id.value - 1];
    std::vector<FormerColumn> past = *column.past;
    past.push_back(former_of(column, version_));
    column.past.set(kColumnsLevel, past);
    edit(column);
    return replica_.apply(PutTable{kTable, ++version_, schema_});
  }
  Result<WriteOutcome> write(const Rows& rows, std::uint64_t names_version = 0) {
    WriteRows write{.table = kTable, .rows = batch_of(schema_, rows), .known_columns = 3};
    write.names_version.set(kColumnsLevel, names_version);
    return replica_.apply(write);
  }
  Result<Rows> read(const Schema& as) {
    ScanSpec spec{kTable, {kKey, kFee}};
    spec.read_at_full_width(as);
    return scan(*replica_.partition().version(), spec, as);
  }

  fake::World world_;
  fake::Host& host_ = world_.host(NodeId(1));
  Env& env_;
  PartitionStore store_;
  Replica replica_;
  Schema schema_{.columns = {{kKey, "key"}, {kFee, "fee", ColumnType::int32}, {kNote, "note", ColumnType::string}},
                 .partition_by = kKey,
                 .primary_key = {kKey}};
  std::uint64_t version_ = 1;
};

TEST_F(ChangedColumns, ADroppedValueDecidesNothingAndIsNotStored) {
  ASSERT_TRUE(change(kNote, [](Column& note) {
    note.name.clear();
    note.nullable = true;
  }));
  const Result<WriteOutcome> outcome = write({{1, 5, "other"}, {2, 6, "late"}});
  EXPECT_EQ(outcome->duplicates, 1);
  EXPECT_EQ(outcome->inserted, 1);
  const ScanSpec late{kTable, {kNote}, {{kKey, abi::Compare::eq, std::vector<std::int64_t>{2}}}};
  EXPECT_EQ(scan(*replica_.partition().version(), late, schema_), Rows{{Cell()}});
}

TEST_F(ChangedColumns, RowsThatWereReadByMovedNamesAreRefused) {
  ASSERT_TRUE(change(kFee, [](Column& fee) { fee.name = "charge"; }));
  EXPECT_EQ(write({{2, 6, "two"}})->inserted, 1);
  schema_.names_version.set(kColumnsLevel, version_ + 1);
  ASSERT_TRUE(change(kNote, [](Column& note) { note.name = "fee"; }));
  EXPECT_EQ(write({{3, 7, "three"}}).error().reason, kNamesMoved);
  EXPECT_EQ(write({{3, 7, "three"}}, version_)->inserted, 1);
}

TEST_F(ChangedColumns, AnEarlierPlanGetsItsWidthOrARefusal) {
  const Schema narrow = schema_;
  ASSERT_TRUE(change(kFee, [](Column& fee) { fee.type = ColumnType::int64; }));
  EXPECT_EQ(write({{1, 5, "one"}, {2, INT32_MIN, "two"}})->duplicates, 1);
  EXPECT_THAT(*read(narrow), UnorderedElementsAre(Row{1, 5}, Row{2, INT32_MIN}));
  const std::int64_t wide = std::int64_t{INT32_MIN} - 1;
  EXPECT_EQ(write({{3, wide, "three"}})->inserted, 1);
  EXPECT_EQ(read(narrow).error().reason, "overflow");
  EXPECT_THAT(*read(schema_), UnorderedElementsAre(Row{1, 5}, Row{2, INT32_MIN}, Row{3, wide}));
}

TEST_F(ChangedColumns, ALaterPlanGetsItsWidthFromAReplicaThatIsBehind) {
  const auto behind = replica_.partition().version();
  ASSERT_TRUE(change(kFee, [](Column& fee) { fee.type = ColumnType::int64; }));
  ScanSpec spec{kTable, {kFee}};
  spec.read_at_full_width(schema_);
  EXPECT_EQ(scan(*behind, spec, schema_), Rows{{5}});
}

TEST_F(ChangedColumns, AChangeThatIsNotInItsPastIsRefusedAsItAlwaysWas) {
  Schema other = schema_;
  other.columns[1].type = ColumnType::int64;
  EXPECT_EQ(replica_.apply(PutTable{kTable, 2, other}).error().reason, "schema_conflict");
  EXPECT_EQ(change(kFee, [](Column& fee) { fee.type = ColumnType::timestamp; }).error().reason, "schema_conflict");
}

}  // namespace
}  // namespace th::rig
