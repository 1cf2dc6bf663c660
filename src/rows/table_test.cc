#include "rows/table.h"

#include <gtest/gtest.h>

#include "fake/world.h"
#include "rows/block_cache.h"

namespace th::rows {
namespace {

class TableTest : public testing::Test {
 protected:
  // Rows arrive in descending time, so a merge reorders them.
  void add_block(std::int64_t rows) {
    for (; rows > 0; --rows, ++next_key) table.add_new(std::array<Value, 2>{next_key, -next_key});
    table.seal();
  }

  Merge merge(std::span<const Segment> sources) {
    return merge_segments({sources.begin(), sources.end()}, shape, home).value();
  }

  // Returns the rows that it wrote.
  std::uint64_t compact(Effort effort) {
    std::uint64_t written = 0;
    for (auto sources = choose_merge(layout(), effort, kBlockRows); !sources.empty();
         sources = choose_merge(layout(), effort, kBlockRows)) {
      const Merge merged = merge(sources);
      EXPECT_TRUE(table.install(merged));
      EXPECT_LE(merged.origins.size(), kBlockRows);
      written += merged.origins.size();
    }
    return written;
  }

  std::uint64_t erase(std::vector<std::int64_t> keys) { return table.erase(std::move(keys), {.columns = 2}).value(); }
  const Layout& layout() const { return *table.version().layout; }

  static constexpr std::uint32_t kBlockRows = 1024;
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
