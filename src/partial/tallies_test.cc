#include "partial/tallies.h"

#include <gtest/gtest.h>

#include "partial/test_tallies.h"

namespace th::testing {
namespace {

TEST(BestRows, AreThoseOfASort) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (int round = 0; round < 1500 && !HasFailure(); ++round) {
    const Sums rows = totals_of(random_rows(random, random() % (round % 2 == 0 ? 60 : 4000), 1'000'000));
    const std::size_t count = random() % (round % 3 == 0 ? 500 : 30);
    TallyRows expected = first_rows(rows.size());
    std::ranges::sort(expected, {}, [&](std::uint32_t row) { return std::pair(-rows[row].second, rows[row].first); });
    expected.resize(std::min(count, rows.size()));
    EXPECT_EQ(best_rows(read_tallies(output_of(rows))->front(), count), expected) << round;
  }
}

}  // namespace
}  // namespace th::testing
