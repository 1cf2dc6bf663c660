#include "partition/test_node.h"

namespace th::rig {
namespace {

constexpr TableId kTable(1);
constexpr ColumnId kKey(1), kTime(2);

class ShortDisk : public OnePartition {
 protected:
  void SetUp() override {
    world.limits().block_rows = world.limits().memory_table_rows = 64;
    boot();
    ASSERT_TRUE(replica->apply(PutTable{kTable, 1, schema}));
    Rows rows;
    for (std::int64_t time = 0; time < 6400; ++time) rows.push_back({time % 20, time});
    ASSERT_TRUE(write(kTable, schema, rows));
    ASSERT_TRUE(replica->checkpoint());
  }

  // With the checkpoints that the partition asks for.
  void run_for(Duration time) {
    for (; time > 0s; time -= 100ms) {
      world.run_for(100ms);
      if (replica->host().wants_checkpoint) ASSERT_TRUE(replica->checkpoint());
    }
  }

  void read_a_key() {
    const abi::Values keys = std::vector<std::int64_t>{7};
    EXPECT_EQ(read(kTable, schema, &keys).size(), 320);
    run_for(2s);
  }

  const std::uint64_t reserve_bytes = world.limits().disk_reserve_bytes;
  const Schema schema{.columns = {{kKey, "key"}, {kTime, "time", ColumnType::timestamp}},
                      .partition_by = kKey,
                      .order_by = kTime,
                      .primary_key = {kKey, kTime}};
};

TEST_F(ShortDisk, NoKeyFileIsMadeNearTheReserve) {
  host.disk().set_free_bytes(reserve_bytes + 1_KiB);
  read_a_key();
  EXPECT_GE(host.disk().free_bytes(), reserve_bytes);
  EXPECT_TRUE(files_ending(kDerivedSuffix).empty());
}

TEST_F(ShortDisk, KeyFilesGoBeforeAWriteIsRefusedAndComeBackWithTheRoom) {
  read_a_key();
  ASSERT_FALSE(files_ending(kDerivedSuffix).empty());
  host.disk().set_free_bytes(reserve_bytes + 1_MiB);
  run_for(2s);
  EXPECT_TRUE(files_ending(kDerivedSuffix).empty());
  host.disk().set_free_bytes(std::nullopt);
  run_for(15s);
  read_a_key();
  EXPECT_FALSE(files_ending(kDerivedSuffix).empty());
}

TEST_F(ShortDisk, ExpiredAndDeletedRowsGiveTheirRoomBackAtOnce) {
  host.disk().set_free_bytes(reserve_bytes / 2);
  ASSERT_TRUE(replica->apply(ExpireRows{kTable, 6400 - 64}));
  run_for(2s);
  const auto blocks = files_ending(".block");
  EXPECT_EQ(blocks.size(), 1);
  ASSERT_TRUE(replica->apply(DeleteRows{{}, kTable, std::vector<std::int64_t>{7}, batch_of(schema, {})}));
  run_for(2s);
  EXPECT_NE(files_ending(".block"), blocks);
}

TEST_F(ShortDisk, NoBlockIsRewrittenThatTheDiskCannotTake) {
  ASSERT_TRUE(replica->apply(DeleteRows{{}, kTable, std::vector<std::int64_t>{7}, batch_of(schema, {})}));
  host.disk().set_free_bytes(16);
  world.run_for(5s);
  EXPECT_EQ(replica->partition().unsaved_bytes(), 0);
}

}  // namespace
}  // namespace th::rig
