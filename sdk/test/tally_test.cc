#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "fake_host.h"

namespace tallyhost::test {
namespace {

constexpr PartitionColumn<"t.id", std::int64_t> id;
constexpr Column<"t.name", std::string> name;
constexpr Column<"t.other", std::optional<std::string>> other;
constexpr Column<"t.amount", std::int64_t> amount;

enum class Style : std::uint8_t { slices, rows, both };

struct Options {
  std::int64_t k = 1;
  Style style = Style::slices;
  TH_FIELDS(k, style)
};

// Sums `amount` by the column Key into an Into.
template <class Into, auto Key>
struct Summing {
  using Args = Options;
  struct Partial {
    Into sums;
    TH_FIELDS(sums)
  };
  static void partition(const Args& args, Rows<Key, amount> rows, Partial& out) {
    if constexpr (requires { out.sums.keep(1); }) out.sums.keep(args.k);
    std::size_t chunks = 0;
    for (auto [keys, amounts] : rows.chunks()) {
      if (args.style == Style::slices || (args.style == Style::both && ++chunks % 3 != 0)) {
        out.sums.add(keys, amounts);
      } else {
        for (std::size_t i = 0; i < keys.size(); ++i) out.sums[keys[i]] += amounts[i];
      }
    }
  }
  static Response reduce(const Args& /*args*/, const Partial& all) { return json(table(all.sums, "key", "sum")); }
};

template <class Key>
std::string expected(const std::vector<Partition>& partitions, std::optional<std::size_t> k = {}) {
  std::map<Key, Int128> sums;
  for (const Partition& partition : partitions) {
    for (const Row& row : partition[0]) sums[std::get<Key>(row[0])] += std::get<std::int64_t>(row[1]);
  }
  std::vector<std::pair<Key, Int128>> list(sums.begin(), sums.end());
  if (k) std::ranges::sort(list, {}, [](const auto& each) { return std::pair(-each.second, each.first); });
  list.resize(std::min(list.size(), k.value_or(SIZE_MAX)));
  return Json(table(list, "key", "sum")).text();
}

// Rows of many shapes: dense, sparse and extreme keys, no key in two partitions unless `shared`, and any amounts.
struct RandomCase {
  RandomCase(std::uint64_t seed, bool shared) : random(seed) {
    const std::uint64_t keys = pick({1, 7, 300, 6000, 90'000});
    const std::uint64_t stride = pick({1, 1, 3, 1 << 20, 0x9e3779b97f4a7c15});
    const std::uint64_t first = pick({0, 1000, -50ULL, INT64_MAX - 40, 1ULL << 31});
    const std::uint64_t bits = pick({2, 12, 12, 28, 34, 40, 64});
    const std::int64_t shift = static_cast<std::int64_t>(pick({0, 0, 1, 3, -3ULL}));
    partitions.resize(pick({1, 3, 12, 600}), Partition(1));
    for (std::size_t i = 0; i < partitions.size(); ++i) {
      for (std::uint64_t left = pick({0, 30, 9000, 36'000}) / partitions.size(); left > 0; --left) {
        const std::uint64_t rank = random() % (1 + random() % keys) + (random() % 2000 == 0 ? 50 * keys : 0);
        const std::uint64_t key = first + (shared ? rank : rank * partitions.size() + i) * stride;
        const auto value =
            static_cast<std::int64_t>(random()) >> (64 - (random() % 50 == 0 ? bits : std::min(bits, pick({12, 64}))));
        partitions[i][0].push_back({static_cast<std::int64_t>(key), bits == 64 ? value : value + shift});
      }
    }
    options = {static_cast<std::int64_t>(pick({1, 5, 200})), static_cast<Style>(pick({0, 0, 0, 1, 2}))};
    split = {pick({1, 1, 2, 5}), pick({97, 2048, 2048})};
  }
  std::uint64_t pick(std::initializer_list<std::uint64_t> choices) {
    return choices.begin()[random() % choices.size()];
  }

  std::mt19937_64 random;
  std::vector<Partition> partitions;
  Options options;
  Split split;
};

TEST(Tally, EqualsAnOrderedMapOnRandomIntegerKeys) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    const RandomCase made(seed, true);
    ASSERT_EQ((answer<Summing<Tally<std::int64_t, Sum<>>, id>>(made.partitions, made.options, made.split)),
              expected<std::int64_t>(made.partitions))
        << "seed " << seed;
    ASSERT_EQ((answer<Summing<Top<std::int64_t>, id>>(made.partitions, made.options, made.split)),
              expected<std::int64_t>(made.partitions, made.options.k))
        << "seed " << seed;
  }
}

TEST(LocalTop, EqualsSortingOnRandomRows) {
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    const RandomCase made(seed, false);
    ASSERT_EQ((answer<Summing<LocalTop<id>, id>>(made.partitions, made.options, made.split)),
              expected<std::int64_t>(made.partitions, made.options.k))
        << "seed " << seed;
  }
}

TEST(Tally, EqualsAnOrderedMapOnRandomStringKeys) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    RandomCase made(seed, true);
    for (Partition& partition : made.partitions) {
      for (Row& row : partition[0]) row[0] = std::to_string(std::get<std::int64_t>(row[0]));
    }
    ASSERT_EQ((answer<Summing<Tally<std::string, Sum<>>, name>>(made.partitions, made.options, made.split)),
              expected<std::string>(made.partitions))
        << "seed " << seed;
    ASSERT_EQ((answer<Summing<Top<std::string>, name>>(made.partitions, made.options, made.split)),
              expected<std::string>(made.partitions, made.options.k))
        << "seed " << seed;
  }
}

TEST(LocalTop, SumThatCrossesTheBarManyTimesCountsOnceAtItsLastValue) {
  Table swings;
  for (int i = 0; i < 1001; ++i) swings.push_back({50, i % 2 == 0 ? 500 : -500});
  swings.insert(swings.end(), {{51, 900}, {51, -899}});
  const Table first{{1, 100}, {2, 101}, {3, 102}, {4, 103}};
  EXPECT_EQ((answer<Summing<LocalTop<id>, id>>({{swings}, {first}}, {2})),
            R"([{"key":50,"sum":500},{"key":4,"sum":103}])");
}

TEST(LocalTop, KeyInTwoPartitionsIsReported) {
  EXPECT_THROW((answer<Summing<LocalTop<id>, id>>({{{{1, 5}}}, {{{1, 6}}}}, {5})), Failed);
}

struct Pairs {
  using Args = Options;
  struct Partial {
    Tally<std::tuple<std::string, std::optional<std::string>>, Count> pairs;
    Tally<std::string, Sum<>> first, second;
    TH_FIELDS(pairs, first, second)
  };
  static void partition(const Args& /*args*/, Rows<name, other> rows, Partial& out) {
    for (auto [left, right] : rows) ++out.pairs[std::tuple(left, right)];
    out.first["same"] += 1;
    out.second["same"] += 10;
  }
  static Response reduce(const Args& /*args*/, const Partial& all) {
    return json({{"pairs", all.pairs.keys()}, {"first", all.first}, {"second", all.second}});
  }
};

TEST(Tally, N7_TuplesWithEqualBytesAndOneKeyInTwoTalliesStayApart) {
  using namespace std::string_literals;
  const std::vector<Partition> partitions{{{{"ab", "c"}, {"a", ""}, {"a\0"s, ""}}},
                                          {{{"a", "bc"}, {"a", {}}, {"a", "\0"s}}}};
  EXPECT_EQ(answer<Pairs>(partitions, {}, {.hosts = 2}),
            R"({"pairs":[["a",null],["a",""],["a","\u0000"],["a","bc"],["a\u0000",""],["ab","c"]],)"
            R"("first":{"same":2},"second":{"same":20}})");
}

struct SameHash {
  std::uint64_t operator()(const auto& /*key*/) const { return UINT64_MAX; }
};

TEST(KeyIndex, N7_KeysWithEqualHashesStayApart) {
  detail::IntIndex<SameHash> integers;
  detail::BytesIndex<SameHash> strings;
  for (int pass = 0; pass < 2; ++pass) {
    for (std::uint32_t i = 0; i < 300; ++i) {
      EXPECT_EQ(integers.insert(std::int64_t{i} << 40), i);
      EXPECT_EQ(strings.insert(std::to_string(i)), i);
    }
  }
  EXPECT_FALSE(integers.find(1));
  EXPECT_FALSE(strings.find("300"));
}

TEST(KeyIndex, SpreadsKeysThatStepEvenly) {
  for (const std::int64_t step : {1LL, 1000LL, 832'040LL, 2'971'215'073LL, 1LL << 22, 1LL << 48}) {
    std::set<std::uint64_t> slots;
    for (std::int64_t i = 0; i < 4096; ++i) slots.insert(detail::QuickHash{}(i * step) >> 50);
    EXPECT_GT(slots.size(), 3400) << step;
  }
}

struct CountedHash {
  static inline std::size_t calls = 0;
  std::uint64_t operator()(const auto& key) const {
    if (++calls > 2'000'000) throw Failed("the table is rebuilt too often");
    return detail::QuickHash{}(key);
  }
};

TEST(KeyIndex, GrowsWithAFewHashesAKey) {
  detail::IntIndex<CountedHash> integers;
  detail::BytesIndex<CountedHash> strings;
  for (std::uint32_t i = 0; i < 300'000; ++i) {
    ASSERT_EQ(integers.insert(std::int64_t{i} * 1000), i);
    ASSERT_EQ(strings.insert(std::to_string(i)), i);
  }
}

struct Visits {
  struct Visit {
    std::int64_t rows = 0;
    std::vector<std::string> names;
    TH_FIELDS(rows, names)
  };
  using Args = Options;
  struct Partial {
    List<Visit> visits;
    TH_FIELDS(visits)
  };
  static void partition(const Args& /*args*/, Rows<name> rows, Partial& out) {
    Visit visit;
    for (auto [text] : rows) visit.names.emplace_back(text);
    visit.rows = std::ssize(visit.names);
    out.visits.push_back(visit);
  }
  static Response reduce(const Args& /*args*/, const Partial& all) { return json(all.visits); }
};

TEST(List, GivesEachPartitionsItemInOneOrderWithRepeats) {
  EXPECT_EQ(answer<Visits>({{{{"b"}, {"a"}}}, {{{"z"}}}, {{{"z"}}}}, {}, {.hosts = 2}),
            R"([{"rows":1,"names":["z"]},{"rows":1,"names":["z"]},{"rows":2,"names":["b","a"]}])");
}

struct FirstOfEach {
  using Args = Options;
  struct Partial {
    Tally<std::tuple<std::int64_t, std::string>, Sum<>> firsts;
    TH_FIELDS(firsts)
  };
  static void partition(const Args& /*args*/, Groups<id, amount> groups, Lookup<id, name> names, Partial& out) {
    for (auto [key, rows] : groups) {
      const auto* const found = names.find(key);
      auto [first] = *rows.begin();
      out.firsts[std::tuple(key, found != nullptr ? std::get<0>(*found) : "none")] += first;
    }
  }
  static Response reduce(const Args& /*args*/, const Partial& all) {
    return json(table(all.firsts, "id", "name", "first"));
  }
};

TEST(Groups, SpanChunksSkipUnreadRowsAndJoin) {
  const Table rows{{1, 10}, {1, 11}, {1, 12}, {2, 20}, {3, 30}, {3, 31}};
  EXPECT_EQ(answer<FirstOfEach>({{rows, {{3, "c"}, {9, "x"}, {1, "a"}}}, {{}, {}}}, {}, {.chunk_rows = 2}),
            R"([{"id":1,"name":"a","first":10},{"id":2,"name":"none","first":20},{"id":3,"name":"c","first":30}])");
  EXPECT_THROW(answer<FirstOfEach>({{rows, {{1, "a"}, {1, "b"}}}}), Failed);
}

}  // namespace
}  // namespace tallyhost::test
