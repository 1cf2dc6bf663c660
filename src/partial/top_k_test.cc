#include <gtest/gtest.h>

#include "base/check.h"
#include "partial/test_tallies.h"

namespace th::testing {
namespace {

TEST(TopK, N1_WinnerThatRanksJustBelowTheTopEverywhereComesFirst) {
  for (const std::uint32_t k : {1U, 20U, 1000U}) {
    std::vector<Sums> hosts(300);
    std::int64_t next_key = 1;
    for (Sums& host : hosts) {
      for (std::uint32_t i = 0; i < k; ++i) host.emplace_back(next_key++, 1000 + i);
      host.emplace_back(0, 999);
    }
    const Sums top = sums_in(settle_top(hosts, k).value().partial);
    EXPECT_EQ(top, top_by_sorting(hosts, k));
    EXPECT_EQ(top.front(), Sums::value_type(0, 999 * 300));
  }
}

TEST(TopK, WinnerThatNoHostTellsAtFirstIsFound) {
  std::vector<Sums> hosts(50);
  std::int64_t next_key = 1;
  for (Sums& host : hosts) {
    for (int i = 0; i < 500; ++i) host.emplace_back(next_key++, 1000 + i);
    host.emplace_back(0, 40);
  }
  EXPECT_EQ(sums_in(settle_top(hosts, 1).value().partial), (Sums{{0, 2000}}));
}

TEST(TopK, N2_RefundOnAnotherHostUnseatsTheLocalLeader) {
  std::vector<Sums> hosts{{{'X', 100}, {'Y', 10}}, {{'X', -100}, {'Y', 10}}};
  EXPECT_EQ(sums_in(settle_top(hosts, 1).value().partial), (Sums{{'Y', 20}}));

  // The same with the refund hidden behind more keys than a host tells.
  for (std::int64_t filler = 1000; filler < 20'000; ++filler) hosts[filler % 2].emplace_back(filler, filler % 3);
  const Settled settled = settle_top(hosts, 1).value();
  EXPECT_EQ(sums_in(settled.partial), (Sums{{'Y', 20}}));
  EXPECT_GE(settled.rounds, 1);
}

TEST(TopK, TiesGoToTheSmallerKeyEvenWhenAllTie) {
  std::vector<Sums> hosts(4);
  for (std::int64_t key = 200'000; key > -200'000; --key) hosts[key & 3].emplace_back(key, 7);
  EXPECT_EQ(sums_in(settle_top(hosts, 2).value().partial), (Sums{{-199'999, 7}, {-199'998, 7}}));
}

TEST(TopK, AbsentKeysDoNotOutrankNegativeOnes) {
  std::vector<Sums> hosts(3);
  for (std::int64_t key = 1; key < 9000; ++key) hosts[key % 3].emplace_back(key, -key);
  hosts[0].emplace_back(1, -100);
  EXPECT_EQ(sums_in(settle_top(hosts, 2).value().partial), (Sums{{2, -2}, {3, -3}}));
}

TEST(TopK, RoundsStayWithinTheCapOnKeysHoweverTheHostsShareThem) {
  abi::Budget budget = Limits{}.default_budget;
  budget.keys = 8000;
  for (const std::int64_t sign : {1, -1}) {
    for (const std::size_t count : {2U, 3U, 4U, 9U}) {
      std::vector<Sums> hosts(count);
      for (std::int64_t key = 0; key < 9000; ++key) hosts[key % count].emplace_back(key, sign * (1000 + key % 7));
      const Result<Settled> settled = settle_top(hosts, 5, budget);
      ASSERT_TRUE(settled) << count << " hosts: " << settled.error().detail;
      EXPECT_EQ(sums_in(settled->partial), top_by_sorting(hosts, 5));
    }
  }
}

TEST(TopK, EqualsSortingOnRandomTallies) {
  for (std::uint64_t seed = 0; seed < 3000; ++seed) {
    std::mt19937_64 random(seed);
    const std::vector<Sums> hosts = random_hosts(random);
    const auto k = static_cast<std::uint32_t>(1 + random() % 12);
    const auto settled = settle_top(hosts, k, tight_budget(hosts.size() * (600U << random() % 6)));
    ASSERT_TRUE(settled) << "seed " << seed << ": " << settled.error().detail;
    ASSERT_EQ(sums_in(settled->partial), top_by_sorting(hosts, k)) << "seed " << seed;
  }
  for (const char* path : {"top_k.look_up", "top_k.ask_for_all", "top_k.lower_threshold", "top_k.shuffle"}) {
    EXPECT_GT(probe_counts()[path], 10) << path;
  }
}

TEST(TopK, TwoRankedTalliesAndAWholeOneSettleTogether) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    std::array parts{random_hosts(random), random_hosts(random), std::vector<Sums>(20, {{1, 1}})};
    std::vector<Bytes> outputs(20);
    for (std::size_t host = 0; host < outputs.size(); ++host) {
      TallyWriter out(parts.size(), {&outputs[host]});
      for (std::vector<Sums>& part : parts) part.resize(outputs.size());
      write_sums(out, {.name = "a", .ranking = abi::Ranking::spanning, .keep = 3}, parts[0][host]);
      write_sums(out, {.name = "whole"}, parts[2][host]);
      write_sums(out, {.name = "b", .ranking = abi::Ranking::spanning, .keep = 5}, parts[1][host]);
    }
    const Bytes partial = settle_outputs(outputs, tight_budget(60'000)).value().partial;
    ASSERT_EQ(sums_in(partial, 0), top_by_sorting(parts[0], 3)) << "seed " << seed;
    ASSERT_EQ(sums_in(partial, 1), (Sums{{1, 20}})) << "seed " << seed;
    ASSERT_EQ(sums_in(partial, 2), top_by_sorting(parts[1], 5)) << "seed " << seed;
  }
}

class MillionMerchants : public ::testing::TestWithParam<std::tuple<std::size_t, double>> {};

TEST_P(MillionMerchants, AreExactUnderTheDefaultCaps) {
  const auto [host_count, skew] = GetParam();
  const auto hosts = Ledger{.hosts = host_count, .merchants = 1'000'000, .skew = skew, .refunds = 0.4}.tally(1);
  for (const std::uint32_t k : {20U, 1000U}) {
    const auto settled = settle_top(hosts, k);
    ASSERT_TRUE(settled) << settled.error().detail;
    EXPECT_EQ(sums_in(settled->partial), top_by_sorting(hosts, k));
  }
}

INSTANTIATE_TEST_SUITE_P(ZipfAndFlat, MillionMerchants,
                         ::testing::Combine(::testing::Values(12, 300), ::testing::Values(0.0, 1.0)));

TEST(TopK, SkewedSpendTakesOneRoundAndATwentiethOfTheBytes) {
  for (const std::size_t host_count : {12, 300}) {
    const auto hosts = Ledger{.hosts = host_count}.tally(2);
    std::uint64_t whole_bytes = 0;
    for (const Sums& host : hosts) whole_bytes += output_of(host).size();
    const Settled settled = settle_top(hosts, 20).value();
    EXPECT_EQ(sums_in(settled.partial), top_by_sorting(hosts, 20));
    EXPECT_FALSE(settled.shuffled);
    EXPECT_LE(settled.rounds, 1);
    EXPECT_LT(settled.coordinator_bytes, whole_bytes / 20);
  }
}

}  // namespace
}  // namespace th::testing
