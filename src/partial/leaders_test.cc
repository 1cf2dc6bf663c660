#include "partial/leaders.h"

#include <gtest/gtest.h>

#include "partial/test_tallies.h"

namespace th::testing {
namespace {

TEST(Leaders, ListExactSumsAndBoundAllOthers) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (int round = 0; round < 60 && !HasFailure(); ++round) {
    std::optional<Leaders> leaders;
    Sums all;
    for (int step = 0; step < 10; ++step) {
      const Sums rows = random_rows(random, 100 + random() % 300, round % 2 == 0 ? 100 : 5000);
      all.insert(all.end(), rows.begin(), rows.end());
      const Bytes output = output_of(rows);
      const abi::TallyView tally = read_tallies(output)->front();
      if (!leaders) leaders.emplace(std::array{&tally}, 20, std::array<std::int64_t, 3>{1, 2, 1}, 1);
      ASSERT_TRUE(leaders->add(tally));
      Bytes written;
      TallyWriter out(1, {&written});
      leaders->write(out, tally.header);
      const Sums listed = sums_in(written);
      EXPECT_EQ(totals_of(listed).size(), listed.size());
      for (const auto& [key, total] : totals_of(all)) {
        const auto found = std::ranges::find(listed, key, &Sums::value_type::first);
        EXPECT_TRUE(found != listed.end() ? found->second == total : total <= leaders->ceiling()) << round;
      }
    }
  }
}

}  // namespace
}  // namespace th::testing
