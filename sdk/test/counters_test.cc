#include "tallyhost/detail/counters.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace tallyhost::detail {
namespace {

using Entries = std::vector<std::pair<std::int32_t, abi::Wide>>;

template <class Cell>
Entries entries_of(const Counters<Cell>& counters) {
  Entries all;
  counters.entries([&](std::int32_t index, abi::Wide sum) { all.emplace_back(index, sum); });
  return all;
}

// Indexes cluster, drift, repeat or lie anywhere among the buckets of doubles, so sums pass between strays and the run.
template <class Cell>
void compare_with_a_map(std::uint64_t seed, std::int64_t largest_amount) {
  constexpr std::int64_t kBuckets = 1 << 17;
  std::mt19937_64 random(seed);
  const auto below = [&](std::int64_t bound) { return static_cast<std::int64_t>(random() >> 1) % bound; };
  const std::int64_t centre = below(kBuckets);
  const std::int64_t spread = std::int64_t{1} << below(14);
  const std::int64_t stride = std::int64_t{1} << (below(2) * below(12));
  const std::int64_t drift = below(2) * (below(7) - 3);
  const std::int64_t wild_one_in = std::int64_t{1} << below(20);

  Counters<Cell> counters;
  std::map<std::int32_t, abi::Wide> model;
  for (std::int64_t step = 0, steps = 1 + below(std::int64_t{1} << below(18)); step < steps; ++step) {
    const std::int64_t usual = (centre + step * drift + below(spread) * stride) & (kBuckets - 1);
    const auto index = static_cast<std::int32_t>(below(wild_one_in) == 0 ? below(kBuckets) : usual);
    const std::int64_t amount = (below(2) * 2 - 1) * below(largest_amount);
    counters.add(index, amount);
    model[index].add(amount);
    if (step + 1 < steps && below(steps) > 1) continue;
    std::erase_if(model, [](const auto& entry) { return entry.second == abi::Wide{}; });
    ASSERT_EQ(entries_of(counters), Entries(model.begin(), model.end())) << "seed " << seed << ", step " << step;
  }

  Entries given(model.begin(), model.end());
  if (below(2) == 0) std::ranges::reverse(given);  // As for the buckets of negative values.
  Counters<Cell> read;
  for (const auto& [index, sum] : given) read.set_entry(index, sum);
  ASSERT_EQ(entries_of(read), entries_of(counters)) << "seed " << seed;
}

TEST(Counters, AgreeWithAMapHoweverTheIndexesLie) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    compare_with_a_map<std::int64_t>(seed, 3);
    compare_with_a_map<abi::Wide>(seed, INT64_MAX);
  }
}

}  // namespace
}  // namespace tallyhost::detail
