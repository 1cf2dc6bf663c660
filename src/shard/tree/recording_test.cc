#include "shard/tree/recording.h"

#include <gtest/gtest.h>

#include "base/limits.h"
#include "fake/random.h"
#include "shard/tree/total.h"

namespace th::slices {
namespace {

const std::vector<abi::TallyLayout> kTallies{
    {.name = "least", .scalar = true, .columns = {{abi::Merge::min}}},
    {.name = "top", .ranking = abi::Ranking::spanning, .columns = {{abi::Merge::sum}, {abi::Merge::max}}}};

// The cells of each key of each tally.
std::map<std::pair<std::size_t, std::int64_t>, std::vector<abi::Wide>> cells_of(const Slice& slice, const Form& form) {
  std::vector<abi::TallyView> views;
  EXPECT_TRUE(read_slice(slice, form, views));
  std::map<std::pair<std::size_t, std::int64_t>, std::vector<abi::Wide>> cells;
  for (std::size_t at = 0; at < views.size(); ++at) {
    for (std::size_t row = 0; row < views[at].size(); ++row) {
      for (const abi::ColumnView& column : std::span(views[at].columns).first(form.tallies[at].columns.size()))
        cells[{at, views[at].keys.narrow(row)}].push_back(column.values.wide(row));
    }
  }
  return cells;
}

TEST(Recording, GivesWhatATotalGivesHoweverValuesAreEmitted) {
  const Form form(kTallies, {0, 8});
  const abi::Budget budget = Limits().default_budget;
  fake::Random random(1);
  Recording recording(form, budget);
  for (int round = 0; round < 300; ++round) {
    recording.forget_portions();
    recording.clear_sum();
    Total total(form, budget);
    const double in_step = random.one_of({1.0, 0.9, 0.0});
    const std::size_t portions = 1 + random.below(4);
    for (std::size_t portion = 0; portion < portions; ++portion) {
      std::vector<std::int64_t> keys;
      for (std::uint64_t batches = random.below(4); batches > 0; --batches) {
        // A turn that is under way has its last entry again.
        const std::array<std::uint32_t, 2> repeated{0, !keys.empty() && !random.chance(in_step) ? 1U : 0U};
        keys.erase(keys.begin(), keys.end() - repeated[1]);
        for (std::uint64_t count = random.below(40); count > 0; --count)
          keys.push_back(static_cast<std::int64_t>(random.below(1 + random.below(100))));
        std::array<std::vector<std::int64_t>, 3> values;
        std::array<std::vector<std::uint16_t>, 3> entries;
        std::array<EmittedValues, 3> measures;
        for (std::size_t at = 0; at < measures.size(); ++at) {
          const bool one_each = random.chance(in_step);
          for (std::size_t entry = 0; entry < keys.size(); ++entry) {
            for (std::uint64_t count = one_each ? 1 : random.below(3); count > 0; --count) {
              values[at].push_back(static_cast<std::int64_t>(random.below(1000)) - 200);
              if (at != 0) entries[at].push_back(static_cast<std::uint16_t>(entry));
            }
          }
          measures[at] = {values[at], entries[at]};
        }
        const std::array<std::span<const std::int64_t>, 2> by_tally{{{}, keys}};
        const Emitted emitted{by_tally, measures, {{}, 0}, repeated};
        ASSERT_TRUE(recording.add(emitted) && total.add(emitted));
      }
      recording.end_portion(0);
    }
    for (std::size_t portion = 0; portion < portions; ++portion) recording.add_portion(portion);

    auto whole = cells_of(total.unabridged(), form);
    ASSERT_TRUE(cells_of(recording.cut({}, {SIZE_MAX}), form) == whole) << round;
    const Slice abridged = recording.cut({}, {});
    for (const auto& [key, cells] : cells_of(abridged, form))
      ASSERT_TRUE(whole.extract(key).mapped() == cells) << round;
    for (const auto& [key, cells] : whole) ASSERT_LE(cells[0].low, abridged.floor(1)) << round;
  }
}

TEST(Recording, RefusesValuesWhoseSumsMightNotFit) {
  const Form form(kTallies, {0, 8});
  const abi::Budget budget = Limits().default_budget;
  const std::array<std::int64_t, 1> key{7};
  const std::array<std::int64_t, 1> value{INT64_MAX / 5};
  const std::array<std::uint16_t, 1> entry{};
  const std::array<std::span<const std::int64_t>, 2> by_tally{{{}, key}};
  const std::array<EmittedValues, 3> measures{{{}, {value, entry}, {}}};
  Recording recording(form, budget);
  for (const bool fits : {true, true, false}) EXPECT_EQ(recording.add({by_tally, measures, {{}, 0}}).has_value(), fits);
}

}  // namespace
}  // namespace th::slices
