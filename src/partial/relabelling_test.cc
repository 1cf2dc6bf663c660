#include <gtest/gtest.h>

#include <future>
#include <map>

#include "partial/test_tree.h"

namespace th::testing {
namespace {

using Table = std::vector<std::pair<std::int64_t, std::string>>;  // Key and label.

LabelPiece::Shared piece_of(const Table& table) {
  Bytes bytes;
  TallyWriter out(1, {&bytes});
  write_byte_keys(out, {.key_kind = abi::KeyKind::bytes}, 0, table.size(), [&](std::size_t i) {
    const auto& [key, label] = table[i];
    return Bytes{static_cast<char>(label.size()), 0, 0, 0} + label + Bytes(reinterpret_cast<const char*>(&key), 8);
  });
  return LabelPiece::of(Tallies::read(std::move(bytes)).value()).value();
}

class Relabelling : public ::testing::TestWithParam<bool> {
 protected:
  struct Host {
    Sums sums;
    Table table;
    std::shared_ptr<LabelCache> cache = std::make_shared<LabelCache>();
  };

  // The totals by label, or the reason of the refusal. The first two hosts may be behind a relay.
  std::string call(const abi::Budget& budget = Limits{}.default_budget) {
    Tree tree(budget, hosts.size());
    std::vector<std::size_t> top;
    for (const Host& host : hosts) {
      tree.labellings = {{0, piece_of(host.table), host.cache}};
      top.push_back(tree.add_host(output_of(host.sums)).value());
      if (GetParam() && top == std::vector<std::size_t>{0, 1}) top = {tree.add_relay(top).value()};
    }
    const Result<Combiner::Finished> finished = tree.settle(top);
    costs = tree.costs;
    if (!finished) return std::string(finished.error().reason);
    const abi::TallyView totals = read_tallies(finished->partial)->at(0);
    std::string text;
    for (std::size_t row = 0; row < totals.size(); ++row) {
      const std::string_view label = totals.bytes_key(row);
      text += fmt::format("{}={} ", label[0] == 0 ? "none" : label, totals.columns[0].values.narrow(row));
    }
    return text;
  }

  std::vector<Host> hosts{{{{1, 10}, {2, 20}, {9, 1}}, {{3, "food"}}},
                          {{{3, 300}, {1, -10}}, {{1, "fuel"}, {4, "toys"}}},
                          {{}, {{2, "food"}}},
                          {{{9, 2}}, {}}};
  Tree::Costs costs;
};

TEST_P(Relabelling, HostsThatHaveTheTableAnswerInOneRound) {
  EXPECT_EQ(call(), "none=3 food=320 fuel=0 ");
  EXPECT_EQ(costs.rounds, 3);
  EXPECT_EQ(call(), "none=3 food=320 fuel=0 ");
  EXPECT_EQ(costs.rounds, 1);
  hosts[1].cache = std::make_shared<LabelCache>();
  EXPECT_EQ(call(), "none=3 food=320 fuel=0 ");
}

TEST_P(Relabelling, AChangeIsSeenAtOnceAndMovesOnlyItsOwnPiece) {
  for (std::int64_t key = 100; key < 10'000; ++key) hosts[0].table.emplace_back(key, "other");
  call();
  const std::uint64_t first_bytes = costs.coordinator_bytes;
  hosts[2].table = {{2, "toys"}, {9, "fuel"}};
  EXPECT_EQ(call(), "food=300 fuel=3 toys=20 ");
  EXPECT_LT(costs.coordinator_bytes, first_bytes / 50);
  EXPECT_EQ(call(tight_budget(200'000)), "partial_bytes");
}

TEST_P(Relabelling, TotalsCountOnceWhateverTheHostsAndTheirCaches) {
  Sums sums;
  for (std::int64_t key = 0; key < 500; ++key) sums.emplace_back(key, 1);
  for (const std::size_t count : {2, 3, 6, 20}) {
    hosts = std::vector<Host>(count);
    std::string expected;
    for (const auto& [key, one] : sums) {
      hosts[key % count].table.emplace_back(key, fmt::format("shop-{:015}", key));
      expected += fmt::format("shop-{:015}={} ", key, count);
    }
    for (Host& host : hosts) host.sums = sums;
    for (const char* caches : {"cold", "warm"}) EXPECT_TRUE(call(tight_budget(30'000)) == expected) << count << caches;
  }
}

TEST_P(Relabelling, BorrowedPiecesAreLeased) {
  for (std::int64_t key = 100; key < 10'000; ++key) hosts[0].table.emplace_back(key, "other");
  call();
  EXPECT_GT(costs.leased_bytes, hosts.size() * piece_of(hosts[0].table)->size_bytes());
  call();
  EXPECT_EQ(costs.leased_bytes, 0);
}

TEST(LabelCache, CallsThatComeTogetherShareOneCopy) {
  LabelCache cache;
  const auto build = [&] { return cache.build({piece_of({{1, "food"}})}, abi::KeyKind::integer).value(); };
  auto other = std::async(std::launch::async, build);
  const std::shared_ptr<const Labels> own = build();
  EXPECT_EQ(own, other.get());
}

TEST_P(Relabelling, AKeyMayRepeatButNotWithAnotherLabel) {
  hosts[3].table = {{1, "fuel"}};
  EXPECT_EQ(call(), "none=3 food=320 fuel=0 ");
  hosts[3].table = {{1, "food"}};
  EXPECT_EQ(call(), "function_trapped");
}

INSTANTIATE_TEST_SUITE_P(ThroughARelay, Relabelling, ::testing::Bool());

}  // namespace
}  // namespace th::testing
