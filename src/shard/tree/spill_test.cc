#include "shard/tree/spill.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace th::slices {
namespace {

struct Sum {
  std::int64_t value = 0;
  std::int64_t count = 0;
  bool operator==(const Sum&) const = default;
};

TEST(Spill, HandsOverItsLeadersAndChosenKeysExactlyAndBoundsAllOthers) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    Spill spill(seed % 2 == 0 ? 1 : 100'000);
    std::map<std::int64_t, Sum> sums;
    for (int chunk = 0; chunk < 12; ++chunk) {
      std::vector<std::int64_t> keys(chunk % 3 != 0 ? Emitted::kMostRows : random() % 100);
      std::vector<std::int64_t> values(keys.size());
      const int count = chunk < 10 ? 1 : -1;
      for (std::size_t row = 0; row < keys.size(); ++row) {
        keys[row] = static_cast<std::int64_t>(random() % (std::uint64_t{2} << random() % 14)) - 3;
        values[row] = count * (static_cast<std::int64_t>(random() % 1200) - 200);
        sums[keys[row]].value += values[row];
        sums[keys[row]].count += count;
      }
      ASSERT_TRUE(spill.add({keys, values}, count));
      if (keys.empty()) continue;
      values.back() = chunk % 2 == 0 ? INT64_MIN : INT64_MAX;
      ASSERT_FALSE(spill.add({keys, values}, count));
    }
    for (std::int64_t key = 0; key < 3000; key += 30) spill.choose(key);
    for (const Spill::Leader leader : spill.leaders(64)) spill.choose(leader);
    std::map<std::int64_t, Sum> handed;
    const std::int64_t bound = spill.hand_over([&](Spill::Rows rows, std::span<const std::int64_t> counts) {
      for (std::size_t row = 0; row < counts.size(); ++row) {
        handed[rows.keys[row]].value += rows.values[row];
        handed[rows.keys[row]].count += counts[row];
      }
    });
    int above = 0;
    for (const auto& [key, sum] : sums) {
      ASSERT_TRUE(spill.is_chosen(key) ? handed[key] == sum : !handed.contains(key) && sum.value <= bound) << key;
      ASSERT_TRUE(spill.is_chosen(key) || key % 30 != 0 || key >= 3000);
      above += sum.value > bound ? 1 : 0;
    }
    EXPECT_GT(bound, 0);
    EXPECT_GE(above, seed % 2 == 0 ? 5 : 25) << "the bound proves a top, and a short one with too few slots";
  }
}

}  // namespace
}  // namespace th::slices
