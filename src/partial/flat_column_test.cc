#include "partial/flat_column.h"

#include <gtest/gtest.h>

namespace th {
namespace {

TEST(FlatColumn, GroupsMayShareACellOrHaveOnlyTheWorstValue) {
  const std::vector<std::int64_t> groups{10, 12, 13, 10};
  const std::vector<std::uint32_t> cells{0, FlatColumn::kNoCell, 0, 1, 2};
  for (const abi::Merge merge : {abi::Merge::min, abi::Merge::max}) {
    const std::int64_t sign = merge == abi::Merge::min ? -1 : 1;
    const std::int64_t worst = merge == abi::Merge::min ? INT64_MAX : INT64_MIN;
    FlatColumn column(merge);
    column.grow_to(3);
    column.add({groups, 10, cells}, std::vector{9 * sign, 5 * sign, worst, 7 * sign});
    EXPECT_EQ(column[0], abi::Wide{9 * sign});
    EXPECT_EQ(column[1], abi::Wide{worst});
    EXPECT_EQ(column[2], merge == abi::Merge::min ? abi::kNoMinimum : abi::kNoMaximum);
  }
}

}  // namespace
}  // namespace th
