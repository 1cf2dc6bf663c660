// A merge must not leave a partition with more to save than its disk can take.

#include "partition/test_node.h"

namespace th::rig {
namespace {

constexpr TableId kTable(1);

class ShortDiskMerges : public OnePartition {
 protected:
  void SetUp() override {
    boot();
    ASSERT_TRUE(replica->apply(PutTable{kTable, 1, schema}));
    Rows rows;
    for (std::int64_t key = 0; key < 400; ++key) rows.push_back({key, noise()});
    ASSERT_TRUE(write(kTable, schema, rows));
    tidy();
    ASSERT_TRUE(replica->checkpoint());
    delete_a_row();
  }

  std::string noise() {
    std::string text;
    while (text.size() < 2000) text += fmt::format("{:016x}", env->loop.random());
    return text;
  }

  void delete_a_row() {
    ASSERT_TRUE(replica->apply(DeleteRows{{}, kTable, std::vector<std::int64_t>{7}, batch_of(schema, {})}));
  }

  void apply_hold(const HoldState& hold) {
    const Bytes bytes = encode(PartitionCommand(hold));
    const Command entry{replica->partition().version()->index().next(), bytes};
    ASSERT_TRUE(replica->partition().apply({&entry, 1}));
  }

  std::uint64_t tidy() {
    std::uint64_t merged = 0;
    while (const std::uint32_t rows = replica->partition().compact(rows::Effort::purge)) merged += rows;
    return merged;
  }

  const Schema schema{.columns = {{ColumnId(1), "key"}, {ColumnId(2), "note", ColumnType::string}},
                      .partition_by = ColumnId(1),
                      .primary_key = {ColumnId(1)}};
};

TEST_F(ShortDiskMerges, NeitherAScrubNorAPurgeRewritesWhatDoesNotFit) {
  host.disk().set_free_bytes(20_KiB);
  EXPECT_EQ(tidy(), 0);
  const Result<bool> shed = replica->partition().shed()();
  ASSERT_FALSE(shed);
  EXPECT_EQ(shed.error().code, Code::disk_full);
  EXPECT_TRUE(replica->checkpoint());
}

TEST_F(ShortDiskMerges, WhatABackupHoldsIsNotRewrittenOutOfTheReserve) {
  HoldState hold{.action = HoldState::Action::take};
  hold.backup = 1;
  hold.lease_us = 90'000'000;
  apply_hold(hold);
  ASSERT_TRUE(replica->partition().is_held());
  host.disk().set_free_bytes(env->limits.disk_reserve_bytes - 1);
  EXPECT_EQ(tidy(), 0);

  hold.action = HoldState::Action::release;
  apply_hold(hold);
  EXPECT_GT(tidy(), 0);
}

TEST_F(ShortDiskMerges, OneThatNoLongerFitsIsUndoneAndWaitsForACheckpoint) {
  ASSERT_GT(tidy(), 0);
  host.disk().set_free_bytes(20_KiB);
  const Result<> failed = replica->checkpoint();
  ASSERT_FALSE(failed);
  EXPECT_EQ(failed.error().reason, kUnsavedMerges);

  ASSERT_TRUE(replica->restore(replica->stored()));
  delete_a_row();
  host.disk().set_free_bytes(std::nullopt);  // As with a quota, which the free space does not show.
  EXPECT_EQ(tidy(), 0);
  ASSERT_TRUE(replica->checkpoint());
  EXPECT_GT(tidy(), 0);
  EXPECT_EQ(read(kTable, schema).size(), 399);
}

}  // namespace
}  // namespace th::rig
