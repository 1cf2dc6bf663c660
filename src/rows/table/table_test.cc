#include "rows/table/table.h"

#include <gtest/gtest.h>

#include "fake/world.h"
#include "rows/block/block_cache.h"
#include "rows/version/merge_policy.h"

namespace th::rows {
namespace {

class TableTest : public testing::Test {
 protected:
  // Rows arrive in descending time, so a merge reorders them.
  void add_block(std::int64_t rows) {
    for (; rows > 0; --rows, ++next_key) table.add_new(std::array<Value, 2>{next_key, -next_key});
    table.seal();
  }

  // Every block spans all times.
  void add_scattered_block(std::int64_t rows) {
    for (; rows > 0; --rows)
      table.add_new(std::array<Value, 2>{next_key++, static_cast<std::int64_t>(world.random().below(kAllTime))});
    table.seal();
  }

  Merge merge(const std::vector<Segment>& sources, std::uint32_t blocks = 1) {
    return merge_segments({shape, sources, blocks}, home).value();
  }

  // Returns the rows that it wrote.
  std::uint64_t compact(Effort effort) {
    std::uint64_t written = 0;
    while (const auto plan = choose_merge(layout(), effort, kBlockRows)) {
      const Merge merged = merge_segments(*plan, home).value();
      EXPECT_TRUE(table.install(merged));
      EXPECT_LE(merged.blocks.back()->summary().rows, kBlockRows);
      written += merged.origins.size();
    }
    return written;
  }

  std::uint64_t erase(std::vector<std::int64_t> keys) { return table.erase(std::move(keys), {}).value(); }
  const Layout& layout() const { return *table.version().layout; }

  static constexpr std::uint32_t kBlockRows = 1024;
  static constexpr std::int64_t kAllTime = 1'000'000;
  fake::World world;
  Env& env = world.boot(NodeId(1));
  std::shared_ptr<const BlockHome> home =
      std::make_shared<BlockHome>(BlockHome{env, "t", std::make_shared<BlockCache>(1_MiB, env.metrics)});
  std::shared_ptr<const Shape> shape =
      Shapes().get(TableId(1), {.columns = {{ColumnId(1), "key"}, {ColumnId(2), "time"}},
                                .partition_by = ColumnId(1),
                                .order_by = ColumnId(2),
                                .primary_key = {ColumnId(1)}});
  Table table{home, shape};
  std::int64_t next_key = 0;
};

TEST_F(TableTest, RowsDeletedDuringAMergeStayDeleted) {
  add_block(10);
  add_block(10);
  EXPECT_EQ(erase({0}), 1);
  const Merge merged = merge(layout().segments);
  EXPECT_EQ(erase({3, 17}), 2);
  ASSERT_TRUE(table.install(merged));
  EXPECT_EQ(table.version().live_rows(), 17);
  EXPECT_EQ(erase({0, 3, 17}), 0);
}

TEST_F(TableTest, ANewBlockWhoseRowsAllDiedDuringTheMergeIsLeftOut) {
  add_block(3);
  add_block(1);
  const Merge merged = merge(layout().segments, 2);
  EXPECT_EQ(erase({0, 1}), 2);
  ASSERT_TRUE(table.install(merged));
  EXPECT_EQ(layout().segments.size(), 1);
  EXPECT_EQ(erase({0, 1, 2, 3}), 2);
}

TEST_F(TableTest, BlocksThatWereLoadedOutOfOrderAreSortedApart) {
  for (int blocks = 0; blocks < 400; ++blocks) add_scattered_block(kBlockRows);
  const std::uint64_t rows = table.version().live_rows();
  EXPECT_LE(compact(Effort::tidy), 4 * rows);
  EXPECT_EQ(table.version().live_rows(), rows);
  // Up to three of each width may be left on top of each other.
  for (std::int64_t time = 0; time < kAllTime; time += kAllTime / 50) {
    EXPECT_LE(std::ranges::count_if(layout().segments, [&](const Segment& one) { return one.order.contains(time); }),
              20);
  }
}

TEST_F(TableTest, BlocksThatAParallelLoadInterleavedAreSortedApart) {
  constexpr std::int64_t kPieces = 1000;
  constexpr std::int64_t kPieceRows = kBlockRows / 5;
  constexpr std::size_t kInFlight = 8;
  std::vector<std::pair<std::uint64_t, std::int64_t>> arrivals(kPieces);
  for (std::int64_t piece = 0; piece < kPieces; ++piece)
    arrivals[piece] = {piece + world.random().below(2 * kInFlight), piece};
  std::ranges::sort(arrivals);
  for (const auto& [arrival, piece] : arrivals) {
    for (std::int64_t row = 0; row < kPieceRows; ++row)
      table.add_new(std::array<Value, 2>{next_key++, piece * kPieceRows + row});
    if (next_key % (5 * kPieceRows) == 0) table.seal();
  }
  const auto blocks_over_a_time = [&] {
    double spreads = 0;
    for (const Segment& segment : layout().segments) spreads += static_cast<double>(segment.order.spread());
    return spreads / (kPieces * kPieceRows);
  };
  EXPECT_GT(blocks_over_a_time(), 2);
  EXPECT_LE(compact(Effort::tidy), kPieces * kPieceRows * 3 / 2);
  EXPECT_EQ(table.version().live_rows(), kPieces * kPieceRows);
  EXPECT_LT(blocks_over_a_time(), 1.2);
}

TEST_F(TableTest, BlocksOfLoadersThatAreFarApartAreSortedApart) {
  constexpr std::int64_t kRows = 300 * kBlockRows;
  constexpr std::int64_t kLagRows = 10 * kBlockRows;
  for (; next_key < kRows; ++next_key) {
    table.add_new(std::array<Value, 2>{next_key, next_key - next_key % 3 * kLagRows});
    if ((next_key + 1) % kBlockRows == 0) table.seal();
  }
  EXPECT_LE(compact(Effort::tidy), 2 * kRows);
  std::uint64_t spreads = 0;
  for (const Segment& segment : layout().segments) spreads += segment.order.spread();
  EXPECT_LT(spreads, layout().orders.spread() * 11 / 10);
}

TEST_F(TableTest, StragglersAndWildTimesLeaveFewBlocksOverAnyTime) {
  constexpr std::int64_t kRows = 150 * kBlockRows;
  std::uint64_t written = 0;
  for (; next_key < kRows; ++next_key) {
    fake::Random& random = world.random();
    std::int64_t time = next_key - (random.chance(0.03) ? static_cast<std::int64_t>(random.below(next_key + 1)) : 0);
    if (random.chance(0.0002)) time = random.one_of({Range::all().min, Range::all().max, 2 * kRows});
    table.add_new(std::array<Value, 2>{next_key, time});
    if (next_key % 16 != 0) continue;
    table.seal();
    written += compact(Effort::tidy);
  }
  EXPECT_EQ(table.version().live_rows(), kRows);
  EXPECT_LE(written, 16 * kRows);
  for (std::int64_t time = 0; time < kRows; time += kRows / 50) {
    std::int64_t found = 0;
    for (auto end = layout().segments.size(); (end = layout().end_of_overlapping(end, {time, time})) > 0; --end)
      ++found;
    EXPECT_EQ(found,
              std::ranges::count_if(layout().segments, [&](const Segment& one) { return one.order.contains(time); }));
    EXPECT_LE(found, 12);
  }
}

TEST_F(TableTest, CorrectionsDoNotWidenTheSmallerBlocksThatALoadLeftBetweenFullOnes) {
  for (int pair = 0; pair < 40; ++pair) {
    add_block(kBlockRows / 3);
    add_block(kBlockRows);
  }
  const std::int64_t loaded = next_key;
  for (int correction = 0; correction < 50; ++correction)
    table.add_new(std::array<Value, 2>{next_key++, -static_cast<std::int64_t>(world.random().below(loaded))});
  table.seal();
  add_block(kBlockRows);
  compact(Effort::tidy);
  std::uint64_t wide_rows = 0;
  for (const Segment& segment : layout().segments)
    wide_rows += segment.order.spread() > 2 * kBlockRows ? segment.rows : 0;
  EXPECT_EQ(wide_rows, 50);
}

TEST_F(TableTest, LateRowsAreSortedIntoTheirBlocks) {
  for (; next_key < 50 * kBlockRows; ++next_key) {
    table.add_new(std::array<Value, 2>{next_key, next_key - (next_key % 50 == 0 ? kBlockRows / 3 : 0)});
    if ((next_key + 1) % kBlockRows == 0) table.seal();
  }
  EXPECT_LE(compact(Effort::tidy), next_key * 3 / 2);
  std::uint64_t spreads = 0;
  for (const Segment& segment : layout().segments) spreads += segment.order.spread();
  EXPECT_LT(spreads, layout().orders.spread() * 21 / 20);
}

TEST_F(TableTest, TheBlocksWithTheMostDeadRowsAreRewrittenOnceTheTableHasTooMany) {
  for (int blocks = 0; blocks < 10; ++blocks) add_block(kBlockRows);
  EXPECT_EQ(table.expire(400 - next_key), 399);
  std::vector<std::int64_t> keys;
  for (std::int64_t block = 0; block < 9; ++block) {
    for (std::int64_t row = 0; row < (block == 4 ? 100 : 50); ++row) keys.push_back(block * kBlockRows + row);
  }
  EXPECT_EQ(erase(keys), 500);
  EXPECT_EQ(compact(Effort::tidy), 0);
  EXPECT_EQ(erase({101, 102, 103, 104, 105, 106, 107, 108, 109, 110, 111, 112, 113}), 13);
  EXPECT_EQ(compact(Effort::thrifty), 0);
  EXPECT_EQ(compact(Effort::tidy), kBlockRows - 100);
}

TEST_F(TableTest, AMergeIsDroppedIfASourceHasGone) {
  add_block(10);
  add_block(10);
  const Merge merged = merge(layout().segments);
  EXPECT_EQ(table.expire(-9), 10);
  EXPECT_FALSE(table.install(merged));
  EXPECT_EQ(table.version().live_rows(), 10);
}

TEST_F(TableTest, ThriftyMergesRewriteARowAboutThreeTimes) {
  std::uint64_t written = 0;
  for (int blocks = 0; blocks < 1000; ++blocks) {
    add_block(16);
    written += compact(Effort::thrifty);
  }
  EXPECT_LE(written, 3 * table.version().live_rows());
  EXPECT_LE(layout().segments.size(), table.version().live_rows() / (kBlockRows / 2) + 12);
}

TEST_F(TableTest, TidyMergesLeaveFewBlocksThatAreNotFull) {
  for (int blocks = 0; blocks < 1000; ++blocks) {
    add_block(2);
    compact(Effort::tidy);
    ASSERT_LE(std::ranges::count_if(layout().segments, [](const Segment& one) { return one.rows <= kBlockRows / 2; }),
              2);
  }
}

}  // namespace
}  // namespace th::rows
