#include "shard/run/adder.h"

#include <gtest/gtest.h>

#include <map>

#include "base/limits.h"
#include "fake/random.h"

namespace th {
namespace {

using enum abi::Merge;
using Key = std::variant<std::int64_t, std::string>;
// By key, and then by measure and index. A dense measure has the index 0. Cells without a value are left out.
using Cells = std::map<Key, std::map<std::pair<std::size_t, std::int64_t>, Int128>>;

// What a function emits to one tally.
struct Batch {
  struct Values {
    std::vector<std::int64_t> values;
    std::vector<std::uint16_t> entries;
    std::vector<std::int32_t> indexes;
  };
  std::vector<std::int64_t> keys;
  std::vector<Values> measures;
  std::vector<std::string> texts;
  KeyPairs pairs;  // If there are any, `keys` has the same.
};

Result<> give(Adder& adder, const Batch& batch, std::size_t tallies = 1) {
  std::string text;
  std::vector<std::uint32_t> bounds{0};
  for (const std::string& each : batch.texts) bounds.push_back(static_cast<std::uint32_t>(text.append(each).size()));
  const std::array dictionaries{EmittedTexts::Dictionary{0, bounds.data(), text.data()}};
  std::vector<EmittedValues> measures;
  for (std::size_t tally = 0; tally < tallies; ++tally) {
    for (const Batch::Values& each : batch.measures) measures.push_back({each.values, each.entries, each.indexes});
  }
  const std::vector<std::span<const std::int64_t>> keys(tallies, batch.keys);
  return adder.add({keys,
                    measures,
                    {dictionaries, static_cast<std::uint32_t>(batch.texts.size())},
                    {},
                    std::vector(tallies, batch.pairs)});
}

void merge_into(Cells::mapped_type& cells, std::pair<std::size_t, std::int64_t> cell, abi::Merge merge, Int128 value) {
  const auto [found, added] = cells.try_emplace(cell, value);
  if (!added) found->second = combine(merge, found->second, value);
  if (merge == sum && found->second == 0) cells.erase(found);
}

Cells cells_of(const Bytes& partial, std::size_t position = 0) {
  const abi::TallyView tally = read_tallies(partial).value()[position];
  Cells all;
  for (std::size_t row = 0; row < tally.size(); ++row) {
    auto& cells = all[tally.header.key_kind == abi::KeyKind::bytes ? Key(std::string(tally.bytes_key(row)))
                                                                   : Key(tally.keys.narrow(row))];
    for (std::size_t measure = 0; measure < tally.columns.size(); ++measure) {
      const auto& [header, ends, indexes, values] = tally.columns[measure];
      for (auto [at, end] = header.sparse ? ends.extent(row) : std::pair(row, row + 1); at < end; ++at) {
        if (header.merge != sum && values.wide(at) == (header.merge == min ? abi::kNoMinimum : abi::kNoMaximum))
          continue;
        merge_into(cells, {measure, header.sparse ? indexes.narrow(at) : 0}, header.merge, values.wide(at).value());
      }
    }
  }
  return all;
}

void add_naively(const abi::TallyLayout& layout, const Batch& batch, Cells& all) {
  const auto key_of = [&](std::int64_t key) {
    return layout.key_kind == abi::KeyKind::bytes ? Key(batch.texts[key]) : Key(key);
  };
  for (const std::int64_t key : batch.keys) all[key_of(key)];
  for (std::size_t measure = 0; measure < batch.measures.size(); ++measure) {
    const auto& [values, entries, indexes] = batch.measures[measure];
    for (std::size_t i = 0; i < values.size(); ++i) {
      merge_into(all[key_of(layout.scalar ? 0 : batch.keys[entries[i]])], {measure, indexes.empty() ? 0 : indexes[i]},
                 layout.columns[measure].merge, values[i]);
    }
  }
}

Batch::Values draw_values(fake::Random& random, bool scalar, bool sparse, std::size_t entries) {
  Batch::Values drawn;
  const bool one_each = random.chance(0.6);
  const double extreme = random.one_of({0.0, 0.0, 0.01, 1.0});
  const std::size_t count = one_each || entries == 0 || random.chance(0.3) ? entries : random.below(entries + 100);
  for (std::size_t i = 0; i < count; ++i) {
    drawn.values.push_back(random.chance(extreme) ? random.one_of({INT64_MIN, INT64_MAX, INT64_MAX / 2})
                                                  : static_cast<std::int64_t>(random.below(9)) - 4);
    if (!scalar) drawn.entries.push_back(static_cast<std::uint16_t>(one_each ? i : random.below(entries)));
    if (sparse) drawn.indexes.push_back(random.one_of({INT32_MIN, -1, 0, 1, 70, INT32_MAX}));
  }
  return drawn;
}

Batch draw_batch(fake::Random& random, const abi::TallyLayout& layout) {
  Batch batch;
  const auto entries = random.one_of<std::size_t>({0, 1, 7, 300, Emitted::kMostRows});
  const auto spread = random.one_of<std::uint64_t>({1, 5, 64, 65, 3000});
  const bool texts = layout.key_kind == abi::KeyKind::bytes;
  for (std::uint64_t code = 0; texts && code < spread; ++code)
    batch.texts.push_back(std::string(random.below(20), '\0') + std::string(random.below(3), 'a' + random.below(26)));
  // Keys may wrap around from the highest to the lowest.
  const std::uint64_t base = texts ? 0 : random.one_of<std::uint64_t>({0, 0, UINT64_MAX - 2, INT64_MAX - 30});
  for (std::size_t entry = 0; !layout.scalar && entry < entries; ++entry)
    batch.keys.push_back(static_cast<std::int64_t>(base + random.below(spread)));
  for (const abi::ColumnHeader& column : layout.columns)
    batch.measures.push_back(draw_values(random, layout.scalar, column.sparse, entries));
  return batch;
}

const abi::Budget kBudget = Limits().default_budget;

abi::Stage stage_with(std::vector<abi::TallyLayout> tallies, abi::Shape shape = abi::Shape::row) {
  return {.shape = shape, .tallies = std::move(tallies)};
}

TEST(Adder, GivesWhatAMapGivesForEveryLayout) {
  for (std::uint64_t seed = 0; seed < 600; ++seed) {
    fake::Random random(seed);
    abi::TallyLayout layout{.scalar = seed % 5 == 0};
    if (seed % 5 > 2) layout.key_kind = abi::KeyKind::bytes;
    for (std::uint64_t count = 1 + random.below(3); count > 0; --count)
      layout.columns.push_back({random.one_of({sum, sum, min, max}), random.chance(0.25)});
    if (!layout.scalar && seed % 3 == 0)
      std::tie(layout.ranking, layout.columns) =
          std::pair(abi::Ranking::spanning, std::vector<abi::ColumnHeader>{{sum}});
    const abi::Stage stage = stage_with({layout});
    const std::array ranks{abi::Rank{3}};
    Adder adder(stage, ranks, kBudget);
    Cells expected;
    if (layout.scalar) expected[0];
    for (int batches = 0; batches < 4; ++batches) {
      const Batch batch = draw_batch(random, layout);
      ASSERT_TRUE(give(adder, batch));
      add_naively(layout, batch, expected);
      adder.end_partition();
    }
    ASSERT_TRUE(cells_of(adder.finish()) == expected) << "seed " << seed;
  }
}

TEST(Adder, APairIsTheKeyThatItSpellsHoweverItComes) {
  const abi::TallyLayout layout{.key_kind = abi::KeyKind::bytes, .columns = {{sum}}};
  const abi::Stage stage = stage_with({layout});
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    fake::Random random(seed);
    const std::array spreads{random.one_of({1U, 3U, 70U, 2000U}), random.one_of({1U, 3U, 70U, 2000U})};
    const double odd = random.one_of({0.0, 0.2});
    Adder adder(stage, {}, kBudget);
    Cells expected;
    for (int batches = 0; batches < 6; ++batches) {
      const auto entries = random.one_of<std::size_t>({1, 7, 300, 1500});
      const std::uint64_t texts = random.chance(odd) ? random.below(4) : seed;
      Batch batch;
      for (std::size_t code = 0; code < std::ranges::max(spreads); ++code)
        batch.texts.push_back(std::string(code % 40, '\0') + std::string(code / 80, 'a'));
      std::array<std::vector<std::int64_t>, 2> parts;
      for (std::size_t side = 0; side < parts.size(); ++side) {
        while (parts[side].size() < entries)
          parts[side].push_back(static_cast<std::int64_t>(random.below(spreads[side])));
        batch.pairs.sides[side] = {parts[side], (texts >> side & 1) != 0};
      }
      for (std::size_t entry = 0; entry < entries; ++entry) {
        batch.keys.push_back(std::ssize(batch.texts));
        append_key(batch.texts.emplace_back(), batch.pairs, entry,
                   [&](std::int64_t code) { return batch.texts[code]; });
      }
      if (random.chance(odd)) batch.pairs = {};
      batch.measures.push_back(draw_values(random, false, false, entries));
      ASSERT_TRUE(give(adder, batch));
      add_naively(layout, batch, expected);
    }
    const Bytes partial = adder.finish();
    ASSERT_TRUE(cells_of(partial) == expected) << "seed " << seed;
    ASSERT_EQ(read_tallies(partial).value()[0].size(), expected.size());
  }
}

// Batches end in the middle of keys, so a key may lead at one moment and lose in the end, or the other way round.
TEST(Adder, ALocalTopDropsOnlyKeysThatCannotWin) {
  for (std::uint64_t seed = 0; seed < 24; ++seed) {
    fake::Random random(seed);
    const abi::TallyLayout layout{.ranking = abi::Ranking::local,
                                  .columns = {{std::array{sum, min, max}[seed % 3]}, {sum, /*sparse=*/true}}};
    const abi::Stage stage = stage_with({layout}, seed % 2 == 0 ? abi::Shape::key : abi::Shape::row);
    const std::array ranks{abi::Rank{random.one_of({1U, 5U})}};
    Adder adder(stage, ranks, kBudget);
    Cells all;
    for (std::int64_t key = 0; key < 4000; ++key) {
      const auto swing = random.one_of<std::int64_t>({-1'000'000, 1'000'000});
      for (const std::int64_t value : {swing, static_cast<std::int64_t>(random.below(1500)) - swing}) {
        Batch batch{{key * 7919 % 4001}, {{{value}, {0}}, {{key}, {0}, {static_cast<std::int32_t>(value % 3)}}}};
        if (key % 3 == 0) batch.measures[0] = {};
        ASSERT_TRUE(give(adder, batch));
        add_naively(layout, batch, all);
      }
      if (key % 700 == 0) adder.end_partition();
    }
    std::vector<std::pair<Int128, Key>> ranking;
    for (const auto& [key, cells] : all)
      ranking.emplace_back(cells.contains({0, 0}) ? -cells.at({0, 0}) : seed % 3 == 0 ? 0 : kAboveAll, key);
    std::ranges::sort(ranking);
    for (const auto& [score, loser] : std::span(ranking).subspan(ranks[0].keep)) all.erase(loser);
    ASSERT_TRUE(cells_of(adder.finish()) == all) << "seed " << seed;
  }
}

TEST(Adder, N3TakesExactlyTheCapOfKeysOrBytesAndRefusesOneMore) {
  const abi::Stage stage = stage_with({{.columns = {{sum}}}});
  for (const auto& [cap, amount, reason] :
       {std::tuple(&abi::Budget::keys, 3, "keys"), std::tuple(&abi::Budget::partial_bytes, 3 * 24, "partial_bytes")}) {
    abi::Budget budget = kBudget;
    budget.*cap = amount;
    Adder adder(stage, {}, budget);
    ASSERT_TRUE(give(adder, {{1, 2, 3, 2}, {{}}}));
    EXPECT_TRUE(Footprint::of(read_tallies(adder.finish()).value()).check(budget));
    EXPECT_EQ(give(adder, {{4}, {{}}}).error().reason, reason);
  }
}

TEST(Adder, SparseEntriesAndTheLosersOfALocalTopCountAgainstMemory) {
  abi::Budget budget = kBudget;
  budget.memory_bytes = 2_MiB;
  const std::array ranks{abi::Rank{1}};
  for (const bool sparse : {false, true}) {
    const abi::Stage stage = stage_with({{.ranking = abi::Ranking::local, .columns = {{sum}, {sum, /*sparse=*/true}}}});
    Adder adder(stage, ranks, budget);
    Result<> outcome;
    for (std::int32_t i = 0; outcome && i < 100'000; ++i)
      outcome = sparse ? give(adder, {{0}, {{}, {{1}, {0}, {i}}}}) : give(adder, {{i}, {{}, {}}});
    ASSERT_FALSE(outcome);
    EXPECT_EQ(outcome.error().reason, "memory");
  }
}

TEST(Adder, N4ASumBeyond64BitsIsExact) {
  const abi::Stage stage = stage_with({{.scalar = true, .columns = {{sum}}}});
  Adder adder(stage, {}, kBudget);
  ASSERT_TRUE(give(adder, {{}, {{{INT64_MAX, INT64_MAX, 2}}}}));
  EXPECT_TRUE(cells_of(adder.finish()).at(0).at({0, 0}) == Int128{1} << 64);
}

TEST(Adder, N6TheLowestIntegerIsAMaximumAndNoValueIsNone) {
  const abi::Stage stage = stage_with({{.columns = {{max}}}});
  Adder adder(stage, {}, kBudget);
  ASSERT_TRUE(give(adder, {{1, 2}, {{{INT64_MIN}, {1}}}}));
  EXPECT_TRUE(cells_of(adder.finish()) == (Cells{{1, {}}, {2, {{{0, 0}, INT64_MIN}}}}));
}

TEST(Adder, N7OneKeyInTwoTalliesStaysApartAndTwoCodesOfOneTextDoNot) {
  const abi::TallyLayout layout{.key_kind = abi::KeyKind::bytes, .columns = {{sum}}};
  const abi::Stage stage = stage_with({layout, layout});
  Adder adder(stage, {}, kBudget);
  ASSERT_TRUE(give(adder, {{0, 1, 3}, {{{1, 2, 4}, {0, 1, 2}}}, {"ab", "a", "unused", "ab"}}, 2));
  const Bytes partial = adder.finish();
  for (const std::size_t tally : {0, 1})
    EXPECT_TRUE(cells_of(partial, tally) == (Cells{{"a", {{{0, 0}, 2}}}, {"ab", {{{0, 0}, 5}}}}));
}

}  // namespace
}  // namespace th
