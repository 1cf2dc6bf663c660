#include "shard/sums/cuts.h"

#include <gtest/gtest.h>

#include "base/types.h"

namespace th::sums {
namespace {

TEST(Cuts, CountsThousandsAtOnceInLittleMemory) {
  Cuts cuts;
  const Digest filters = sha256("some");
  const Cuts::Cut busy{0, sha256("others")};
  cuts.note(busy, 100, 100);
  for (std::uint64_t block = 0; block < 6000; ++block) cuts.note({block, filters}, 100, 100);
  EXPECT_FALSE(cuts.has_wanted());
  cuts.note(busy, 100, 100);
  EXPECT_EQ(cuts.take_wanted(1), busy);
  std::size_t most_bytes = 0;
  for (std::uint64_t block = 6000; block < 50'000; ++block) {
    cuts.note({block, filters}, 1, 100);
    most_bytes = std::max(most_bytes, cuts.counts_bytes());
  }
  EXPECT_LT(most_bytes, 80_KiB);
}

}  // namespace
}  // namespace th::sums
