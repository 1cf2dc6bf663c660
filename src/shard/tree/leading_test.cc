#include "shard/tree/leading.h"

#include <gtest/gtest.h>

#include "fake/random.h"

namespace th::slices {
namespace {

TEST(Leading, NoKeyThatIsLeftOutIsAboveTheFloor) {
  fake::Random random(1);
  for (int round = 0; round < 2000; ++round) {
    const std::uint64_t most = std::uint64_t{1} << random.below(62);
    const auto shift = static_cast<std::int64_t>(random.chance(0.5) ? random.below(most) : 0);
    std::vector<std::int64_t> scores(random.below(500));
    TallyRows keys;
    for (std::uint32_t key = 0; key < scores.size(); ++key) {
      scores[key] = static_cast<std::int64_t>(random.below(1 + random.below(most))) - shift;
      if (random.chance(0.8)) keys.push_back(key);
    }
    const auto count = static_cast<std::uint32_t>(1 + random.below(100));
    TallyRows leading;
    const std::int64_t floor = append_leading(keys, scores, count, leading);
    ASSERT_GT(floor, 0);
    ASSERT_LE(leading.size(), count);
    ASSERT_TRUE(std::ranges::includes(keys, leading));
    std::uint32_t near_or_above = 0;
    for (const std::uint32_t key : keys) {
      ASSERT_TRUE(scores[key] <= floor || std::ranges::binary_search(leading, key)) << round;
      near_or_above += scores[key] >= floor - 1 - floor / 32 ? 1 : 0;
    }
    ASSERT_TRUE(floor == 1 || near_or_above > count) << round;
  }
}

}  // namespace
}  // namespace th::slices
