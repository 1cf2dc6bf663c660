// row() and key(), which add to a Partial through imports, against partition(), which holds its own.

#include <gmock/gmock.h>

#include <functional>
#include <random>

#include "fake_turns.h"

namespace tallyhost::test {
namespace {

using testing::HasSubstr;

template <class Key>
constexpr PartitionColumn<"shapes.id", Key> id;
constexpr Column<"shapes.name", std::string> name;
constexpr Column<"shapes.land", std::optional<std::string>> land;
constexpr Column<"shapes.amount", std::int64_t> amount;
constexpr Column<"shapes.grade", std::optional<std::int32_t>> grade;
constexpr Column<"shapes.weight", double> weight;
constexpr Column<"shapes.open", bool> open;

struct Everything {
  Count count;
  Sum<> sum;
  Min<> least;
  Max<double> most;
  Sum<double> mass;
  Histogram<-100, 0, 100> sizes;
  ApproxQuantiles<> amounts;
  ApproxQuantiles<double> weights;
  ApproxDistinct names;
  std::array<Count, 2> by_state;
  std::array<Sum<>, 20> by_remainder;
  // Not in the order of their addresses.
  TH_FIELDS(sum, count, least, most, mass, sizes, amounts, weights, by_remainder, names, by_state)
};

template <class Key>
struct Adding {
  struct Args {
    std::int64_t k = 1;
    std::int64_t copies = 1;
    TH_FIELDS(k, copies)
  };
  struct Partial {
    Everything all;
    Tally<std::string, Everything> by_name;
    Tally<std::tuple<std::optional<std::string>, bool>, Count> by_pair;
    Tally<std::optional<std::string>, Min<std::int32_t>> by_land;
    Top<std::int64_t, Sum<>> spread;
    Top<std::string, Sum<double>> heaviest;
    LocalTop<id<Key>, Everything> best;
    List<std::tuple<std::string, std::int64_t>> large;
    TH_FIELDS(by_name, all, by_pair, by_land, spread, heaviest, best, large)
  };

  static void rank(const Args& args, Partial& out) {
    out.spread.keep(args.k);
    out.heaviest.keep(args.k);
    out.best.keep(args.k + 1);
  }

  // References outlive many later entries.
  static void add(const Args& args, const auto& key, const auto& cells, Partial& out) {
    const auto& [its_name, its_land, its_amount, its_grade, its_weight, is_open] = cells;
    std::vector<Sum<>*> spread;
    Everything& best = out.best[key];
    for (std::int64_t i = 0; i < args.copies; ++i) spread.push_back(&out.spread[its_amount % 50 + i]);
    for (Everything* const each : {&out.all, &out.by_name[its_name], &best, &out.by_name[its_name.str() + "!"]}) {
      each->count.add(its_grade);
      each->sum += its_amount;
      each->least.add(its_grade);
      each->most.add(its_weight);
      each->mass += its_weight;
      each->sizes.add(its_amount);
      each->amounts.add(its_amount);
      each->weights.add(its_weight);
      each->names.add(its_land);
      ++each->by_state[is_open ? 1 : 0];
      each->by_remainder[static_cast<std::uint64_t>(its_amount) % 20] += its_amount;
    }
    for (Sum<>* const sum : spread) *sum += its_amount;
    ++out.by_pair[std::tuple(its_land, is_open)];
    out.by_land[its_land].add(its_grade);
    if (its_name.starts_with("n1") || its_name == "n2") out.heaviest[its_name] += its_weight;
    if (its_amount % 7 == 0) out.large.push_back({its_name.str(), its_amount});
  }

  static Response reduce(const Args& /*args*/, const Partial& all) {
    return json(std::vector<Json>{all.spread, all.heaviest, all.best.keys()});
  }
};

template <class Key>
struct ByPartition : Adding<Key> {
  using Base = Adding<Key>;
  static void partition(const typename Base::Args& args, Rows<id<Key>, name, land, amount, grade, weight, open> rows,
                        typename Base::Partial& out) {
    for (const auto row : rows) Base::add(args, std::get<0>(row), detail::without_first(row), out);
  }
};

template <class Key>
struct ByRow : Adding<Key> {
  using Base = Adding<Key>;
  static void row(const typename Base::Args& args, tallyhost::Row<id<Key>, name, land, amount, grade, weight, open> row,
                  typename Base::Partial& out) {
    Base::add(args, std::get<0>(row), detail::without_first(row), out);
  }
};

template <class Key>
struct ByKey : Adding<Key> {
  using Base = Adding<Key>;
  static void key(const typename Base::Args& args, Group<id<Key>, name, land, amount, grade, weight, open> rows,
                  typename Base::Partial& out) {
    for (const auto row : rows) Base::add(args, rows.key(), row, out);
  }
};

template <class Key>
std::vector<Partition> random_rows(std::mt19937_64& random) {
  const auto below = [&](std::uint64_t limit) { return static_cast<std::int64_t>(random() % limit); };
  const auto or_null = [&](const Cell& cell) { return below(3) == 0 ? Cell() : cell; };
  std::vector<Partition> partitions(1 + below(4), Partition(1));
  for (std::int64_t left = below(150), ids = 1 + below(20); left > 0; --left) {
    const std::int64_t n = below(ids);
    const std::int64_t value = static_cast<std::int64_t>(random()) >> below(64);
    partitions[n % partitions.size()][0].push_back(
        {std::is_same_v<Key, std::string> ? Cell(std::to_string(n)) : Cell(n - 3),
         below(9) == 0 ? "" : "n" + std::to_string(below(40)), or_null(std::string(below(40), '\0')), value,
         or_null(below(9) - 4), std::ldexp(static_cast<double>(value), static_cast<int>(below(200)) - 100), below(2)});
  }
  return partitions;
}

template <class Key>
class Shapes : public testing::Test {};
using KeyTypes = testing::Types<std::int32_t, std::string>;
TYPED_TEST_SUITE(Shapes, KeyTypes);

TYPED_TEST(Shapes, GiveTheSameBytesForEveryMeasure) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    std::mt19937_64 random(seed);
    const auto partitions = random_rows<TypeParam>(random);
    const typename Adding<TypeParam>::Args args{static_cast<std::int64_t>(1 + seed % 5), seed % 3 == 0 ? 100 : 2};
    const Split split{.hosts = 1 + seed % 2};
    const auto outcome = [&]<class Stage>(Stage /*stage*/) {
      return std::pair(run_partitions(detail::call_stage<Stage>(args), partitions, split),
                       answer<Stage>(partitions, args, split));
    };
    const auto expected = outcome(ByPartition<TypeParam>());
    ASSERT_EQ(outcome(ByRow<TypeParam>()), expected) << "seed " << seed;
    ASSERT_EQ(outcome(ByKey<TypeParam>()), expected) << "seed " << seed;
  }
}

constexpr PartitionColumn<"owners.id", std::int64_t> owner_id;
constexpr Column<"owners.segment", std::string> segment;
using Sales = Group<id<std::int64_t>, name, amount>;
using Owners = Group<owner_id, segment>;

// A stage whose key() is whatever `body` holds.
struct Joining {
  using Args = NoArgs;
  struct Partial {
    Top<std::string, Sum<>> sums;
    LocalTop<owner_id> own;
    Everything all;
    List<std::int64_t> list;
    TH_FIELDS(sums, own, all, list)
  };
  using Body = std::function<void(Sales, Owners, Partial&)>;
  static inline Body body;
  static void key(Sales& sales, const Owners& owners, Partial& out) { body(sales, owners, out); }
  static Response reduce(const Args& /*args*/, const Partial& all) { return json(all.sums); }
};

// The answer, or the message of the refusal.
template <class Stage>
std::string outcome(const Partition& partition) {
  try {
    return answer<Stage>({partition});
  } catch (const Failed& failure) {
    return failure.what();
  }
}

std::string join(const Joining::Body& body, const Table& sales = {{1, "a", 10}, {2, "b", 20}, {1, "c", 30}}) {
  Joining::body = body;
  return outcome<Joining>({sales, {{1, "retail"}, {3, "trade"}}});
}

TEST(Key, RunsForTheKeysOfEitherTable) {
  EXPECT_EQ(join([](Sales sales, Owners owners, auto& out) {
              const auto owner = owners.only();
              std::string story = std::to_string(sales.key()).append(owner ? std::get<0>(*owner) : "none");
              for (const auto& [its_name, its_amount] : sales.all()) story += its_name;
              out.sums[story] += (sales.empty() ? 100 : 0) + (owners.empty() ? 10 : 0) + owners.key();
            }),
            R"({"3trade":103,"2noneb":12,"1retailac":1})");
}

TEST(Key, CanReadItsOwnTalliesAndKeepViews) {
  EXPECT_EQ(join([](Sales sales, Owners /*owners*/, auto& out) {
              Top<std::string> own;
              own.keep(1);
              std::vector<std::string_view> names;
              for (auto [its_name, its_amount] : sales) {
                own[its_name] += its_amount;
                names.push_back(its_name);
              }
              for (const auto& [best, sum] : own) out.sums[std::string(names.front()) + best] += sum.narrow();
            }),
            R"({"ac":30,"bb":20})");
}

TEST(Key, ViewsOfRowsInMemoryLastUntilItReturns) {
  EXPECT_EQ(join([](Sales sales, Owners /*owners*/, auto& out) {
              std::vector<std::string_view> names;
              for (auto [its_name, its_amount] : sales.distinct()) names.push_back(its_name);
              for (const std::string_view each : names) out.sums[each] += 1;
            }),
            R"({"a":1,"b":1,"c":1})");
}

TEST(Key, EveryReadOfThePartialIsRefusedByName) {
  const std::vector<std::function<void(Joining::Partial&)>> reads{
      [](auto& out) { out.sums["a"].value(); },
      [](auto& out) { out.sums["a"].narrow(); },
      [](auto& out) { out.sums.find("a"); },
      [](auto& out) { out.sums.size(); },
      [](auto& out) { std::ignore = out.sums.empty(); },
      [](auto& out) { out.sums.keys(); },
      [](auto& out) { out.sums.begin(); },
      [](auto& out) { out.sums.end(); },
      [](auto& out) { out.list.value(); },
      [](auto& out) { out.all.count.value(); },
      [](auto& out) { out.all.least.value(); },
      [](auto& out) { out.all.mass.value(); },
      [](auto& out) { out.all.sizes.value(); },
      [](auto& out) { out.all.amounts.quantile(0.5); },
      [](auto& out) { out.all.names.value(); },
      [](auto& out) { log_line(out.all.by_state); },
  };
  for (const auto& read : reads) {
    EXPECT_THAT(join([&](Sales /*sales*/, Owners /*owners*/, auto& out) { read(out); }),
                HasSubstr("Joining::key() reads its Partial"))
        << &read - reads.data();
  }
}

TEST(Key, OtherMistakesSayWhatToWrite) {
  EXPECT_THAT(join([](Sales, Owners, auto& out) { out.sums.keep(1); }), HasSubstr("static void rank("));
  EXPECT_THAT(join([](Sales sales, Owners, auto&) { sales.only(); }), HasSubstr("only() on a Group with several"));
  EXPECT_THAT(join([](Sales sales, Owners, auto&) { sales.all(), sales.all(); }), HasSubstr("only once"));
  EXPECT_THAT(join([](Sales, Owners owners, auto&) { *owners.begin(); }), HasSubstr("test empty() first"));
  EXPECT_THAT(join([](Sales sales, Owners, auto& out) { out.own[sales.key() + 1] += 1; }), HasSubstr("Use Top"));
  const auto nested = [](Sales sales, Owners, auto&) {
    for ([[maybe_unused]] auto outer : sales) sales.all();
  };
  EXPECT_THAT(join(nested), HasSubstr("only once"));
}

TEST(Key, EveryUseOfATextPastItsRowIsRefused) {
  const std::vector<std::function<void(const Text&, Joining::Partial&)>> uses{
      [](auto& text, auto& out) { out.sums[text] += 1; },
      [](auto& text, auto& out) { out.sums[text.str()] += 1; },
      [](auto& text, auto& out) { out.sums[text.view()] += 1; },
      [](auto& text, auto& out) { out.sums[""] += text == "a"; },
      [](auto& text, auto& out) { out.sums[""] += text.empty(); },
      [](auto& text, auto& out) { out.sums[""] += text.contains("a"); },
      [](auto& text, auto& out) { out.all.names.add(text); },
  };
  for (const auto& use : uses) {
    const auto body = [&](Sales sales, Owners /*owners*/, auto& out) {
      std::optional<Text> last;
      for (auto [its_name, its_amount] : sales) {
        if (last) use(*last, out);
        last = its_name;
      }
    };
    EXPECT_THAT(join(body), HasSubstr("kept a Text past its row")) << &use - uses.data();
  }
}

TEST(Key, LookingAtTheStringsOfManyRowsTakesNoMemory) {
  const auto body = [](Sales sales, Owners /*owners*/, auto& out) {
    for (auto [its_name, its_amount] : sales) out.sums["x"] += its_name.ends_with("x");
  };
  EXPECT_EQ(join(body, Table(10'000, {1, std::string(100, 'x'), 0})), R"({"x":10000})");
  EXPECT_LT(most_reserved_bytes(), 1000);
}

struct TwoTables {
  struct Args {
    std::int64_t factor = 3;
    std::int64_t k = 2;
    TH_FIELDS(factor, k)
  };
  struct Partial {
    LocalTop<owner_id> sums;
    TH_FIELDS(sums)
  };
  using Sale = tallyhost::Row<amount, name, id<std::int64_t>>;
  using Owner = tallyhost::Row<owner_id, segment>;
  using Inputs = std::tuple<Sale, Owner>;

  static std::int64_t row_args(const Args& args) { return args.factor; }
  static void rank(const Args& args, Partial& out) { out.sums.keep(args.k); }
  static void row(std::int32_t factor, Sale row, Partial& out) {
    auto [its_amount, its_name, key] = row;
    out.sums[its_name == "wrong" ? key + 1 : key] += its_amount * factor;
  }
  static void row(const Owner& row, Partial& out) { out.sums[std::get<0>(row)] += std::get<1>(row).size(); }
  static Response reduce(const Args& /*args*/, const Partial& all) { return json(all.sums); }
};

TEST(Row, OneForEachTableAddsToOnePartial) {
  EXPECT_EQ(detail::StageAdapter<TwoTables>::kRegistered.entry.description().stage.inputs.at(0).columns.at(0).name,
            "id");
  EXPECT_EQ(outcome<TwoTables>({{{1, "a", 10}, {2, "b", 1}}, {{1, "retail"}, {3, "trade"}}}), R"({"1":36,"3":5})");
  EXPECT_THAT(outcome<TwoTables>({{{1, "wrong", 10}}, {}}), HasSubstr("TwoTables::row() is wrong: a LocalTop got"));
  EXPECT_THROW(answer<TwoTables>({{{{1, "a", 10}}, {}}}, {.factor = INT64_MAX}), Failed);
}

struct OneWithoutItsKey : TwoTables {
  using Inputs = std::tuple<tallyhost::Row<amount>, Owner>;

  static void row(tallyhost::Row<amount> row, Partial& out) {
    if (const auto [its_amount] = row; its_amount != 0) out.sums[its_amount] += 1;
  }
  static void row(Owner row, Partial& out) { TwoTables::row(row, out); }
};

TEST(Row, OneThatDoesNotReadItsKeyCannotAddToALocalTop) {
  EXPECT_EQ(outcome<OneWithoutItsKey>({{{0}}, {{1, "retail"}}}), R"({"1":6})");
  EXPECT_THAT(outcome<OneWithoutItsKey>({{{1}}, {{1, "retail"}}}), HasSubstr("a LocalTop got"));
}

TEST(Row, CallsWithAnotherKShipTheSameArguments) {
  const detail::StageCall call = detail::call_stage<TwoTables>({.k = 7});
  EXPECT_EQ(call.args, detail::call_stage<TwoTables>({.k = 9}).args);
  EXPECT_EQ(call.ranks.at(0).keep, 7);
}

struct AddsInRank : Joining {
  static void rank(const Args& /*args*/, Partial& out) { out.all.mass += 1.0; }
};

TEST(Rank, MayNotAdd) { EXPECT_THAT(outcome<AddsInRank>({{}, {}}), HasSubstr("AddsInRank::rank() adds to all")); }

TEST(TurnHeap, GivesAlignedRoomOfItsOwnAndUsesFreedRoomAgain) {
  const auto body = [](Sales /*sales*/, Owners /*owners*/, auto& /*out*/) {
    std::mt19937 random(1);
    std::array<std::span<char>, 50> rooms{};
    for (int step = 0; step < 20'000; ++step) {
      const std::size_t i = random() % rooms.size();
      ASSERT_EQ(std::ranges::count(rooms[i], static_cast<char>(i)), rooms[i].size());
      detail::release(rooms[i].data());
      const std::size_t size_bytes = random() % 500;
      const std::size_t alignment = step % 1000 == 0 ? 256 : 16;
      rooms[i] = {static_cast<char*>(detail::allocate(size_bytes, alignment)), size_bytes};
      ASSERT_EQ(reinterpret_cast<std::uintptr_t>(rooms[i].data()) % alignment, 0);
      std::ranges::fill(rooms[i], static_cast<char>(i));
    }
  };
  EXPECT_EQ(join(body), "{}");
  EXPECT_LT(most_reserved_bytes(), 64 << 10);
}

}  // namespace
}  // namespace tallyhost::test
