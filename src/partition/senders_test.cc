// Writes from a node whose limits or catalog differ from those of the partition's leader.

#include "partition/test_node.h"

namespace th::rig {
namespace {

constexpr TableId kTable(1);
constexpr ColumnId kKey(1), kVersion(2), kNote(3);

class Senders : public OnePartition {
 protected:
  void SetUp() override {
    boot();
    ASSERT_TRUE(replica->apply(PutTable{kTable, 1, schema}));
  }

  // As a leader with the shortest of limits lets time pass.
  void age(Duration time) {
    for (; time > 0s; time -= 20s) ASSERT_TRUE(replica->apply(AgeWrites{Duration(20s).count(), 1, 1}));
  }

  WriteRows replace(WriteId id, const std::string& note) const {
    return {id, kTable, OnConflict::replace, batch_of(schema, {{std::int64_t{1}, {}, note}})};
  }
  Cell note() { return read(kTable, schema).at(0)[2]; }

  Schema schema{.columns = {{kKey, "key"},
                            {.id = kVersion, .name = "version", .nullable = true},
                            {kNote, "note", ColumnType::string}},
                .partition_by = kKey,
                .primary_key = {kKey}};
};

TEST_F(Senders, AWriteIsRememberedForAsLongAsItsNodeMayResendIt) {
  for (const bool keyed : {false, true}) {
    const WriteRows first = replace({.id = {1}, .keyed = keyed, .resend_us = Duration(10min).count()}, "first");
    ASSERT_TRUE(replica->apply(first));
    ASSERT_TRUE(replica->apply(replace({}, "later")));
    age(10min);
    ASSERT_TRUE(replica->apply(first));
    EXPECT_EQ(note(), Cell("later"));
    age(30min);
    EXPECT_FALSE(replica->partition().version()->remembers_writes());
  }
}

TEST_F(Senders, AnOldCatalogAddsNoRowAboveAFloorEvenAfterARestart) {
  const WriteRows early = replace({.id = {1}}, "early");
  ASSERT_TRUE(replica->apply(early));
  ASSERT_TRUE(replica->apply(RaiseTableFloor{kTable, 7}));
  ASSERT_TRUE(replica->apply(RaiseTableFloor{kTable, 0}));
  ASSERT_TRUE(replica->checkpoint());
  ASSERT_TRUE(replica->restore(replica->stored()));

  WriteRows late = replace({.id = {2}}, "late");
  late.catalog_version = 6;
  EXPECT_EQ(replica->apply(late).error().reason, "table_closing");
  EXPECT_EQ(replica->apply(UpdateRows{.table = kTable, .catalog_version = 6}).error().reason, "table_closing");
  EXPECT_TRUE(replica->apply(early));
  EXPECT_EQ(note(), Cell("early"));
  late.catalog_version = 7;
  EXPECT_TRUE(replica->apply(late));
  EXPECT_EQ(note(), Cell("late"));
}

TEST_F(Senders, OnlyAStageKeepsOutTheDeletesOfAnEarlierLevel) {
  const DeleteRows unversioned{.table = kTable, .partition_keys = std::vector<std::int64_t>{1}};
  RaiseTableFloor fence{kTable, 7};
  ASSERT_TRUE(replica->apply(fence));
  EXPECT_TRUE(replica->apply(unversioned));
  fence.stage.set(3, TableId(2));
  ASSERT_TRUE(replica->apply(fence));
  EXPECT_EQ(replica->apply(unversioned).error().reason, kTableClosing);
}

TEST_F(Senders, ATablesTurnsRiseWhateverTheClocksSay) {
  const auto draw = [this](bool raises, std::int64_t now_us) {
    const Bytes bytes = encode(PartitionCommand(DrawTurn{kTable, raises, now_us}));
    const Command entry{replica->partition().version()->index().next(), bytes};
    return decode<Result<std::uint64_t>>(replica->partition().apply({&entry, 1}).value().at(0)).value().value();
  };
  EXPECT_EQ(draw(/*raises=*/false, 100), 100);
  EXPECT_EQ(draw(/*raises=*/false, 200), 100);
  EXPECT_EQ(draw(/*raises=*/true, 200), 200);
  boot();
  EXPECT_EQ(draw(/*raises=*/true, -5), 201);
  EXPECT_EQ(draw(/*raises=*/false, 900), 201);
}

TEST_F(Senders, ARetryThroughANodeWithALongerDeadlineProlongsThat) {
  ASSERT_TRUE(replica->apply(replace({.id = {1}, .keyed = true, .resend_us = Duration(1s).count()}, "first")));
  const WriteRows retry = replace({.id = {1}, .keyed = true, .resend_us = Duration(10min).count()}, "first");
  ASSERT_TRUE(replica->apply(retry));
  ASSERT_TRUE(replica->apply(replace({}, "later")));
  age(10min);
  EXPECT_EQ(replica->apply(retry)->inserted, 1);
  EXPECT_EQ(note(), Cell("later"));
}

TEST_F(Senders, AChangeThatWasCheckedWithoutTheTablesVersionByIsRefused) {
  ASSERT_TRUE(replica->apply(replace({}, "open")));
  schema.version_by = kVersion;
  ASSERT_TRUE(replica->apply(PutTable{kTable, 2, schema}));
  WriteRows write = replace({.id = {1}}, "paid");
  write.version_by = ColumnId();
  UpdateRows update{{.id = {2}}, kTable, write.rows, {}, 1_MiB, ColumnId()};
  update.given.append(std::array<std::uint8_t, 3>{1, 0, 1});
  for (const PartitionCommand& command : {PartitionCommand(write), PartitionCommand(update)}) {
    const auto outcome = replica->apply(command);
    ASSERT_FALSE(outcome);
    EXPECT_EQ(outcome.error().reason, "newer_schema");
  }
  // An entry in the log of an earlier release must replay as it first applied.
  write.version_by.reset();
  EXPECT_EQ(replica->apply(write)->stale, 1);
}

}  // namespace
}  // namespace th::rig
