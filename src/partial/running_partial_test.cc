#include "partial/running_partial.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "base/limits.h"
#include "partial/test_tallies.h"

namespace th {
namespace {

using Entries = std::map<std::int64_t, std::pair<std::int64_t, std::int64_t>>;  // A sum and a count.

std::array<std::shared_ptr<const Tallies>, 1> counted(const Entries& entries) {
  const std::vector all(entries.begin(), entries.end());
  Bytes bytes;
  TallyWriter out(1, {&bytes});
  out.tally({"top"}, 2, all.size(), [&](std::size_t row) { return all[row].first; }, {});
  out.column(abi::Merge::sum, all.size(), [&](std::size_t row) { return all[row].second.first; });
  out.column(abi::Merge::sum, all.size(), [&](std::size_t row) { return all[row].second.second; });
  return {Tallies::read(std::move(bytes)).value()};
}

// The leaders leave one after another, so that all whom the base remembers come to be hidden.
TEST(RunningPartial, RanksItsKeysAsTheyChange) {
  constexpr std::uint32_t kKeep = 3;
  const abi::Budget budget = Limits().default_budget;
  const std::array layouts{abi::TallyLayout{.name = "top", .columns = {{}}}};
  const std::array headers{abi::TallyHeader{"top", abi::KeyKind::integer, abi::Ranking::spanning, kKeep}};
  std::mt19937_64 random(1);
  const auto score = [&] { return static_cast<std::int64_t>(random() % 90) - 30; };
  Entries all;
  for (std::int64_t key = 0; key < 400; ++key) all[key] = {score(), 1};
  RunningPartial partial = RunningPartial::of(layouts, counted(all), 1, budget).value();
  for (int round = 0; round < 300; ++round) {
    std::vector<std::pair<std::int64_t, std::int64_t>> expected;
    for (const auto& [key, cells] : all) expected.emplace_back(key, cells.first);
    std::ranges::stable_sort(expected, std::greater(), [](const auto& each) { return each.second; });
    expected.resize(kKeep);
    const Entries leaving{*all.find(expected[random() % kKeep].first)};
    std::ranges::sort(expected);
    const Disclosure told = partial.ranked(headers, true, budget).value().disclose(kUndisclosed, budget).value();
    testing::Sums found = testing::sums_in(told.kept->listed()->bytes());
    std::ranges::sort(found);
    ASSERT_EQ(found, expected) << round;

    all.erase(leaving.begin()->first);
    const Entries entering{{static_cast<std::int64_t>(random() % 500), {score() / 2, 1}}};
    auto& [sum, count] = all[entering.begin()->first];
    sum += entering.begin()->second.first;
    ++count;
    partial = partial.moved(counted(entering), counted(leaving), budget).value();
  }
}

}  // namespace
}  // namespace th
