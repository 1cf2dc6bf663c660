// Whether a call fits its caps does not depend on how many hosts have its rows.

#include <gtest/gtest.h>

#include "partial/test_tree.h"

namespace th::testing {
namespace {

struct Shape {
  std::size_t hosts;
  std::size_t cell;
};

class AnyHosts : public ::testing::TestWithParam<Shape> {
 protected:
  static Result<Bytes> call(std::span<const Bytes> outputs, const abi::Budget& budget) {
    return TH_TRY(Tree(budget, outputs.size()).settle_cells(outputs, GetParam().cell)).partial;
  }

  // Each key is on one host.
  static std::vector<Sums> deal(std::int64_t keys, std::int64_t values) {
    std::vector<Sums> hosts(GetParam().hosts);
    for (std::int64_t key = 0; key < keys; ++key) hosts[key % hosts.size()].emplace_back(key, key * 7919 % values);
    return hosts;
  }
};

TEST_P(AnyHosts, ALongLocalTopFitsIfItsWinnersDo) {
  const std::vector<Sums> hosts = deal(30'000, 1000);
  std::vector<Bytes> outputs;
  for (const Sums& host : hosts) outputs.push_back(output_of(host, abi::Ranking::local, 2000));
  const Result<Bytes> partial = call(outputs, tight_budget(9000));
  ASSERT_TRUE(partial) << partial.error().detail;
  EXPECT_EQ(sums_in(*partial), top_by_sorting(hosts, 2000));
  EXPECT_TRUE(call(outputs, tight_budget(partial->size())));
  EXPECT_FALSE(call(outputs, tight_budget(partial->size() - 1)));
}

TEST_P(AnyHosts, ALongLocalTopStillRefusesAKeyOfTwoHosts) {
  const std::vector outputs(GetParam().hosts, output_of(deal(30'000, 1000)[0], abi::Ranking::local, 2000));
  const Result<Bytes> partial = call(outputs, tight_budget(9000));
  ASSERT_FALSE(partial);
  EXPECT_EQ(partial.error().reason, "function_trapped");
}

TEST_P(AnyHosts, ADeepPageThatNoOneSliceCanHoldFitsBesideAPlainTally) {
  const std::vector<Sums> hosts = deal(30'000, 3);
  std::vector<Sums> plain(hosts.size(), {{0, 1}});
  for (std::int64_t key = 1; key < 1000; ++key) plain[0].emplace_back(key, 1);  // Only this host holds it back.
  std::vector<Bytes> outputs(hosts.size());
  for (std::size_t host = 0; host < hosts.size(); ++host) {
    TallyWriter out(2, {&outputs[host]});
    write_sums(out, {.name = "top", .ranking = abi::Ranking::spanning, .keep = 2000}, hosts[host]);
    write_sums(out, {.name = "plain"}, plain[host]);
  }
  abi::Budget budget = tight_budget(10'000);
  budget.keys = 20'000;
  const Result<Bytes> partial = call(outputs, budget);
  ASSERT_TRUE(partial) << partial.error().detail;
  EXPECT_EQ(sums_in(*partial), top_by_sorting(hosts, 2000));
  EXPECT_EQ(sums_in(*partial, 1), top_by_sorting(plain, 1000));
}

// The keys below `busy` have a large sketch, and all others a small one.
Bytes top_with_sketches(const Sums& sums, std::int64_t busy) {
  Bytes bytes;
  TallyWriter out(1, {&bytes});
  out.tally({.name = "top", .ranking = abi::Ranking::spanning, .keep = 10}, 2, sums.size(),
            [&](std::size_t i) { return sums[i].first; }, {});
  out.column(abi::Merge::sum, sums.size(), [&](std::size_t i) { return sums[i].second; });
  out.sparse_column(abi::Merge::max, sums.size(), [&](std::size_t i, auto emit) {
    for (std::int64_t index = 0; index < (sums[i].first < busy ? 1000 : 1); ++index) emit(index, abi::Wide::of(1));
  });
  return bytes;
}

TEST_P(AnyHosts, ATopFitsThoughItsLeadersAreFarLargerThanOtherKeys) {
  Sums sums;
  for (std::int64_t key = 0; key < 10'000; ++key) sums.emplace_back(key, 1'000'000 / (key + 10));
  const std::vector hosts(GetParam().hosts, sums);
  const Result<Bytes> partial = call(std::vector(hosts.size(), top_with_sketches(sums, 50)), tight_budget(50'000));
  ASSERT_TRUE(partial) << partial.error().detail;
  EXPECT_EQ(sums_in(*partial), top_by_sorting(hosts, 10));
}

INSTANTIATE_TEST_SUITE_P(Combiner, AnyHosts, ::testing::Values(Shape{2, 0}, Shape{6, 0}, Shape{6, 3}, Shape{20, 4}));

}  // namespace
}  // namespace th::testing
