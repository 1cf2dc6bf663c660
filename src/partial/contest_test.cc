#include <gtest/gtest.h>

#include <boost/multiprecision/cpp_int.hpp>
#include <map>

#include "base/check.h"
#include "base/codec.h"
#include "partial/protocol.h"
#include "partial/test_tree.h"
#include "partial/windows.h"

namespace th::testing {
namespace {

using abi::Formula;
using abi::Merge;
using Exact = boost::multiprecision::int256_t;

// Two sums, a minimum and a maximum. A key is a group's letter as a string part, and then any bytes.
constexpr std::array kMerges{Merge::sum, Merge::sum, Merge::min, Merge::max};
using Cells = std::array<std::optional<Int128>, kMerges.size()>;
using Totals = std::map<std::string, Cells>;

std::string key_of(std::uint64_t group, std::int64_t number) {
  return std::string{static_cast<char>('a' + group), '\0', '\0'} + std::to_string(number);
}

void add(Cells& to, const Cells& more) {
  for (std::size_t at = 0; at < to.size(); ++at) {
    if (more[at]) to[at] = to[at] ? combine(kMerges[at], *to[at], *more[at]) : more[at];
  }
}

Bytes output_of(const Totals& totals) {
  const std::vector<Totals::value_type> rows(totals.begin(), totals.end());
  Bytes bytes;
  TallyWriter out(1, {&bytes});
  write_byte_keys(out, {"t", abi::KeyKind::bytes}, kMerges.size(), rows.size(), [&](auto i) { return rows[i].first; });
  for (std::size_t at = 0; at < kMerges.size(); ++at) {
    const abi::Wide none = kMerges[at] == Merge::min ? abi::kNoMinimum : abi::kNoMaximum;
    out.column(kMerges[at], rows.size(),
               [&](auto i) { return rows[i].second[at].transform(abi::Wide::of).value_or(none); });
  }
  return bytes;
}

bool holds(const abi::Condition& condition, const Cells& cells) {
  if (!cells[condition.column]) return false;
  const Int128 a = *cells[condition.column];
  const Int128 b = condition.value;
  return std::array{a == b, a != b, a<b, a <= b, a> b, a >= b}[std::to_underlying(condition.compare)];
}

// As a fraction with a positive denominator.
std::optional<std::pair<Exact, Exact>> fraction_of(const abi::Ordering& ordering, const Cells& cells) {
  if (!cells[ordering.first]) return std::nullopt;
  const Exact first = *cells[ordering.first];
  if (ordering.formula == Formula::first) return {{first, 1}};
  const Exact second = *cells[ordering.second];
  if (ordering.formula == Formula::difference) return {{first - second, 1}};
  if (second == 0) return std::nullopt;
  return {{first * second.sign(), abs(second)}};
}

Totals sum_of(std::span<const Totals> hosts) {
  Totals all;
  for (const Totals& host : hosts) {
    for (const auto& [key, cells] : host) add(all[key], cells);
  }
  return all;
}

Totals winners_by_sorting(std::span<const Totals> hosts, const abi::Ordering& ordering) {
  std::map<char, std::vector<std::pair<std::string, Cells>>> groups;
  for (const auto& [key, cells] : sum_of(hosts)) {
    const auto passes = [&](const abi::Condition& condition) { return holds(condition, cells); };
    if (std::ranges::all_of(ordering.conditions, passes))
      groups[ordering.group.empty() ? 'a' : key[0]].emplace_back(key, cells);
  }
  Totals winners;
  for (auto& [name, keys] : groups) {
    std::ranges::stable_sort(keys, [&](const auto& one, const auto& other) {
      const auto a = fraction_of(ordering, one.second);
      const auto b = fraction_of(ordering, other.second);
      if (!a || !b) return a && !b;
      const Exact lead = a->first * b->second - b->first * a->second;
      return ordering.ascending ? lead < 0 : lead > 0;
    });
    keys.resize(std::min<std::size_t>(keys.size(), ordering.keep));
    winners.insert(keys.begin(), keys.end());
  }
  return winners;
}

struct Outcome {
  Result<Bytes> partial;
  Tree::Costs costs;
};

Outcome settle_totals(std::span<const Totals> hosts, std::vector<abi::Ordering> orderings, std::size_t cell = 0,
                      const abi::Budget& budget = Limits{}.default_budget) {
  std::vector<Bytes> outputs;
  for (const Totals& host : hosts) outputs.push_back(output_of(host));
  Tree tree(budget, hosts.size());
  tree.orderings = std::move(orderings);
  const Result<Combiner::Finished> finished = tree.settle_cells(outputs, cell);
  return {finished ? Result<Bytes>(finished->partial) : std::unexpected(finished.error()), tree.costs};
}

class Draw {
 public:
  explicit Draw(std::uint64_t seed) : random_(seed) {}

  template <class T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[random_() % choices.size()];
  }
  std::int64_t between(std::int64_t low, std::int64_t high) {
    return std::uniform_int_distribution(low, high)(random_);
  }

  std::vector<Totals> hosts() {
    const Zipf key(one_of({5, 60, 400, 2000}), one_of({0.0, 0.5, 1.0, 1.5}));
    const Zipf group(one_of({1, 3, 12}), 1.5);
    const std::int64_t low = one_of({-1000, -2, 0, 0, 1});
    const std::int64_t high = one_of({1, 3, 1000});
    const std::int64_t least_second = one_of({-1, 0, 1, 1});
    const Int128 scale = Int128{1} << one_of({0, 0, 0, 0, 30, 52, 62, 80});
    const Int128 second_scale = one_of({Int128{1}, Int128{1}, scale});
    std::vector<Totals> hosts(one_of({1, 2, 3, 7, 20}));
    for (Totals& host : hosts) {
      for (int rows = one_of({0, 3, 200, 600, 600}); rows > 0; --rows) {
        const std::int64_t value = between(low, high);
        const auto cell = between(0, 3) == 0 ? std::optional<Int128>() : value;
        add(host[key_of(group(random_), key(random_))],
            {value * scale, between(least_second, 1) * second_scale, cell, cell});
      }
    }
    return hosts;
  }

  abi::Ordering ordering() {
    abi::Ordering drawn{.keep = one_of({1U, 1U, 3U, 20U}),
                        .formula = one_of({Formula::first, Formula::difference, Formula::ratio}),
                        .ascending = one_of({false, true})};
    drawn.first = between(0, drawn.formula == Formula::first ? 3 : 1);
    drawn.second = drawn.formula == Formula::first ? drawn.first : 1 - drawn.first;
    for (int conditions = one_of({0, 0, 1, 1, 2}); conditions > 0; --conditions) {
      drawn.conditions.push_back({one_of({0U, 1U, 1U, 1U, 2U, 3U}),
                                  static_cast<abi::Compare>(one_of({0, 1, 2, 3, 4, 5, 5, 5})),
                                  one_of({-30, -1, 0, 1, 2, 5, 30})});
    }
    if (between(0, 2) == 0) drawn.group = {abi::KeyPart::text};
    return drawn;
  }

  // Payments by merchant: their disputes, their number, and the least and the greatest amount.
  std::vector<Totals> payments(std::size_t count, int rows) {
    const Zipf merchant(20'000, 1);
    std::vector<Totals> hosts(count);
    for (int row = 0; row < rows; ++row) {
      const std::int64_t number = merchant(random_);
      const std::int64_t amount = random_amount(random_, 0);
      add(hosts[row % count][key_of(number % 5, number)],
          {uniform(random_) < (number % 50 == 0 ? 0.1 : 0.01) ? 1 : 0, 1, amount, amount});
    }
    return hosts;
  }

 private:
  std::mt19937_64 random_;
};

TEST(Contest, AnyOrderingGivesTheWinnersOfAPlainSort) {
  const auto before = probe_counts();
  for (std::uint64_t seed = 0; seed < 1500; ++seed) {
    Draw draw(seed);
    const std::vector<Totals> hosts = draw.hosts();
    const abi::Ordering ordering = draw.ordering();
    // A small cap on keys leaves the hosts few nominees, and one on bytes makes them decline.
    abi::Budget budget = tight_budget(draw.one_of({64_KiB, 64_KiB, 1_MiB}));
    budget.keys = draw.one_of({12'000, 2'000'000});
    const Outcome outcome = settle_totals(hosts, {ordering}, draw.one_of({0, 0, 2, 5}), budget);
    ASSERT_TRUE(outcome.partial) << "seed " << seed << ": " << outcome.partial.error().detail;
    ASSERT_TRUE(*outcome.partial == output_of(winners_by_sorting(hosts, ordering))) << "seed " << seed;
  }
  for (const char* probe : {"contest.rivals", "contest.declined", "contest.sifted_by_conditions", "contest.shuffle",
                            "contest.sifted_a_shortlist", "contest.sifted_past_a_shortlist"}) {
    EXPECT_GT(probe_counts()[probe], (before.contains(probe) ? before.at(probe) : 0) + 20) << probe;
  }
}

TEST(Contest, ARateThatLeadsOnNoHostIsFound) {
  std::vector<Totals> hosts(20);
  for (std::int64_t next = 0; Totals & host : hosts) {
    for (int each = 0; each < 1500; ++each) host[key_of(0, ++next)] = {each < 100 ? 3 : 0, 6};
    host[key_of(0, ++next)] = {10, 100};
    host[key_of(0, 0)] = {1, 5};
  }
  const abi::Ordering rate{
      .keep = 1, .formula = Formula::ratio, .second = 1, .conditions = {{1, abi::Compare::ge, 100}}};
  EXPECT_EQ(settle_totals(hosts, {rate}).partial.value(), output_of({{key_of(0, 0), {20, 100}}}));
}

TEST(Contest, BoundsProveTheUsualRankingsFromAFractionOfTheKeys) {
  const std::vector<Totals> hosts = Draw(1).payments(6, 400'000);
  std::uint64_t whole_bytes = 0;
  for (const Totals& host : hosts) whole_bytes += output_of(host).size();
  for (const abi::Ordering& ordering : std::initializer_list<abi::Ordering>{
           {.keep = 5, .formula = Formula::ratio, .second = 1, .conditions = {{1, abi::Compare::ge, 100}}},
           {.keep = 5,
            .formula = Formula::ratio,
            .second = 1,
            .ascending = true,
            .conditions = {{1, abi::Compare::ge, 100}}},
           {.keep = 5, .first = 1, .group = {abi::KeyPart::text}},
           {.keep = 5, .first = 3}}) {
    const Outcome outcome = settle_totals(hosts, {ordering});
    EXPECT_TRUE(outcome.partial.value() == output_of(winners_by_sorting(hosts, ordering)));
    EXPECT_FALSE(outcome.costs.shuffled);
    EXPECT_LT(outcome.costs.coordinator_bytes, whole_bytes / 4);
  }
}

TEST(Withholding, ATallyThatFitsTheCallOnOneHostFitsItOnMany) {
  for (const std::size_t count : {1, 3, 24, 100}) {
    std::vector<Totals> hosts = Draw(2).payments(count, 100'000);
    hosts.push_back({{key_of(0, 0), {1, 1}}});  // It tells its tally whole.
    const Bytes all = output_of(sum_of(hosts));
    for (const std::size_t cell : {0, 5}) {
      EXPECT_TRUE(settle_totals(hosts, {}, cell, tight_budget(all.size() * 9 / 8)).partial.value() == all);
      EXPECT_EQ(settle_totals(hosts, {}, cell, tight_budget(all.size() / 2)).partial.error().reason, "partial_bytes");
    }
  }
}

TEST(Withholding, ManySlicesDoNotMultiplyTheWinnersOfManyGroups) {
  Totals tied;
  for (std::int64_t number = 0; number < 5000; ++number) tied[key_of(number % 25, number)] = {1, 1};
  const std::vector<Totals> hosts(40, tied);
  const abi::Ordering ordering{.keep = 20, .group = {abi::KeyPart::text}};
  abi::Budget budget = tight_budget(32_KiB);
  budget.keys = 6000;
  const Outcome outcome = settle_totals(hosts, {ordering}, 0, budget);
  EXPECT_TRUE(outcome.partial.value() == output_of(winners_by_sorting(hosts, ordering)));
  EXPECT_TRUE(outcome.costs.shuffled);
}

TEST(Withholding, LongKeysThatLeadInEverySliceDoNotOverfillTheCall) {
  Totals tied;
  for (std::int64_t number = 0; number < 5000; ++number)
    tied[number < 250 ? key_of(0, number) + std::string(200, 'x') : key_of(1, number)] = {1, 1};
  const std::vector<Totals> hosts(40, tied);
  const abi::Ordering ordering{.keep = 10};
  abi::Budget budget = tight_budget(32_KiB);
  budget.keys = 6000;
  EXPECT_TRUE(settle_totals(hosts, {ordering}, 0, budget).partial.value() ==
              output_of(winners_by_sorting(hosts, ordering)));
}

TEST(Withholding, ASliceThatLacksAHostOrHasOneTwiceIsRefused) {
  const abi::Budget budget = tight_budget(64_KiB);
  std::vector<Disclosure> hosts;
  for (const Totals& host : Draw(3).payments(2, 4000)) {
    hosts.push_back(Partial(Tallies::read(output_of(host)).value()).disclose(100, budget).value());
  }
  for (const std::vector<int>& merged : {std::vector{0, 1}, {0}, {0, 1, 1}}) {
    Combiner combiner(budget);
    const auto step = combiner.start(std::array<std::string_view, 2>{hosts[0].reply, hosts[1].reply}).value();
    const Bytes& question = std::get<Combiner::Shuffle>(step).slices.at(0);
    std::vector<Bytes> parts;
    for (const int host : merged) parts.push_back(hosts[host].kept->answer(question).value());
    EXPECT_EQ(combiner.resume(std::array{merge_slice(question, parts, budget).value()}).has_value(),
              merged.size() == 2);
  }
}

TEST(Ordering, ACensusCountsEachKeyOnceHoweverManyHostsHaveIt) {
  for (const std::int64_t keys : {5, 200'000}) {
    Tree tree(Limits{}.default_budget, 3);
    tree.orderings = {{.keep = 0, .group = {abi::KeyPart::text}}};
    std::vector<std::size_t> hosts;
    // Host n has the first n fifths of the keys, and each of them n times. A key's value is its number.
    for (const std::int64_t host : {1, 3, 5}) {
      const auto rows = static_cast<std::size_t>(keys / 5 * host);
      Bytes bytes;
      TallyWriter out(1, {&bytes});
      std::vector<std::string> names;
      for (std::size_t row = 0; row < rows; ++row) names.push_back(key_of(row % 5 == 0 ? 0 : 1, std::ssize(names)));
      write_byte_keys(out, {"t", abi::KeyKind::bytes}, 2, rows, [&](auto row) { return names[row]; });
      out.column(Merge::sum, rows, [&](auto /*row*/) { return abi::Wide::of(host); });
      out.column(Merge::sum, rows, [&](auto row) { return abi::Wide::of(Int128{host} * row); });
      hosts.push_back(tree.add_host(std::move(bytes)).value());
    }
    const Bytes partial =
        tree.settle(std::array{tree.add_relay({hosts[0], hosts[1]}).value(), hosts[2]}).value().partial;
    const abi::TallyView census = read_tallies(partial).value().at(0);
    ASSERT_EQ(census.size(), 2);
    EXPECT_EQ(census.columns[0].values.narrow(0), keys / 5);
    EXPECT_EQ(census.columns[0].values.narrow(1), keys - keys / 5);
    EXPECT_EQ(census.columns[1].values.narrow(0) + census.columns[1].values.narrow(1), keys * (keys - 1) / 2);
    EXPECT_EQ(tree.costs.shuffled, keys > 5);
  }
}

TEST(Ordering, OneThatDoesNotFitItsTallyFailsTheCall) {
  const std::vector<Totals> hosts{{{key_of(0, 0), {1, 1}}}};
  for (const abi::Ordering& ordering : std::initializer_list<abi::Ordering>{{.keep = 0},
                                                                            {.first = 4},
                                                                            {.formula = Formula::ratio, .second = 2},
                                                                            {.conditions = {{9}}},
                                                                            {.conditions = {{0, abi::Compare::in}}}}) {
    EXPECT_EQ(settle_totals(hosts, {ordering}).partial.error().reason, "bad_plan");
  }
}

TEST(Windows, AKeyOfOneWindowHasNothingInTheOthers) {
  const abi::Budget budget = Limits{}.default_budget;
  std::vector<Disclosure> windows;
  for (Bytes output : {output_of({{"x", {1, 2, 3, 4}}}), Bytes(), output_of({{"x", {5, 6}}, {"y", {7, 8, 9, 10}}})}) {
    windows.push_back(Partial(Tallies::read(std::move(output)).value()).disclose(kUndisclosed, budget).value());
  }
  const Bytes joined = settle(std::array{disclose_together(windows, {}, 1, budget).value()}, budget).value().partial;
  const abi::TallyView tally = read_tallies(joined).value().at(0);
  std::array<std::string, 2> rows;
  for (const abi::ColumnView& column : tally.columns) {
    for (std::size_t row = 0; row < rows.size(); ++row) {
      const abi::Wide cell = column.values.wide(row);
      rows[row] += cell == abi::kNoMinimum ? " +" : cell == abi::kNoMaximum ? " -" : fmt::format(" {}", cell.low);
    }
  }
  EXPECT_EQ(rows[0], " 1 2 3 4 0 0 + - 5 6 + -");
  EXPECT_EQ(rows[1], " 0 0 + - 0 0 + - 7 8 9 10");
}

TEST(Contest, AGroupThatNoOneSliceCanHoldFitsOnAnyNumberOfHosts) {
  const abi::Ordering ordering{.keep = 40, .group = {abi::KeyPart::text}};
  abi::Budget budget = tight_budget(20'000);
  budget.keys = 3000;
  for (const std::size_t count : {3, 6, 20}) {
    std::vector<Totals> hosts(count);
    for (std::int64_t key = 0; key < 6400; ++key)
      hosts[key % count][key_of(key < 400 ? 1 + key / 20 : 0, key)] = {key % 7 / 3, 1, 1, 1};
    for (const std::size_t cell : {0, 3}) {
      const Result<Bytes> partial = settle_totals(hosts, {ordering}, cell, budget).partial;
      ASSERT_TRUE(partial) << count << " hosts: " << partial.error().detail;
      EXPECT_TRUE(*partial == output_of(winners_by_sorting(hosts, ordering)));
    }
  }
}

}  // namespace
}  // namespace th::testing
