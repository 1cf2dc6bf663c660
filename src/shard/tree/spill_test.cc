#include "shard/tree/spill.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace th::slices {
namespace {

TEST(Spill, KeepsTheRowsOfItsKeysAndBoundsAllOthers) {
  constexpr std::int64_t kMostGain = 900;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    Spill spill(kMostGain);
    for (std::int64_t key = 0; key < 300; key += 3) spill.keep(key);
    std::map<std::int64_t, std::int64_t> gains;
    for (int chunk = 0; chunk < 3; ++chunk) {
      std::vector<std::int64_t> keys(chunk == 2 ? Emitted::kMostRows : random() % 100);
      std::vector<std::int64_t> values(keys.size());
      for (std::int64_t& key : keys) key = static_cast<std::int64_t>(random() % 300);
      for (std::int64_t& value : values) {
        value = random() % 50 != 0  ? static_cast<std::int64_t>(random() % 2000) - 1000
                : random() % 2 == 0 ? INT64_MIN
                                    : INT64_MAX;
      }
      const Spill::Rows kept = spill.sift({keys, values});
      std::size_t next = 0;
      for (std::size_t row = 0; row < keys.size(); ++row) {
        if (next < kept.keys.size() && kept.keys[next] == keys[row] && kept.values[next] == values[row]) {
          ++next;
          continue;
        }
        ASSERT_TRUE(keys[row] % 3 != 0 && values[row] <= kMostGain);
        gains[keys[row]] += std::max<std::int64_t>(values[row], 0);
      }
      ASSERT_EQ(next, kept.keys.size());
      std::int64_t most = gains.empty() ? 0 : 1;
      for (const auto& [key, gain] : gains) most = std::max(most, gain);
      ASSERT_GE(spill.bound(), most);
      ASSERT_LE(spill.bound(), 3 * most) << "few keys share a bucket";
    }
  }
}

}  // namespace
}  // namespace th::slices
