#include "shard/tree/grid.h"

#include <gtest/gtest.h>

#include <random>

namespace th::slices {
namespace {

TEST(Grid, ACutHasEveryOrderOnceAndAllTheSlicesThatFit) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc*)
  const auto order = [&] {
    const auto any = static_cast<std::int64_t>(random()) >> (random() % 64);
    return random() % 8 != 0 ? any : any < 0 ? INT64_MIN : INT64_MAX;
  };
  for (int i = 0; i < 200'000; ++i) {
    const auto [min, max] = std::minmax({order(), order()});
    const auto level = static_cast<Level>(random() % (kTopLevel + 1));
    const auto [before, slices, after] = cut({min, max}, level);
    if (slices.empty()) {
      ASSERT_TRUE(before.min == min && before.max == max && after.empty());
      ASSERT_LT(before.spread(), 2 * static_cast<std::uint64_t>(width(level)) - 2);
      continue;
    }
    ASSERT_EQ(slices.min % width(level), 0);
    ASSERT_EQ(slices.spread() % width(level), width(level) - 1);
    ASSERT_TRUE(before.empty() ? slices.min == min : before.min == min && before.max + 1 == slices.min);
    ASSERT_TRUE(after.empty() ? slices.max == max : after.max == max && after.min - 1 == slices.max);
    for (const Range edge : {before, after})
      ASSERT_TRUE(edge.empty() || std::cmp_less(edge.spread() + 1, width(level)));
  }
}

}  // namespace
}  // namespace th::slices
