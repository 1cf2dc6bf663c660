// What a partition keeps of its own may be longer than a user's string, and must be read back all the same.

#include <gtest/gtest.h>

#include "partition/test_rig.h"

namespace th::rig {
namespace {

constexpr TableId kTable(1);
constexpr FeedPosition kFarthest{UINT64_MAX, UINT64_MAX};

class LongRecords : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(replica_.apply(PutTable{kTable, 1, schema_})); }

  template <class Outcome>
  Result<Outcome> run(const PartitionCommand& command) {
    const Bytes bytes = encode(command);
    const Command entry{replica_.partition().version()->index().next(), bytes};
    return TH_TRY(decode<Result<Outcome>>(TH_TRY(replica_.partition().apply({&entry, 1})).front()));
  }
  Result<SourceRecords> use(Level level, SourceRequest request, const WriteId& write = {}) {
    UseSources command{kTable, std::move(request), write};
    command.long_records.set(level, true);
    return run<SourceRecords>(command);
  }
  bool restart() { return replica_.checkpoint() && replica_.restore(replica_.stored()); }

  Schema schema_{.columns = {{ColumnId(1), "k"}}, .partition_by = ColumnId(1), .primary_key = {ColumnId(1)}};
  fake::World world_;
  Env& env_ = world_.boot(NodeId(1));
  PartitionStore store_{env_};
  Replica replica_{env_, store_, "partition"};
};

TEST_F(LongRecords, AFeedWithTheLongestNameIsTakenOnceAndLeavesBlocksThatTheLastReleaseReads) {
  const TakeFeed take{std::string(abi::kMaxStringBytes, 'n'), {7, 1}};
  const WriteId write{.id = {1}, .keyed = true};
  const SourceRecords first = use(kFirstLevel, take, write).value();
  ASSERT_TRUE(restart());
  EXPECT_EQ(use(kFirstLevel, take, write).value(), first);
  for (const auto& weak : replica_.partition().blocks()) {
    const auto block = weak.lock();
    for (std::uint32_t at = 0; at < block->shape().columns(); ++at) {
      const rows::ColumnValues column = block->read_column(at, block->shape().type(at)).value();
      for (const std::string_view text : column.texts) EXPECT_LE(text.size(), abi::kMaxStringBytes);
    }
  }
  ASSERT_TRUE(use(kFirstLevel, ChangeSources{{{.expected = first.front()}}}));
  EXPECT_EQ(use(kFirstLevel, take, write).error().reason, kSourceChanged);
  EXPECT_TRUE(use(kFirstLevel, ListSources{}).value().empty());
}

TEST_F(LongRecords, ALongOutcomeInABlockIsReadAndKeptLonger) {
  const Bytes note(2UL * abi::kMaxStringBytes + 100, 'n');
  ASSERT_TRUE(run<Bytes>(ClaimKey{{.id = {1}, .keyed = true}, kTable, note}));
  for (const std::int64_t resend_us : {0, 1000, 0}) {
    ASSERT_TRUE(restart());
    EXPECT_EQ(run<Bytes>(ClaimKey{{.id = {1}, .keyed = true, .resend_us = resend_us}, kTable}).value(), note);
  }
  EXPECT_EQ(run<Bytes>(ClaimKey{{.id = {2}}, kTable, Bytes(kMaxCellBytes, 'n')}).error().code, Code::too_large);
}

TEST_F(LongRecords, TheFullestStateOfAFeedFitsFromLevelTwoOn) {
  const std::string name(abi::kMaxStringBytes, 'n');
  AdvanceFeed advance{hash_of_source_name(name),
                      {UINT64_MAX, 1},
                      {1,
                       UINT64_MAX,
                       {kMostLanes, kFarthest},
                       {},
                       INT64_MAX,
                       UINT64_MAX,
                       UINT64_MAX,
                       true,
                       Bytes(FeedState::kMostNoteBytes, 'n')}};
  for (std::uint32_t lane = 0; lane < kMostLanes; ++lane) advance.state.sent[lane] = kFarthest;
  ASSERT_TRUE(use(kFirstLevel, TakeFeed{name, advance.ticket}));
  EXPECT_TRUE(use(kFirstLevel, advance).error().detail.contains("upgrade finish"));
  ASSERT_TRUE(use(2, advance));
  for (int repeat = 0; repeat < 2; ++repeat) {
    ASSERT_TRUE(restart());
    EXPECT_EQ(use(2, TakeFeed{name, {UINT64_MAX, 2}}, {.id = {1}}).value().at(0).feed, advance.state);
  }
}

TEST_F(LongRecords, APartitionNotesTheFarthestPositionOfEveryLane) {
  ApplyChanges changes{kTable, {7, 1}};
  Rows rows;
  for (std::uint32_t lane = 0; lane < kMostLanes; ++lane) {
    changes.batch.changes.push_back({RowChange::Kind::put, lane, kFarthest});
    rows.push_back({std::int64_t{lane}});
  }
  changes.batch.rows = batch_of(schema_, rows);
  EXPECT_EQ(run<ChangesOutcome>(changes).value().counts.inserted, kMostLanes);
  ASSERT_TRUE(restart());
  EXPECT_EQ(run<ChangesOutcome>(changes).value().counts, WriteOutcome());
}

}  // namespace
}  // namespace th::rig
