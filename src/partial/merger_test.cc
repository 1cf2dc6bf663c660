#include "partial/merger.h"

#include <gtest/gtest.h>

#include "base/check.h"
#include "base/codec.h"
#include "partial/merged.h"
#include "partial/protocol.h"
#include "partial/test_tree.h"

namespace th::testing {
namespace {

const abi::Budget kBudget = Limits{}.default_budget;

// Puts random sets of the nodes behind relays, which may be behind relays in turn. Gives those that are left on top.
Result<std::vector<std::size_t>> grow(Tree& tree, std::span<const Bytes> outputs, std::mt19937_64& random) {
  const bool all_heed = random() % 8 != 0;
  std::vector<std::size_t> top;
  for (const Bytes& output : outputs) top.push_back(TH_TRY(tree.add_host(output, all_heed || random() % 2 == 0)));
  for (std::uint64_t relays = random() % 6; relays > 0; --relays) {
    if (random() % 3 == 0) std::ranges::shuffle(top, random);
    const auto end = top.begin() + static_cast<std::ptrdiff_t>(random() % (std::min<std::size_t>(top.size(), 8) + 1));
    const std::size_t relay = TH_TRY(tree.add_relay({top.begin(), end}));
    top.erase(top.begin(), end);
    top.push_back(relay);
  }
  return top;
}

// A spanning tally with more columns than its score, a whole one, a local top, and a spanning one with byte keys.
Bytes output_with_every_kind(const Sums& first, const Sums& second, std::int64_t host, std::uint32_t k) {
  Bytes bytes;
  TallyWriter out(4, {&bytes});
  out.tally({"a", abi::KeyKind::integer, abi::Ranking::spanning, k}, 3, first.size(),
            [&](std::size_t i) { return first[i].first; }, {});
  out.column(abi::Merge::sum, first.size(), [&](std::size_t i) { return first[i].second; });
  out.column(abi::Merge::min, first.size(), [&](std::size_t i) { return first[i].second; });
  out.sparse_column(abi::Merge::sum, first.size(),
                    [&](std::size_t /*row*/, auto emit) { emit(host % 2, abi::Wide{1}); });
  write_sums(out, {.name = "whole"}, {{host % 3, host}});
  write_sums(out, {.name = "local", .ranking = abi::Ranking::local, .keep = 2},
             {{host, host % 5}, {-1 - host, 3}, {100 + host, host % 7}});
  std::vector<std::string> names;
  for (const auto& [key, value] : second) names.push_back(std::to_string(key));
  write_byte_keys(out, {"b", abi::KeyKind::bytes, abi::Ranking::spanning, 3}, 1, names.size(),
                  [&](std::size_t i) { return std::string_view(names[i]); });
  out.column(abi::Merge::sum, second.size(), [&](std::size_t i) { return second[i].second; });
  return bytes;
}

// What one host that had all the rows would answer.
Bytes merged_on_one_host(std::span<const Bytes> outputs) {
  MergedTallies all;
  for (const Bytes& output : outputs) EXPECT_TRUE(all.add(read_tallies(output).value(), kBudget));
  return all.write_final();
}

// Keys that may or may not exist, with repeats, and any share.
Bytes lying_forecast(std::mt19937_64& random) {
  Sums keys(random() % 30);
  for (auto& key : keys) key.first = static_cast<std::int64_t>(random() % 100 * 31 % 3001) - 99;
  Bytes list;
  TallyWriter(1, {&list}).tally({}, 0, keys.size(), [&](std::size_t i) { return keys[i].first; }, {});
  const auto any = [&] { return static_cast<std::uint32_t>(random() >> (32 + random() % 32)); };
  Bytes forecast = encode(disclosure::Forecast{{{0, list, any(), {any(), any()}, any(), any()}, {3, list, 0, {}, 3}}});
  if (random() % 8 == 0) forecast[random() % forecast.size()] ^= 1;
  return forecast;
}

TEST(Merger, EqualsSortingThroughRandomTreesUnderAnyForecast) {
  Bytes stale;
  for (std::uint64_t seed = 0; seed < 3000; ++seed) {
    std::mt19937_64 random(seed);
    const std::vector<Sums> hosts = random_hosts(random);
    const auto k = static_cast<std::uint32_t>(1 + random() % 12);
    const std::vector<Bytes> outputs = outputs_of(hosts, k);
    const Sums expected = top_by_sorting(hosts, k);
    Bytes forecast = std::array{Bytes(), stale, lying_forecast(random)}[random() % 3];
    // The second call has the first one's forecast, which is true.
    for (int call = 0; call < 2; ++call) {
      Tree tree(tight_budget(hosts.size() * (1200U << random() % 6)), hosts.size(), forecast);
      const auto finished = tree.settle(grow(tree, outputs, random).value());
      ASSERT_TRUE(finished) << "seed " << seed << ": " << finished.error().detail;
      ASSERT_EQ(sums_in(finished->partial), expected) << "seed " << seed;
      forecast = finished->forecast;
    }
    if (!forecast.empty()) stale = forecast;
  }
  for (const char* path :
       {"top_k.look_up", "top_k.ask_for_all", "top_k.lower_threshold", "top_k.shuffle", "top_k.hint"}) {
    EXPECT_GT(probe_counts()[path], 10) << path;
  }
}

TEST(Merger, EveryKindOfTallyGivesTheBytesOfOneHostEvenWhenTheCoordinatorStartsOver) {
  Bytes stale;
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<Sums> first = random_hosts(random);
    std::vector<Sums> second = random_hosts(random);
    std::vector<Bytes> outputs(std::max(first.size(), second.size()));
    first.resize(outputs.size());
    second.resize(outputs.size());
    const auto k = static_cast<std::uint32_t>(1 + random() % 6);
    for (std::uint32_t host = 0; host < outputs.size(); ++host) {
      if (random() % 10 != 0) outputs[host] = output_with_every_kind(first[host], second[host], host, k);
    }
    const Bytes expected = merged_on_one_host(outputs);
    Tree tree(tight_budget(outputs.size() * (4000U << random() % 4)), outputs.size(),
              random() % 2 == 0 ? stale : lying_forecast(random));
    std::vector<std::size_t> top = grow(tree, outputs, random).value();
    // A coordinator that had only some of the replies asked other questions.
    ASSERT_TRUE(tree.settle(std::span(top).subspan(random() % top.size()))) << "seed " << seed;
    for (int again = 0; again < 2; ++again) {
      const auto finished = tree.settle(top);
      ASSERT_TRUE(finished) << "seed " << seed << ": " << finished.error().detail;
      ASSERT_EQ(finished->partial, expected) << "seed " << seed;
      stale = finished->forecast;
    }
  }
}

TEST(Merger, LocalTopsOfAbridgedHostsEqualSorting) {
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<Sums> hosts = random_hosts(random);
    const auto k = static_cast<std::uint32_t>(1 + random() % 12);
    std::vector<Bytes> outputs;
    for (Sums& host : hosts) {
      for (auto& [key, value] : host) key = key * 32 + std::ssize(outputs);
      outputs.push_back(output_of(host, abi::Ranking::local, k));
    }
    Tree tree(kBudget, hosts.size());
    const auto finished = tree.settle(grow(tree, outputs, random).value());
    ASSERT_TRUE(finished) << "seed " << seed << ": " << finished.error().detail;
    ASSERT_EQ(sums_in(finished->partial), top_by_sorting(hosts, k)) << "seed " << seed;
    ASSERT_LE(tree.costs.rounds, 1) << "seed " << seed;
  }
}

TEST(Merger, FlatDataIsShuffledThroughRelays) {
  const auto hosts = Ledger{.hosts = 60, .rows = 600'000, .merchants = 1'000'000, .skew = 0, .refunds = 0.4}.tally(1);
  Tree tree(tight_budget(400'000), hosts.size());
  EXPECT_EQ(sums_in(tree.settle_cells(outputs_of(hosts, 200), 18).value().partial), top_by_sorting(hosts, 200));
  EXPECT_TRUE(tree.costs.shuffled);
}

TEST(Merger, SkewedSpendSendsTheCoordinatorAFewKilobytesARelay) {
  const auto hosts = Ledger{.hosts = 300}.tally(2);
  Tree tree(kBudget, hosts.size());
  EXPECT_EQ(sums_in(tree.settle_cells(outputs_of(hosts, 20), 20).value().partial), top_by_sorting(hosts, 20));
  EXPECT_LE(tree.costs.rounds, 1);
  EXPECT_LT(tree.costs.coordinator_bytes, 15 * 4_KiB);
}

TEST(Merger, WithTheLastCallsForecastSkewedSpendTakesNoExtraRound) {
  for (const std::size_t cell : {0, 20}) {
    Bytes forecast;
    // The windows differ in length.
    for (const std::size_t rows : {2'000'000, 1'000'000, 3'000'000}) {
      const auto hosts = Ledger{.hosts = 300, .rows = rows}.tally(rows);
      Tree tree(kBudget, hosts.size(), forecast);
      Combiner::Finished finished = tree.settle_cells(outputs_of(hosts, 20), cell).value();
      EXPECT_EQ(sums_in(finished.partial), top_by_sorting(hosts, 20));
      if (!forecast.empty()) {
        EXPECT_EQ(tree.costs.rounds, 0);
        EXPECT_LT(tree.costs.relay_bytes + tree.costs.coordinator_bytes, 300_KiB);
      }
      forecast = std::move(finished.forecast);
    }
  }
}

TEST(Merger, HoldsNothingBackWithoutASpanningTally) {
  Partial partial;
  ASSERT_TRUE(partial.add(output_of({{1, 2}, {3, 4}}, abi::Ranking::local, 1), kBudget));
  const Bytes reply = std::move(partial).disclose(1, kBudget).value().reply;
  Merger merger(kBudget);
  EXPECT_EQ(merger.start(std::array<std::string_view, 1>{reply}, 1, {}).value(), reply);
  EXPECT_FALSE(merger.holds_back());
  EXPECT_EQ(merger.split(encode(disclosure::Question(std::vector<disclosure::Ask>(1)))).error().reason, "bad_question");
}

TEST(Merger, ValuesNearTheLargestStayExact) {
  std::vector<Bytes> outputs(6);
  for (std::int64_t host = 0; host < std::ssize(outputs); ++host) {
    constexpr std::size_t kKeys = 2000;
    TallyWriter out(1, {&outputs[host]});
    out.tally({.ranking = abi::Ranking::spanning, .keep = 2}, 1, kKeys,
              [&](std::size_t i) { return static_cast<std::int64_t>(i) * 6 + host; }, {});
    out.column(abi::Merge::sum, kKeys, [](std::size_t i) { return abi::Wide::of(kLargestValue - i); });
  }
  EXPECT_EQ(Tree(kBudget, 6).settle_cells(outputs, 3).value().partial, merged_on_one_host(outputs));
}

}  // namespace
}  // namespace th::testing
