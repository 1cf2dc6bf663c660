#include "partial/watch_choice.h"

#include <gtest/gtest.h>

#include "partial/test_tallies.h"

namespace th::testing {
namespace {

constexpr std::uint32_t kKeep = 10;
constexpr std::int64_t kKeys = 50'000;

struct Law {
  double skew = 1;
  std::int64_t offset = 0;  // Of the ids, so that other keys lead.
  std::uint64_t rows = WatchChoice::sample_rows(kKeep);

  Sums draw(std::mt19937_64& random) const {
    Sums drawn(rows);
    for (auto& row : drawn) row = {offset + Zipf{kKeys, skew}(random) * 7919 % kKeys, random_amount(random, 0.08)};
    return drawn;
  }
};

WatchChoice weigh(std::initializer_list<Law> laws, std::uint64_t seed, bool is_certain = false) {
  std::mt19937_64 random(seed);
  WatchChoice choice(abi::KeyKind::integer, kKeep, 64);
  for (const Law& law : laws) {
    SampleSum all(abi::KeyKind::integer);
    const Sums rows = law.draw(random);
    for (std::size_t host = 0; host < 3; ++host) {
      SampleSum own(abi::KeyKind::integer);
      for (std::size_t at = host; at < rows.size(); at += 3)
        own.add(own.keys().insert(rows[at].first), static_cast<double>(rows[at].second));
      EXPECT_TRUE(all.add(own.heaviest(WatchChoice::sample_keys(kKeep))));
    }
    choice.weigh(all.heaviest(WatchChoice::sample_keys(kKeep)), {.is_certain = is_certain});
  }
  return choice;
}

WatchList list_of(const std::optional<WatchChoice::Choice>& choice) {
  return WatchList::make(choice.value().keys, choice.value().bucket_bits).value();
}

// The highest bucket of new rows, over their k-th sum.
double margin(const WatchList& list, Law law) {
  std::mt19937_64 random(99);
  law.rows = 1'000'000;
  std::vector<std::int64_t> cells(list.size() + list.buckets());
  for (const auto& [key, value] : law.draw(random)) {
    std::uint32_t slot = 0;
    list.place({&key, 1}, &slot);
    cells[slot] += slot < list.size() ? value : std::max<std::int64_t>(value, 0);
  }
  std::sort(cells.begin(), cells.begin() + list.size(), std::greater());
  return static_cast<double>(*std::max_element(cells.begin() + list.size(), cells.end())) /
         static_cast<double>(cells[kKeep - 1]);
}

TEST(WatchChoice, ASmallListProvesSkewedTopsAndOutlastsChance) {
  for (const double skew : {1.0, 0.8}) {
    const WatchList list = list_of(weigh({{skew}, {skew}}, 1).choose(nullptr, true));
    EXPECT_LT(margin(list, {skew}), 0.8) << skew;
    EXPECT_LT(list.size(), 12 * kKeep);
    EXPECT_LE(list.buckets(), 2048);
    EXPECT_FALSE(weigh({{skew}, {skew}, {skew}, {skew, 0, 20'000}, {skew, 0, 2000}}, 2).fails(list));
  }
}

TEST(WatchChoice, FollowsNewLeadersAndDropsOldOnesOnlyIfItMay) {
  const Law later{.offset = kKeys};
  const WatchList first = list_of(weigh({{}}, 1).choose(nullptr, true));
  const WatchChoice drifted = weigh({later}, 2);
  EXPECT_TRUE(drifted.fails(first));
  EXPECT_FALSE(drifted.has_seen(first));

  const WatchList both = list_of(drifted.choose(&first, false));
  EXPECT_FALSE(drifted.fails(both));
  EXPECT_LT(std::max(margin(both, {}), margin(both, later)), 0.8);

  const WatchList last = list_of(drifted.choose(&both, true));
  EXPECT_TRUE(drifted.has_seen(last));
  EXPECT_LT(margin(last, later), 0.8);
}

TEST(WatchChoice, MakesNoListForEvenKeysOrFew) {
  EXPECT_FALSE(weigh({{0}, {0}}, 1).choose(nullptr, true));
  EXPECT_FALSE(weigh({{1, 0, 60}}, 1, true).choose(nullptr, true));
  EXPECT_FALSE(weigh({{1, 0, 300}}, 1, false).choose(nullptr, true));
  EXPECT_GE(list_of(weigh({{1, 0, 300}}, 1, true).choose(nullptr, true)).size(), kKeep);
}

TEST(SampleSum, RefusesWhatNoRowsCouldGive) {
  SampleSum sum(abi::KeyKind::integer);
  sum.add(sum.keys().insert(std::int64_t{5}), 3);
  KeySample sample = sum.heaviest(1);
  EXPECT_TRUE(sum.add(sample));
  sample.weights[0].sum = std::nan("");
  EXPECT_FALSE(sum.add(sample));
  sample.weights.clear();
  EXPECT_FALSE(sum.add(sample));
}

}  // namespace
}  // namespace th::testing
