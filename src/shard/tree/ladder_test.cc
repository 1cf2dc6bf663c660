#include "shard/tree/ladder.h"

#include <gtest/gtest.h>

#include <map>

#include "base/limits.h"
#include "fake/random.h"

namespace th::slices {
namespace {

struct Sale {
  std::int64_t key;
  std::int64_t amount;
};

const abi::Budget kBudget = Limits().default_budget;

// The sums of keys, and the least amount of all.
Form form_of(std::uint32_t listed) {
  const std::array<abi::TallyLayout, 2> tallies{
      {{.name = "top", .ranking = abi::Ranking::spanning, .columns = {{abi::Merge::sum}}},
       {.name = "least", .scalar = true, .columns = {{abi::Merge::min}}}}};
  return {tallies, {listed, 0}};
}

// The key 0 does not pass the filters.
std::uint64_t emit(std::span<const Sale> sales, EmitSink& sink) {
  constexpr std::array<std::uint16_t, 1> kEntries{};
  return std::ranges::count_if(sales, [&](const Sale& sale) {
    const std::array<std::span<const std::int64_t>, 2> keys{std::span(&sale.key, 1)};
    const std::array values{EmittedValues{{&sale.amount, 1}, kEntries}, EmittedValues{{&sale.amount, 1}}};
    return sale.key != 0 && sink.add(Emitted{keys, values, {{}, 0}});
  });
}

std::unique_ptr<const Ladder> ladder_of(const Form& form, std::span<const Sale> sales, std::uint32_t step_rows) {
  Total total(form, kBudget);
  emit(sales, total);
  const auto read = [&](rows::Run run, EmitSink& sink) { return emit(sales.subspan(run.begin, run.size()), sink); };
  return Ladder::make(form, kBudget, total.abridged(), sales.size(), step_rows, read).value();
}

void expect_true_of(const Slice& slice, const Form& form, std::span<const Sale> sales) {
  std::map<std::int64_t, std::pair<Int128, std::int64_t>> totals;
  abi::Wide least = abi::kNoMinimum;
  std::uint64_t passed = 0;
  for (const auto [key, amount] : sales) {
    if (key == 0) continue;
    totals[key] = {totals[key].first + amount, totals[key].second + 1};
    least = std::min(least, abi::Wide{amount});
    ++passed;
  }
  std::vector<abi::TallyView> views;
  ASSERT_TRUE(read_slice(slice, form, views));
  EXPECT_EQ(slice.rows, passed);
  EXPECT_TRUE(views[1].columns[0].values.wide(0) == least);
  const Listing listing(views[0], slice.floor(0));
  for (std::uint32_t row = 0; row < views[0].size(); ++row) {
    const std::int64_t key = views[0].keys.narrow(row);
    EXPECT_TRUE(listing.doubt(row) == 0 && totals[key] == std::pair(listing.score(row), listing.count(row)));
    totals.erase(key);
  }
  for (const auto& [key, total] : totals) EXPECT_TRUE(slice.abridged() && total.first <= slice.floor(0));
}

TEST(Ladder, GivesATrueSliceOfEveryRunOfSteps) {
  for (std::uint64_t seed = 1; seed <= 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    fake::Random random(seed);
    const Form form = form_of(random.one_of({0U, 4U, 16U}));
    const auto most = random.one_of<std::int64_t>({1, 100, 1L << 31, 1L << 42});
    std::vector<Sale> sales(1 + random.below(300));
    for (Sale& sale : sales)
      sale = {std::int64_t(random.below(1 + random.below(60))), std::int64_t(random.below(2 * most)) - most};
    const auto step_rows = random.one_of<std::uint32_t>({1, 7, 64});
    const auto ladder = ladder_of(form, sales, step_rows);
    ASSERT_TRUE(ladder);
    for (int i = 0; i < 20; ++i) {
      const auto end = static_cast<std::uint32_t>(random.below(sales.size() + 1));
      const rows::Run run{static_cast<std::uint32_t>(random.below(end + 1)), end};
      const rows::Run steps = i % 2 == 0 ? ladder->steps_near(run) : ladder->steps_within(run);
      if (steps.size() > 0)
        expect_true_of(ladder->slice_of(steps, form), form, std::span(sales).subspan(steps.begin, steps.size()));
      EXPECT_LT(run.size() - (steps & run).size(), 2 * step_rows);
    }
  }
}

TEST(Ladder, BoundsAKeyThatIsRefundedLaterInItsBlock) {
  const Form form = form_of(2);
  std::vector<Sale> sales{{1, 1000}};
  for (std::int64_t key = 2; key < 10; ++key) sales.insert(sales.end(), key * key, {key, 1});
  sales.push_back({1, -1000});
  EXPECT_EQ(ladder_of(form, sales, 4)->slice_of({0, 4}, form).floor(0), 1000);
}

TEST(Ladder, IsNotMadeIfARunMightPass64Bits) {
  EXPECT_FALSE(ladder_of(form_of(0), std::vector<Sale>(3, {1, INT64_MAX}), 1));
  EXPECT_FALSE(ladder_of(form_of(0), std::vector<Sale>{{1, INT64_MIN}, {1, INT64_MAX}, {1, INT64_MAX}}, 1));
}

}  // namespace
}  // namespace th::slices
