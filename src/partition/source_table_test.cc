#include "partition/source_table.h"

#include <gtest/gtest.h>

#include "partition/test_rig.h"

namespace th::rig {
namespace {

constexpr TableId kTable(1);

SourceRecord record_of(std::string name, std::uint64_t id, std::uint64_t first_row = 0) {
  return {.name = std::move(name), .ticket = {id, 1}, .first_row = first_row, .rows = 100};
}

class Sources : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(replica_.apply(PutTable{kTable, 1, schema_})); }

  Result<SourceRecords> use(SourceRequest request) {
    const Bytes command = encode<PartitionCommand>(UseSources{kTable, std::move(request)});
    const Command entry{replica_.partition().version()->index().next(), command};
    return decode<Result<SourceRecords>>(replica_.partition().apply({&entry, 1}).value().front()).value();
  }
  bool change(std::vector<SourceChange> changes) { return use(ChangeSources{std::move(changes)}).has_value(); }

  // Each row's key is its position.
  Result<WriteOutcome> send(std::uint64_t after, std::uint64_t through, std::uint64_t generation = 1,
                            std::uint64_t position = 0) {
    Rows rows;
    for (std::uint64_t row = after + 1; row <= through; ++row) rows.push_back({static_cast<std::int64_t>(row), 0L});
    const SourceSpan span{{7, generation}, position, after, through, std::vector<std::uint32_t>(rows.size(), 1), true};
    return replica_.apply(WriteRows{.table = kTable, .rows = batch_of(schema_, rows), .span = span});
  }
  void erase(std::int64_t key, std::optional<SourceSpan> span = {}) {
    ASSERT_TRUE(
        replica_.apply(DeleteRows{.table = kTable, .partition_keys = std::vector{key}, .span = std::move(span)}));
  }
  void settle(std::uint64_t position, std::uint64_t generation = 1) {
    ASSERT_TRUE(replica_.apply(SettleSources{{{kTable, {7, generation}, position}, {kTable, {8, 1}, 1}}}));
  }
  // Whether the partition remembers any write once its retention has passed.
  bool outlasts_retention() {
    for (int minute = 0; minute < 10; ++minute) EXPECT_TRUE(replica_.apply(AgeWrites{60'000'000, 1, 1}));
    return replica_.partition().version()->remembers_writes();
  }
  void restart() { ASSERT_TRUE(replica_.checkpoint() && replica_.restore(replica_.stored())); }

  Schema schema_{
      .columns = {{ColumnId(1), "k"}, {ColumnId(2), "v"}}, .partition_by = ColumnId(1), .primary_key = {ColumnId(1)}};
  fake::World world_;
  Env& env_ = world_.boot(NodeId(1));
  PartitionStore store_{env_};
  Replica replica_{env_, store_, "partition"};
};

TEST_F(Sources, ChangeTogetherOrNotAtAllAndARepeatKeepsThePosition) {
  SourceRecord first = record_of("a", 1);
  ASSERT_TRUE(change({{.wanted = first}}));
  EXPECT_FALSE(change({{.wanted = record_of("b", 2)}, {.wanted = record_of("a", 3)}}));
  ASSERT_TRUE(use(AdvanceSource{hash_of_source_name("a"), first.ticket, 40}));
  EXPECT_TRUE(change({{.wanted = first}}));
  SourceRecord grown = first;
  grown.rows = 200;
  EXPECT_TRUE(change({{first, grown}}));
  restart();
  grown.position = 40;
  EXPECT_EQ(use(FindSources{{"a", "b"}}).value(), SourceRecords{grown});
  EXPECT_FALSE(change({{.expected = first}}));
  EXPECT_TRUE(change({{.expected = grown}}));
  EXPECT_EQ(use(AdvanceSource{hash_of_source_name("a"), first.ticket, 50}).error().reason, kSourceFenced);
}

TEST_F(Sources, OnlyOnePassesForTheOnlyOneWithItsFirstRow) {
  ASSERT_TRUE(change({{.wanted = record_of("a", 1, 9), .starts_like_no_other = true}}));
  restart();
  EXPECT_FALSE(change({{.wanted = record_of("b", 2, 9), .starts_like_no_other = true}}));
  EXPECT_TRUE(change({{record_of("a", 1, 9), record_of("a", 3, 9), true}}));
  EXPECT_TRUE(change({{.wanted = record_of("b", 2, 9)}}));
  EXPECT_EQ(use(FindSources{.first_rows = {9, 8}}).value().size(), 2);
}

TEST_F(Sources, AreListedInPagesAndGoWithTheirTable) {
  std::vector<SourceChange> changes;
  for (std::uint64_t id = 0; id < ListSources::kPage + 5; ++id)
    changes.push_back({.wanted = record_of(std::to_string(id), id)});
  ASSERT_TRUE(change(changes));
  const SourceRecords page = use(ListSources()).value();
  ASSERT_EQ(page.size(), ListSources::kPage);
  EXPECT_EQ(use(ListSources{hash_of_source_name(page.back().name) + 1}).value().size(), 5);
  EXPECT_FALSE(change({{.wanted = record_of(std::string(5000, 'x'), 1)}}));
  ASSERT_TRUE(replica_.apply(DropTable{kTable}) && replica_.checkpoint());
  EXPECT_EQ(use(ListSources()).error().code, Code::not_found);
  EXPECT_TRUE(replica_.stored().files.empty());
}

TEST_F(Sources, APartitionTakesEachPositionOnceHoweverThePiecesAreCut) {
  ASSERT_TRUE(send(0, 10) && send(20, 30));
  erase(7);
  erase(25);
  restart();
  EXPECT_EQ(send(5, 35).value(), (WriteOutcome{.inserted = 15, .duplicates = 15}));
  EXPECT_EQ(send(30, 60, 1, /*position=*/50).value(), (WriteOutcome{.inserted = 10, .duplicates = 20}));
  EXPECT_EQ(send(0, 35, /*generation=*/2).value(), (WriteOutcome{.inserted = 2, .duplicates = 33}));
}

TEST_F(Sources, TakenRowsAreRememberedUntilTheRecordHasReachedThem) {
  ASSERT_TRUE(send(0, 10, /*generation=*/2));
  erase(7);
  settle(5, /*generation=*/2);
  settle(10, /*generation=*/1);
  ASSERT_TRUE(send(0, 3, /*generation=*/2, /*position=*/5));
  EXPECT_TRUE(outlasts_retention());
  restart();
  EXPECT_EQ(send(0, 12, /*generation=*/2).value(), (WriteOutcome{.inserted = 2, .duplicates = 10}));
  settle(12, /*generation=*/2);
  EXPECT_FALSE(outlasts_retention());
}

TEST_F(Sources, ADeletionFencesTheLoadsBeforeIt) {
  erase(3, SourceSpan{{7, 2}});
  EXPECT_EQ(send(0, 10).error().reason, kSourceFenced);
}

TEST_F(Sources, AShareWithAConflictIsNotTakenAndNamesTheRightRow) {
  ASSERT_TRUE(send(0, 3) && replica_.apply(WriteRows{.table = kTable, .rows = batch_of(schema_, {{5L, 1L}})}));
  EXPECT_EQ(send(0, 6).value().conflicting_rows, std::vector<std::uint32_t>{4});
  erase(5);
  EXPECT_EQ(send(0, 6).value(), (WriteOutcome{.inserted = 3, .duplicates = 3}));
}

TEST_F(Sources, PiecesThatAreFarAheadWaitForThePosition) {
  std::uint64_t after = 2;
  while (after < 1000 && send(after, after + 1)) after += 2;
  EXPECT_TRUE(send(after, after + 1).error().retryable());
  EXPECT_TRUE(send(0, 1));
  EXPECT_TRUE(send(after, after + 1, 1, /*position=*/10));
}

}  // namespace
}  // namespace th::rig
