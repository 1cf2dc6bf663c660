#include "shard/tree/total.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <numeric>

#include "base/limits.h"
#include "fake/random.h"

namespace th::slices {
namespace {

struct Sale {
  std::int64_t key;
  std::int64_t amount;
};
using Sales = std::vector<Sale>;

const abi::Budget kBudget = Limits().default_budget;

// One tally, with a sum and a maximum of the amounts.
Form form_of(abi::Ranking ranking, std::uint32_t listed, bool sum_alone = false) {
  std::array<abi::TallyLayout, 1> tallies{
      {{.name = "top", .ranking = ranking, .columns = {{abi::Merge::sum}, {abi::Merge::max}}}}};
  if (sum_alone) tallies[0].columns.pop_back();
  return {tallies, {listed}};
}

void emit(Total& total, const Sales& sales) {
  constexpr std::array<std::uint16_t, 1> kEntries{};
  for (const Sale& sale : sales) {
    const std::array keys{std::span(&sale.key, 1)};
    const EmittedValues amount{{&sale.amount, 1}, kEntries};
    ASSERT_TRUE(total.add(Emitted{keys, std::array{amount, amount}, {{}, 0}}));
  }
}

bool remove(Total& total, const Sales& sales) {
  total.begin_removing();
  emit(total, sales);
  return total.end_removing().value();
}

Slice slice_of(const Form& form, const Sales& sales, std::span<const std::string_view> also = {}) {
  Total total(form, kBudget);
  emit(total, sales);
  return total.abridged(also);
}

Sales draw(fake::Random& random, std::int64_t first_key, std::uint64_t count) {
  Sales sales(count);
  for (Sale& sale : sales) {
    sale = {first_key + static_cast<std::int64_t>(random.below(1 + random.below(60))),
            static_cast<std::int64_t>(random.below(1'000'000)) - 300'000};
  }
  return sales;
}

// `spilt` counts the removed rows of each key that were spilt. Returns how many keys are exact.
int expect_true_of(const Slice& slice, const Sales& sales, std::map<std::int64_t, std::int64_t> spilt) {
  std::map<std::int64_t, std::vector<std::int64_t>> amounts;
  for (const Sale& sale : sales) amounts[sale.key].push_back(sale.amount);
  const auto sum_of = [](const auto& all) { return std::accumulate(all.begin(), all.end(), std::int64_t{0}); };
  const auto views = read_tallies(slice.tallies).value();
  const Listing listing(views[0], slice.floor(0));
  int exact = 0;
  for (std::uint32_t row = 0; row < views[0].size(); ++row) {
    const std::vector<std::int64_t> own = std::exchange(amounts[views[0].keys.narrow(row)], {});
    EXPECT_TRUE(listing.count(row) <= std::ssize(own) + spilt[views[0].keys.narrow(row)]);
    EXPECT_TRUE(sum_of(own) <= listing.upper(row));
    if (listing.doubt(row) != 0) continue;
    ++exact;
    EXPECT_TRUE(listing.count(row) == std::ssize(own) && listing.score(row) == sum_of(own));
    if (!own.empty() && views[0].columns[1].header.merge == abi::Merge::max)
      EXPECT_EQ(views[0].columns[1].values.wide(row).low, std::ranges::max(own));
  }
  for (const auto& [key, own] : amounts)
    EXPECT_TRUE(own.empty() || (slice.abridged() && sum_of(own) <= slice.floor(0)));
  return exact;
}

TEST(Total, ListsKeysExactlyOrBoundsThemThroughSumsSubtractionsAndCuts) {
  int exact = 0;
  int subtractions = 0;
  for (std::uint64_t seed = 1; seed <= 800 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    fake::Random random(seed);
    const bool local = seed % 2 == 0;
    const Form form =
        form_of(local ? abi::Ranking::local : abi::Ranking::spanning, random.one_of({0U, 4U, 16U}), seed % 4 < 2);
    Total total(form, kBudget);
    Sales all;
    Slice last;
    for (std::uint32_t partition = 0; partition < 3; ++partition) {
      std::deque<Slice> together;
      for (std::uint64_t parts = random.below(seed % 8 < 4 ? 4 : 12); parts > 0; --parts) {
        const Sales some = draw(random, local ? 100 * partition : 0, random.below(200));
        all.insert(all.end(), some.begin(), some.end());
        last = slice_of(form, some,
                        std::array<std::string_view, 1>{random.chance(0.3) ? last.tallies : std::string_view()});
        if (random.chance(0.2)) {
          total.begin_spills(100, 1);
          emit(total, some);
          ASSERT_TRUE(total.end_spills());
        } else if (seed % 8 < 4) {
          ASSERT_TRUE(total.add(last));
        } else {
          together.push_back(last);
        }
      }
      if (!together.empty()) {
        std::vector<const Slice*> slices;
        for (const Slice& slice : together) slices.push_back(&slice);
        const Sales edge = draw(random, local ? 100 * partition : 0, random.below(200));
        all.insert(all.end(), edge.begin(), edge.end());
        total.settle_for_leaders();
        if (random.chance(0.5)) total.begin_spills(100, 1);
        emit(total, edge);
        ASSERT_TRUE(total.add(slices) && total.end_spills());
      }
      total.end_partition(partition);
    }
    total.end_partitions();
    Slice sum = total.abridged();
    std::map<std::int64_t, std::int64_t> spilt;
    for (int step = 0; step < 5 && !all.empty(); ++step) {
      exact += expect_true_of(sum, all, spilt);
      std::swap(all[random.below(all.size())], all.back());
      Total next(form, kBudget);
      ASSERT_TRUE(next.add(sum));
      const bool spills = random.chance(0.5);
      if (spills) ++spilt[all.back().key];
      if (spills) next.begin_spills(1, 1);
      const bool removed = remove(next, {all.back()});
      ASSERT_TRUE(next.end_spills());
      if (!removed) break;
      ++subtractions;
      all.pop_back();
      sum = next.abridged();
    }
  }
  EXPECT_GT(exact, 10'000);
  EXPECT_GT(subtractions, 500);
}

TEST(Total, AKeyGoesWithItsLastRowAndAMaximumCannotBeSubtracted) {
  const std::array<abi::TallyLayout, 1> sums{{{.columns = {{abi::Merge::sum}}}}};
  const Form form(sums, {0});
  Total total(form, kBudget);
  emit(total, {{1, -INT64_MAX}, {2, 5}, {2, INT64_MIN}});
  ASSERT_TRUE(remove(total, {{1, -INT64_MAX}, {2, 5}}));
  EXPECT_EQ(total.unabridged().tallies, slice_of(form, {{2, INT64_MIN}}).tallies);
  EXPECT_FALSE(remove(total, {{2, INT64_MIN}})) << "it has no negative";

  const Form with_maximum = form_of(abi::Ranking::none, 0);
  Total highest(with_maximum, kBudget);
  emit(highest, {{1, 3}, {1, 7}, {1, 5}});
  EXPECT_TRUE(remove(highest, {{1, 5}}));
  EXPECT_FALSE(remove(highest, {{1, 7}}));
}

TEST(Total, AMinimumStaysWhileSomeSliceStillHasIt) {
  const std::array<abi::TallyLayout, 1> least{{{.scalar = true, .columns = {{abi::Merge::min}}}}};
  const Form form(least, {0});
  const auto add = [](Total& total, const std::vector<std::int64_t>& values) {
    const std::array<std::span<const std::int64_t>, 1> no_keys{};
    ASSERT_TRUE(total.add(Emitted{no_keys, std::array{EmittedValues{values}}, {{}, 0}}));
  };
  const auto survives = [&](const std::vector<std::int64_t>& added, const std::vector<std::int64_t>& removed) {
    Total total(form, kBudget);
    for (const std::int64_t lowest : {7, 7, 5, 6, 5, 5}) {
      Total part(form, kBudget);
      add(part, {9, lowest});
      EXPECT_TRUE(total.add(part.unabridged()));
    }
    add(total, added);
    total.begin_removing();
    for (const std::int64_t value : removed) add(total, {value});
    return total.end_removing().value();
  };
  EXPECT_TRUE(survives({}, {5, 9, 5}));
  EXPECT_FALSE(survives({}, {5, 5, 9, 5}));
  EXPECT_FALSE(survives({4}, {4}));
}

TEST(Total, AnEntryThatIsMadeAgainCountsOnce) {
  const Form form = form_of(abi::Ranking::none, 0);
  Total total(form, kBudget);
  emit(total, {{7, 1}});
  const std::array<std::int64_t, 1> key{7};
  ASSERT_TRUE(total.add(Emitted{
      std::array{std::span<const std::int64_t>(key)}, std::array<EmittedValues, 2>{}, {{}, 0}, std::array{1U}}));
  EXPECT_EQ(total.unabridged().tallies, slice_of(form, {{7, 1}}).tallies);
}

TEST(Total, AKeyThatOneSliceLeavesOutContendsUntilItIsListed) {
  const Form form = form_of(abi::Ranking::spanning, 2);
  const Sales first{{1, 500}, {2, 300}, {3, -9}, {4, 2}};
  const Sales second{{3, 900}, {1, 350}, {5, 1}, {6, 1}};
  const auto sum = [&](std::string_view wanted) {
    Total total(form, kBudget);
    EXPECT_TRUE(total.add(slice_of(form, first, std::array{wanted})) && total.add(slice_of(form, second)));
    return total.abridged();
  };
  const std::array<abi::Rank, 1> ranks{{{1}}};
  const Verdict verdict = judge(sum({}), form, ranks, Proof::alone);
  ASSERT_EQ(verdict.kind, Verdict::Kind::contended);
  EXPECT_EQ(judge(sum(verdict.contenders), form, ranks, Proof::alone).kind, Verdict::Kind::clear);
}

}  // namespace
}  // namespace th::slices
