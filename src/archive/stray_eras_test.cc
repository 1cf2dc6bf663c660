#include "archive/stray_eras.h"

#include <gtest/gtest.h>

namespace th::archive {
namespace {

TEST(StrayEras, AreUnfinishedOnlyIfNoHeadCanNameThem) {
  const Head head{.spans = {{.base = Epoch(5), .era = Epoch(5)}}};
  const StrayEras stray = find_stray_eras(head, {"1", "5", "7"}, {".nfs1", "0", "5", "7", "9"});
  EXPECT_EQ(stray.unfinished, std::vector{Epoch(9)});
  EXPECT_EQ(stray.whole, (std::vector{Epoch(0), Epoch(7)}));
}

TEST(StrayEras, IncludeNoWholeOneIfTheHeadsAreLost) {
  EXPECT_TRUE(find_stray_eras({}, {"1", "5"}, {"0", "5"}).empty());
}

}  // namespace
}  // namespace th::archive
