#include "partial/partial.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "partial/protocol.h"
#include "partial/test_tree.h"

namespace th::testing {
namespace {

const abi::Budget kBudget = Limits{}.default_budget;

Sums ones(std::int64_t first, std::int64_t count) {
  Sums sums;
  for (std::int64_t key = first; key < first + count; ++key) sums.emplace_back(key, 1);
  return sums;
}

template <class T>
std::string refusal(const Result<T>& result) {
  if (result) return "none";
  return (result.error().code == Code::budget ? "budget " : "failed ") + result.error().reason;
}

// The outcome on one host, over several and through relays must agree.
std::string refusal_of(const std::vector<Bytes>& outputs, const abi::Budget& budget) {
  Partial partial;
  Result<> added;
  for (const Bytes& output : outputs) added = added ? partial.add(output, budget) : added;
  EXPECT_EQ(refusal(added), refusal(settle_outputs(outputs, budget)));
  for (const std::size_t cell : {1, 2, 3}) {
    EXPECT_EQ(refusal(added), refusal(Tree(budget, outputs.size()).settle_cells(outputs, cell))) << cell;
  }
  return refusal(added);
}

Disclosure disclosed(const Sums& sums) {
  Partial partial;
  EXPECT_TRUE(partial.add(output_of(sums, abi::Ranking::spanning, 1), kBudget));
  return std::move(partial).disclose(1, kBudget).value();
}

TEST(Partial, AHostThatContradictsItsBoundBreaksAnAssertion) {
  Disclosure host = disclosed(ones(0, 5000));
  EXPECT_EQ(refusal(settle({&host, 1}, kBudget)), "none");
  Sums others = ones(0, 5000);
  others[0].second = 50;
  Combiner combiner(kBudget);
  const auto round = std::get<Combiner::Round>(combiner.start(std::array{std::string_view(host.reply)}).value());
  const Bytes told = output_of(others, abi::Ranking::spanning, 1);
  ASSERT_EQ(round.questions.size(), 1);
  EXPECT_EQ(refusal(combiner.resume(std::array{encode(disclosure::Reply{told, {{}}})})), "failed broken_assertion");
}

TEST(Partial, ALocalTopWithOneKeyOnTwoHostsIsRefused) {
  const auto local = [](const Sums& sums) { return output_of(sums, abi::Ranking::local, 2); };
  EXPECT_EQ(refusal(settle_outputs(std::array{local(ones(0, 2)), local(ones(2, 2))})), "none");
  EXPECT_EQ(refusal(settle_outputs(std::array{local(ones(0, 2)), local(ones(1, 2))})), "failed function_trapped");
}

TEST(Partial, N3_ExactlyTheCapOfKeysPassesAndOneMoreIsRefused) {
  abi::Budget budget = kBudget;
  budget.keys = 100;
  EXPECT_EQ(refusal_of({output_of(ones(0, 100))}, budget), "none");
  EXPECT_EQ(refusal_of({output_of(ones(0, 101))}, budget), "budget keys");
  EXPECT_EQ(refusal_of({output_of(ones(0, 60)), output_of(ones(40, 60))}, budget), "none");
  EXPECT_EQ(refusal_of({output_of(ones(0, 60)), output_of(ones(41, 60))}, budget), "budget keys");
}

TEST(Partial, N3_ExactlyTheCapOfBytesPassesAndOneMoreIsRefused) {
  const std::vector outputs{output_of(ones(0, 60)), output_of(ones(40, 60))};
  abi::Budget budget = kBudget;
  budget.partial_bytes = 100 * (Footprint::kKeyBytes + Footprint::kValueBytes);
  EXPECT_EQ(refusal_of(outputs, budget), "none");
  --budget.partial_bytes;
  EXPECT_EQ(refusal_of(outputs, budget), "budget partial_bytes");

  budget = kBudget;
  budget.call_bytes = settle_outputs(outputs).value().coordinator_bytes;
  EXPECT_EQ(refusal(settle_outputs(outputs, budget)), "none");
  --budget.call_bytes;
  EXPECT_EQ(refusal(settle_outputs(outputs, budget)), "budget partial_bytes");
}

// One host tells its tally, and the others hold theirs back. With stand-in leaders the same rows lie otherwise.
TEST(Partial, WhetherAShuffledTallyFitsDoesNotDependOnItsHosts) {
  for (const std::int64_t told_from : {1000, 2000}) {
    for (const std::int64_t told : {0, 50, 300}) {
      const std::int64_t held = told_from == 2000 ? 1000 - told : 1000;
      const std::vector outputs{output_of(ones(1000, 1000)), output_of(ones(3000 - held, held)),
                                output_of(ones(told_from, told))};
      const std::size_t size_bytes = settle_outputs(outputs).value().partial.size();
      EXPECT_EQ(refusal(settle_outputs(outputs, tight_budget(size_bytes))), "none");
      EXPECT_EQ(refusal(settle_outputs(outputs, tight_budget(size_bytes - 1))), "budget partial_bytes");
    }
  }
}

Bytes one_value(abi::Wide value, abi::Merge merge = abi::Merge::sum, std::string_view name = "sums") {
  Bytes bytes;
  TallyWriter out(1, {&bytes});
  out.tally({.name = name}, 1, 1, [](std::size_t /*row*/) { return std::int64_t{0}; }, {});
  out.column(merge, 1, [&](std::size_t /*row*/) { return value; });
  return bytes;
}

TEST(Partial, N4_SumThatOverflowsOnlyAtTheMergeIsExact) {
  for (const std::int64_t value : {INT64_MAX, INT64_MIN}) {
    const Bytes merged = settle_outputs(std::vector(3, one_value({value}))).value().partial;
    EXPECT_TRUE(read_tallies(merged).value()[0].columns[0].values.wide(0).value() == Int128{value} * 3);
  }
}

TEST(Partial, SumBeyondTheWideRangeIsRefused) {
  EXPECT_EQ(refusal_of(std::vector(3, one_value({0, std::int64_t{1} << 44})), kBudget), "budget overflow");
  EXPECT_EQ(refusal_of({one_value({0, INT64_MAX})}, kBudget), "failed malformed_partial");
}

TEST(Partial, UnlikePartialsAreRefused) {
  EXPECT_EQ(refusal_of({one_value({1}), one_value({1}, abi::Merge::max)}, kBudget), "failed partials_differ");
  EXPECT_EQ(refusal_of({one_value({1}), one_value({1}, abi::Merge::sum, "other")}, kBudget), "failed partials_differ");
  const auto top = [](std::uint32_t k) { return output_of(ones(0, 5), abi::Ranking::spanning, k); };
  EXPECT_EQ(refusal_of({top(1), top(2)}, kBudget), "failed partials_differ");
  EXPECT_EQ(refusal_of({top(1), output_of(ones(0, 5))}, kBudget), "failed partials_differ");
  EXPECT_EQ(refusal_of({output_of({}), top(2), Bytes(), output_of({})}, kBudget), "none");
}

TEST(Partial, EveryTruncationIsRefused) {
  const Bytes whole = output_of(ones(-200, 400));
  for (std::size_t size = 1; size < whole.size(); ++size) {
    ASSERT_EQ(refusal(Partial().add(whole.substr(0, size), kBudget)), "failed malformed_partial") << size;
  }
}

TEST(Partial, NoOutputsGiveAnEmptyPartial) {
  EXPECT_EQ(settle_outputs({}).value().partial, "");
  EXPECT_EQ(settle_outputs(std::vector<Bytes>(3)).value().partial, "");
}

TEST(Partial, LocalRankingSendsOnlyTheBestAndKeepsNothing) {
  abi::Budget budget = kBudget;
  budget.keys = 2000;
  std::vector<Sums> partitions(40);
  Partial partial;
  for (std::int64_t key = 0; key < 40'000; ++key) partitions[key % 40].emplace_back(key, key * 7919 % 1000);
  for (const Sums& each : partitions) ASSERT_TRUE(partial.add(output_of(each, abi::Ranking::local, 50), budget));
  const Disclosure told = std::move(partial).disclose(1, budget).value();
  EXPECT_EQ(told.kept, nullptr);
  EXPECT_EQ(sums_in(decode<disclosure::Reply>(told.reply).value().partial).size(), 50);
  EXPECT_EQ(sums_in(settle({&told, 1}, budget).value().partial), top_by_sorting(partitions, 50));
}

// Byte keys with a dense and a sparse column of each kind of merge.
Bytes random_output(std::mt19937_64& random) {
  Bytes keys;
  std::vector<std::int64_t> ends;
  for (const std::string_view key : {"b", "", "ab", "a", "\xff"}) {
    if (random() % 2 == 0) ends.push_back(std::ssize(keys.append(key)));
  }
  const auto value = [&] { return static_cast<std::int64_t>(random()) >> random() % 64; };
  Bytes bytes;
  TallyWriter out(1, {&bytes});
  out.tally({.key_kind = abi::KeyKind::bytes}, 6, ends.size(), [&](std::size_t i) { return ends[i]; }, keys);
  for (const abi::Merge merge : {abi::Merge::sum, abi::Merge::min, abi::Merge::max}) {
    std::vector<std::int64_t> values(ends.size());
    std::ranges::generate(values, value);
    out.column(merge, ends.size(), [&](std::size_t i) { return values[i]; });
    out.sparse_column(merge, ends.size(), [&](std::size_t /*row*/, auto emit) {
      for (std::int64_t index = -2; index < 4; index += 1 + random() % 3) emit(index, abi::Wide{value()});
    });
  }
  return bytes;
}

TEST(Partial, OrderAndGroupingOfMergesNeverChangeTheBytes) {
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<Bytes> outputs(1 + random() % 12);
    std::ranges::generate(outputs, [&] { return random_output(random); });
    const Bytes expected = settle_outputs(outputs).value().partial;

    std::ranges::shuffle(outputs, random);
    std::vector<Partial> workers(5);
    for (const Bytes& output : outputs) ASSERT_TRUE(workers[random() % 5].add(output, kBudget));
    std::vector<Partial> hosts(2);
    for (Partial& worker : workers) ASSERT_TRUE(hosts[random() % 2].merge(std::move(worker), kBudget));
    const std::array told{std::move(hosts[0]).disclose(2, kBudget).value(),
                          std::move(hosts[1]).disclose(2, kBudget).value()};
    ASSERT_EQ(settle(told, kBudget).value().partial, expected) << "seed " << seed;
  }
}

TEST(Partial, ALargeOneTakesTheSameMemoryHoweverItsBufferGrew) {
  const auto kept_bytes = [](Bytes output) {
    const auto tallies = Tallies::read(std::move(output)).value();
    return Partial(tallies).disclose(kUndisclosed, kBudget).value().kept->size_bytes();
  };
  const Bytes output = output_of(ones(std::int64_t{1} << 40, 300'000));
  Bytes grown = output;
  grown.reserve(2 * output.size());
  EXPECT_EQ(kept_bytes(std::move(grown)), kept_bytes(output));
}

}  // namespace
}  // namespace th::testing
