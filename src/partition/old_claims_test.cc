#include "partition/old_claims.h"

#include <gtest/gtest.h>

#include "partition/test_rig.h"

namespace th::rig {
namespace {

constexpr TableId kTable(1);

class SourceHolds : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(replica_.apply(PutTable{kTable, 1, schema_})); }

  void hold(std::uint8_t deletion, bool ends) {
    const SourceHold change{{.id = {deletion}, .resend_us = Duration(30s).count()}, ends};
    const Bytes command = encode<PartitionCommand>(AskSource{kTable, source_key(schema_, row_), {}, change});
    const Command entry{replica_.partition().version()->index().next(), command};
    ASSERT_TRUE(replica_.partition().apply({&entry, 1}));
  }

  bool can_claim() {
    RowBatchBuilder rows(schema_);
    rows.append(row_);
    WriteRows write{.table = kTable, .rows = std::move(rows).finish()};
    write.source = {.wanted = SourceClaim()};
    return replica_.apply(write).has_value();
  }

  Schema schema_{.columns = {{ColumnId(1), "k"}}, .partition_by = ColumnId(1), .primary_key = {ColumnId(1)}};
  std::vector<Value> row_{std::int64_t{7}};
  fake::World world_;
  Env& env_ = world_.boot(NodeId(1));
  PartitionStore store_{env_};
  Replica replica_{env_, store_, "partition"};
};

TEST_F(SourceHolds, AClaimWaitsForEveryDeletion) {
  hold(1, false);
  hold(1, false);
  hold(2, false);
  hold(1, true);
  EXPECT_FALSE(can_claim());
  hold(2, true);
  EXPECT_TRUE(can_claim());
}

TEST_F(SourceHolds, ThatOfADeadNodeOutlastsARestartAndEndsByItself) {
  hold(1, false);
  ASSERT_TRUE(replica_.checkpoint() && replica_.restore(replica_.stored()));
  for (int minutes = 0; minutes < 3; ++minutes) {
    EXPECT_FALSE(can_claim());
    ASSERT_TRUE(replica_.apply(AgeWrites{.elapsed_us = Duration(60s).count()}));
  }
  EXPECT_TRUE(can_claim());
}

}  // namespace
}  // namespace th::rig
