#include "shard/sums/top_sum.h"

#include <gtest/gtest.h>

#include "base/check.h"
#include "partial/lexicon.h"
#include "partial/merged.h"
#include "shard/sums/top_test_hosts.h"

namespace th::sums::testing {
namespace {

using disclosure::Focus;
using th::testing::sums_in;

Bytes exact_top(const TopFunction& function, std::span<const TopHost> hosts) {
  Sums all;
  for (const TopHost& host : hosts) std::ranges::copy(host.rows(), std::back_inserter(all));
  MergedTallies merged;
  const Bytes tally = function.tally(all, function.keep);
  merged.add(read_tallies(tally).value(), Limits().default_budget).value();
  return merged.write_final();
}

// Skewed or flat, tied, negative or huge, under lists that fit, are stale, differ between hosts or are missing.
struct Case {
  explicit Case(std::uint64_t seed) : random(seed) {
    function = {pick({TopFunction::Keys::integers, TopFunction::Keys::integers, TopFunction::Keys::texts,
                      TopFunction::Keys::pairs}),
                pick({1U, 2U}), random() % 3 == 0, pick({1U, 3U, 10U})};
    key = {pick({4, 60, 2000, 2000}), pick({0.0, 1.0, 1.0, 1.5})};
    score = decltype(score)(pick({-1000L, -30L, -2L, 0L, 1L}), pick({1L, 40L, 1000L, 1000L, 1L << 56}));
    hosts.resize(pick({1, 2, 3, 9}));
    partitions = static_cast<std::uint32_t>(hosts.size()) * pick({1, 3});
    const std::array editions{layout(), layout()};
    const double other_edition = pick({0.0, 0.0, 0.4});
    const double no_sums = pick({0.0, 0.0, 0.0, 0.3});
    for (TopHost& host : hosts) {
      if (th::testing::uniform(random) > no_sums) host.layout = editions[th::testing::uniform(random) < other_edition];
    }
    const std::uint32_t first = pick({0, 0, 1});  // Otherwise no host names the keys unasked.
    for (std::uint32_t number = 0; number < partitions; ++number) {
      hosts[number % hosts.size()].partitions.push_back(
          {first + number, draw(pick({0, 5, 300, 300, 900}), number), draw(pick({0, 40, 400}), number)});
    }
  }

  template <class T>
  T pick(std::initializer_list<T> choices) {
    return choices.begin()[random() % choices.size()];
  }
  std::int64_t id(std::int64_t rank, std::uint32_t partition) const {
    return function.is_local ? rank * partitions + partition : rank * 31 - 99;
  }
  Sums draw(int count, std::uint32_t partition) {
    Sums rows(count);
    for (auto& row : rows) row = {id(key(random), partition), score(random)};
    return rows;
  }
  std::shared_ptr<const TopLayout> layout() {
    Sums watched;
    const std::uint64_t gaps = pick({4, 1000, 1000});
    for (std::int64_t rank = 0, count = pick({0, 5, 40, 40}); rank < count; ++rank) {
      for (std::uint32_t partition = 0; partition < (function.is_local ? partitions : 1); ++partition) {
        if (random() % gaps != 0) watched.emplace_back(id(rank, partition), 1);
      }
    }
    return function.watching(watched, pick({0, 5, 8, 8, 10}), watched.size() % 3 == 0 ? 5 * function.keep : 0);
  }

  std::mt19937_64 random;
  TopFunction function;
  th::testing::Zipf key{};
  std::uniform_int_distribution<std::int64_t> score;
  std::uint32_t partitions = 0;
  std::vector<TopHost> hosts;
};

const char* way_of(const Case& drawn, const TopCall& call) {
  const Focus& last = call.focuses.back();
  if (std::ranges::none_of(drawn.hosts, [](const TopHost& host) { return !!host.layout; })) return "without sums";
  if (drawn.hosts.size() == 1) return "alone";
  if (last.wants_tallies) return "tallies";
  if (!last.openings.empty()) return "opened";
  if (last.wants_keys) return "named";
  return call.scans != 0 ? "beside tallies" : "at once";
}

TEST(TopSum, EveryCallGivesTheExactTop) {
  std::map<std::string, int> ways;
  for (std::uint64_t seed = 0; seed < 1200; ++seed) {
    Case drawn(seed);
    // The forecast of a call without sums names keys that sketches know nothing of.
    std::vector<Bytes> outputs;
    for (const TopHost& host : drawn.hosts) outputs.push_back(drawn.function.tally(host.rows(), drawn.function.keep));
    const Bytes forecast = seed % 2 == 0 ? th::testing::settle_outputs(outputs).value().forecast : Bytes();
    const abi::Budget budget = seed % 7 == 0 ? th::testing::tight_budget(12'000) : Limits().default_budget;
    const TopCall call = call_top(drawn.function, drawn.hosts, drawn.pick({0, 0, 2, 4}), budget, forecast);
    ASSERT_TRUE(call.partial) << seed << ": " << call.partial.error().detail;
    ASSERT_EQ(*call.partial, exact_top(drawn.function, drawn.hosts)) << seed;
    ASSERT_LE(call.focuses.size(), 4) << seed;

    ++ways[fmt::format("{} {}", drawn.function.is_local ? "local" : "spanning", way_of(drawn, call))];
  }
  EXPECT_EQ(ways.size(), 13);
  for (const auto& [way, calls] : ways) EXPECT_GE(calls, 8) << way;
}

TEST(TopSum, CallsThatStartFromTheLastGiveTheExactTop) {
  std::map<std::size_t, int> runs_with_a_guess;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    Case drawn(seed);
    for (TopHost& host : drawn.hosts) host.kept = std::make_shared<TopHost::Kept>();
    drawn.hosts[0].partitions[0].rows_for_each = drawn.pick({1, 1'000'000});
    Bytes guess;
    for (int round = 0; round < 8; ++round) {
      const TopCall call = call_top(drawn.function, drawn.hosts, drawn.pick({0, 0, 2}), Limits().default_budget, guess);
      ASSERT_LE(call.focuses.size(), 4) << seed;
      ++runs_with_a_guess[guess.empty() ? 0 : call.focuses.size()];
      guess = drawn.random() % 4 == 0 ? Bytes() : call.guess;
      ASSERT_EQ(call.partial, exact_top(drawn.function, drawn.hosts)) << seed << " in round " << round;
      if (drawn.random() % 4 == 0) drawn.function.keep = drawn.pick({1U, 3U, 10U});
      for (std::uint32_t number = 0; number < drawn.partitions; ++number) {
        Sums& rows = drawn.hosts[number % drawn.hosts.size()].partitions[number / drawn.hosts.size()].rows;
        rows.erase(rows.begin(), rows.begin() + std::min(std::ssize(rows), drawn.pick({0L, 2L, 30L, 300L})));
        std::ranges::copy(drawn.draw(drawn.pick({0, 2, 30, 200}), number), std::back_inserter(rows));
      }
    }
  }
  for (const char* probe : {"sums.top_packed", "sums.top_was_open", "sums.top_opened_further", "sums.opened_tidied"})
    EXPECT_GT(probe_counts()[probe], 50U) << probe;
  EXPECT_GT(runs_with_a_guess[1], 50);
  EXPECT_GT(runs_with_a_guess[2], 5);
}

TEST(TopSum, AGuessSparesTheNextCallItsSecondRunUntilItIsNotNeeded) {
  for (const auto [is_local, rows_for_each] : {std::pair(false, 1), {false, 1'000'000}, {true, 1}}) {
    const TopFunction function{.is_local = is_local};
    std::vector<TopHost> hosts(2, {.layout = function.watching({{7, 0}}, 4)});
    hosts[0].partitions = {{0, {{7, 90}}, {}, static_cast<std::uint64_t>(rows_for_each)}};
    hosts[1].partitions = {{1, {{2, 100}}}};
    const auto call_with = [&](const Bytes& guess) {
      return call_top(function, hosts, 0, Limits().default_budget, guess);
    };
    const TopCall first = call_with({});
    EXPECT_EQ(first.focuses.size(), 2);
    EXPECT_EQ(call_with(first.guess).focuses.size(), 1);

    ASSERT_NE(bucket_of(2, 4), bucket_of(3, 4));
    hosts[1].partitions[0].rows.emplace_back(3, 200);
    const TopCall with_a_newcomer = call_with(first.guess);
    EXPECT_EQ(sums_in(with_a_newcomer.partial.value()), (Sums{{3, 200}}));
    EXPECT_EQ(with_a_newcomer.focuses.size(), rows_for_each == 1 ? 1 : 2);
    EXPECT_FALSE(with_a_newcomer.focuses.back().wants_tallies);

    hosts[1].partitions[0].rows = {{2, 1}};
    EXPECT_EQ(call_with(first.guess).guess.empty(), !is_local);
  }
}

TEST(TopSum, ManyBucketsOfManyHostsAreOpenedIfTheyHaveFewRows) {
  const TopFunction function;
  for (const std::uint64_t rows_for_each : {1, 1'000'000}) {
    std::vector<TopHost> hosts(100, {.layout = function.watching({{7, 0}}, 10)});
    for (std::uint32_t at = 0; at < hosts.size(); ++at)
      hosts[at].partitions = {{at, {{7, 1}, {1000 + at, 200 + at}}, {}, rows_for_each}};
    const TopCall call = call_top(function, hosts, 10);
    EXPECT_EQ(sums_in(call.partial.value()), (Sums{{1099, 299}}));
    EXPECT_EQ(call.focuses.back().wants_tallies, rows_for_each > 1);
  }
}

TEST(TopSum, ThoseCallsShowAWrongBoundOrSum) {
  const auto count_wrong = [](const std::function<void(disclosure::TopSketch&)>& plant) {
    const auto tamper = [&](Bytes& bytes) {
      auto reply = decode<disclosure::Reply>(bytes).value();
      std::vector<disclosure::TopSketch> sketches = *reply.sketches;
      std::ranges::for_each(sketches, plant);
      reply.sketches.set(disclosure::kSketchLevel, std::move(sketches));
      bytes = encode(reply);
    };
    int wrong = 0;
    for (std::uint64_t seed = 0; seed < 1200 && wrong < 2; ++seed) {
      const Case drawn(seed);
      const TopCall call = call_top(drawn.function, drawn.hosts, 0, Limits().default_budget, {}, tamper);
      wrong += call.partial && *call.partial != exact_top(drawn.function, drawn.hosts) ? 1 : 0;
    }
    return wrong;
  };
  // Each is too low by a half at most.
  EXPECT_EQ(count_wrong([](auto& sketch) {
              for (char& code : sketch.buckets)
                code = static_cast<char>(std::max(static_cast<std::uint8_t>(code) - 16, 0));
            }),
            2);
  EXPECT_EQ(count_wrong([](auto& sketch) { sketch.ceiling /= 2; }), 2);
  EXPECT_EQ(count_wrong([](auto& sketch) {
              if (!sketch.sums.empty()) ++sketch.sums[0];
            }),
            2);
}

std::vector<TopHost> hosts_of(const std::shared_ptr<const TopLayout>& layout, const std::vector<Sums>& rows) {
  std::vector<TopHost> hosts;
  for (const Sums& own : rows) hosts.push_back({{{static_cast<std::uint32_t>(hosts.size()), own}}, layout});
  return hosts;
}

TEST(TopSum, BucketsAddUpWhereCeilingsWouldNot) {
  const TopFunction function;
  ASSERT_NE(bucket_of(1, 1), bucket_of(2, 1));
  const auto hosts = hosts_of(function.watching({{7, 0}}, 1), {{{7, 6}, {1, 4}}, {{7, 1}, {2, 5}}});
  const TopCall call = call_top(function, hosts, 0);
  EXPECT_EQ(sums_in(call.partial.value()), (Sums{{7, 7}}));
  EXPECT_EQ(call.focuses.size(), 1);
  EXPECT_EQ(call.costs.rounds + call.scans, 0);
}

TEST(TopSum, AShortTopSendsFewerBuckets) {
  const TopFunction function{.keep = 2};
  const auto hosts = hosts_of(function.watching({{7, 0}, {8, 0}}, 10, 10), {{{7, 60}, {1, 4}}, {{8, 50}, {2, 5}}});
  const TopCall call = call_top(function, hosts, 0, Limits().default_budget, {}, [](Bytes& reply) {
    EXPECT_EQ(decode<disclosure::Reply>(reply).value().sketches->at(0).buckets.size(), 256);
  });
  EXPECT_EQ(sums_in(call.partial.value()), (Sums{{7, 60}, {8, 50}}));
  EXPECT_EQ(call.focuses.size(), 1);
}

TEST(TopSum, AnUnwatchedKeyThatTiesWinsIfItIsSmaller) {
  for (const bool is_local : {false, true}) {
    const TopFunction function{.is_local = is_local};
    const TopCall call = call_top(function, hosts_of(function.watching({{7, 0}}, 4), {{{7, 9}}, {{2, 9}}}), 0);
    EXPECT_EQ(sums_in(call.partial.value()), (Sums{{2, 9}}));
    ASSERT_EQ(call.focuses.size(), 2);
    const disclosure::Opening& opening = call.focuses[1].openings.at(0);
    EXPECT_EQ(opening.floor, is_local ? 9 : 0);
    EXPECT_EQ(opening.buckets, is_local ? TallyRows() : TallyRows{bucket_of(2, 4)});
  }
}

TEST(TopSum, AWatchedKeyWithoutRowsIsInNoAnswer) {
  for (const bool is_local : {false, true}) {
    const TopFunction function{.is_local = is_local, .keep = 2};
    const auto hosts = hosts_of(function.watching({{7, 0}, {8, 0}}, 4), {{{7, 9}}, {{2, -9}}});
    EXPECT_EQ(sums_in(call_top(function, hosts, 0).partial.value()), (Sums{{2, -9}, {7, 9}}));
  }
}

TEST(TopSum, SumsOfHostsMayPass64Bits) {
  const TopFunction function;
  const auto hosts = hosts_of(function.watching({{7, 0}}, 4), std::vector<Sums>(3, {{7, INT64_MAX / 2 + 9}, {8, 1}}));
  for (const std::size_t cell : {0, 3}) EXPECT_EQ(call_top(function, hosts, cell).partial, exact_top(function, hosts));
}

TEST(TopSum, AFocusIsWithdrawnForWholeTalliesAndNeverComesBack) {
  const Bytes least = withdrawn(with_focus({}, {.wants_keys = true}));
  EXPECT_EQ(focus_of(least), Focus{.wants_tallies = true});
  EXPECT_EQ(withdrawn(least), least);
  EXPECT_EQ(withdrawn(encode(disclosure::Forecast{.leads = {{}}})), "");
}

TEST(TopCells, RoundedBucketsStayUpperBoundsInHalfTheBytes) {
  std::mt19937_64 random(1);
  const TopFunction function;
  const auto layout = function.watching({{7, 0}}, 6);
  const TopLayout::Top& top = layout->tops()[0];
  for (int bits = 16; bits < 50; ++bits) {
    std::vector<TopCells> exact(5, TopCells(*layout));
    for (TopCells& member : exact) {
      Sums rows(200);
      for (auto& row : rows) row = {random() % 300, random() >> (64 - bits)};
      ASSERT_TRUE(function.emit(rows, [&](const Emitted& emitted) { return member.add(emitted, 1); }));
    }
    std::vector<TopCells> rounded = exact;
    std::vector<TopCells*> members;
    for (TopCells& member : rounded) members.push_back(&member);
    ASSERT_TRUE(TopCells::round_up_buckets(members));
    TopCells prefix(*layout);
    Bytes last;
    prefix.write(last, /*fine=*/true);
    for (std::size_t at = 0; at < exact.size(); ++at) {
      Bytes record;
      ASSERT_TRUE(prefix.add(rounded[at]));
      prefix.write(record, /*fine=*/true);
      EXPECT_LT(record.size(), 2 * layout->cells() + 16);
      TopCells read(*layout);
      ASSERT_TRUE(read.add(record, 1) && read.add(std::exchange(last, record), -1));
      EXPECT_EQ(read.cells()[top.first_cell], exact[at].cells()[top.first_cell]);
      for (std::size_t cell = top.first_bucket(); cell < layout->cells(); ++cell) {
        ASSERT_GE(read.cells()[cell], exact[at].cells()[cell]);
        ASSERT_LE(read.cells()[cell], exact[at].cells()[cell] + (std::int64_t{1} << bits) / 100);
      }
    }
  }
}

TEST(TopCells, TheHighestBucketFollowsEachChange) {
  std::mt19937_64 random(1);
  const TopFunction function;
  const auto layout = function.watching({{7, 0}}, 3);
  TopCells cells(*layout);
  Sums rows;
  for (int step = 0; step < 2000; ++step) {
    const bool adds = rows.empty() || random() % 2 == 0;
    if (adds) rows.emplace_back(random() % 30, static_cast<std::int64_t>(random() % 100) - 10);
    if (!adds) std::swap(rows.back(), rows[random() % rows.size()]);
    const auto add = [&](const Emitted& emitted) { return cells.add(emitted, adds ? 1 : -1); };
    ASSERT_TRUE(function.emit(std::span(rows).last(1), add));
    if (!adds) rows.pop_back();
    if (random() % 3 == 0) continue;
    ASSERT_EQ(cells.highest_bucket(0), std::ranges::max(cells.cells().subspan(layout->tops()[0].first_bucket())))
        << step;
  }
}

TEST(TopSlots, ALexiconRemembersThoseOfEachListAsItGrows) {
  const TopFunction function{.keys = TopFunction::Keys::texts};
  const std::array layouts{function.watching({{7, 0}, {8, 0}}, 4), function.watching({{8, 0}, {900, 0}}, 6)};
  Lexicon lexicon(1_MiB);
  std::mt19937_64 random(1);
  for (std::uint64_t round = 1; round < 40; ++round) {
    std::vector<std::string> strings(100);
    for (std::string& text : strings) text = std::to_string(random() % (30 * round));
    const std::vector<std::string_view> texts(strings.begin(), strings.end());
    std::vector<std::uint32_t> codes(texts.size());
    ASSERT_TRUE(lexicon.number(texts, codes));
    const std::vector<std::int64_t> keys(codes.begin(), codes.end());
    const std::span<const std::int64_t> tally(keys);
    const EmittedTexts::Dictionary dictionary{0, lexicon.bounds(), lexicon.bytes(), round, &lexicon};
    const TopLayout::Top& top = layouts[random() % 2]->tops()[0];
    Slots slots{};
    Slots expected{};
    place(top, {.keys = {&tally, 1}, .texts = {{&dictionary, 1}, lexicon.codes()}}, nullptr, slots);
    top.list.place(texts, expected.data());
    ASSERT_EQ(slots, expected);
  }
}

TEST(TopSum, JoinedBucketsHoldAllTheirKeys) {
  const TopFunction function;
  const auto layout = function.watching({{7, 0}}, 2, 2);
  std::array<std::int64_t, 4> key_in{};
  for (std::int64_t key = 8; key < 40; ++key) key_in[bucket_of(key, 2)] = key;
  for (const std::int64_t outsider : key_in) {
    const auto hosts = hosts_of(layout, {{{7, 9}, {outsider, 5}}, {{outsider, 5}}});
    EXPECT_EQ(sums_in(call_top(function, hosts, 0).partial.value()), (Sums{{outsider, 10}}));
  }
}

TEST(TopCells, RefusesDamagedRecords) {
  const TopFunction function{.measures = 2};
  const auto layout = function.watching({{7, 0}, {8, 0}}, 3);
  TopCells cells(*layout);
  ASSERT_TRUE(
      function.emit(Sums{{7, 70'000}, {9, 500}}, [&](const Emitted& emitted) { return cells.add(emitted, 1); }));
  for (const bool fine : {false, true}) {
    Bytes record;
    cells.write(record, fine);
    for (std::size_t size = 0; size <= record.size(); ++size)
      EXPECT_EQ(TopCells(*layout).add(record.substr(0, size), 1).has_value(), size == record.size());
    for (const int form : {0, 3, 16, 0xff}) {
      record[0] = static_cast<char>(form);
      EXPECT_FALSE(TopCells(*layout).add(record + Bytes(4096, 1), 1));
    }
  }
}

}  // namespace
}  // namespace th::sums::testing
