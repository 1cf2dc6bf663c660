// Mistakes that the SDK must refuse or survive, and the right code nearest to each, on random rows.

#include <gmock/gmock.h>

#include <functional>
#include <map>
#include <random>

#include "fake_host.h"

namespace tallyhost::test {
namespace {

using testing::HasSubstr;
using Sums = Tally<std::int64_t, Sum<>>;

template <class Key>
constexpr PartitionColumn<"sales.card", Key> card;
template <class Key>
constexpr Column<"sales.shop", Key> shop;
constexpr Column<"sales.amount", std::int64_t> amount;
template <class Key>
constexpr PartitionColumn<"kinds.id", Key> id;
constexpr Column<"kinds.kind", std::int64_t> kind;

template <class Key>
using Sales = Rows<card<Key>, shop<Key>, amount>;
template <class Key>
using CardSales = Group<card<Key>, shop<Key>, amount>;
template <class Key>
using CardKinds = Group<id<Key>, kind>;

// A stage whose function is whatever `body` holds.
template <class Into, class... Inputs>
struct WithBody {
  using Args = NoArgs;
  struct Partial {
    Into into;
    TH_FIELDS(into)
  };
  using Body = std::function<void(Inputs&..., Into&)>;
  static inline Body body;
  static Response reduce(const Args& /*args*/, const Partial& all) { return json(table(all.into, "key", "sum")); }
};

template <class Into, class... Inputs>
struct Running : WithBody<Into, Inputs...> {
  using Base = WithBody<Into, Inputs...>;
  static void partition(Inputs... inputs, typename Base::Partial& out) { Base::body(inputs..., out.into); }
};

template <class Into, class... Inputs>
  requires((Inputs::kInputKind == detail::InputKind::group) && ...)
struct Running<Into, Inputs...> : WithBody<Into, Inputs...> {
  using Base = WithBody<Into, Inputs...>;
  static void key(Inputs... inputs, typename Base::Partial& out) { Base::body(inputs..., out.into); }
};

// Sales by card and shop, and the kinds of some of the same ids. The id n is in partition n % partitions.
template <class Key>
struct World {
  explicit World(std::uint64_t seed) : random(seed), partitions(2 + random() % 5, Partition(2)) {
    const std::size_t ids = 2 + random() % 60;
    for (std::size_t n = 0; n < ids; ++n) {
      if (random() % 3 == 0) continue;
      const auto its_kind = static_cast<std::int64_t>(kinds[key(n)] = random() % 4);
      partitions[n % partitions.size()][1].push_back({key(n), its_kind});
    }
    for (std::size_t left = 100 + random() % 200; left > 0; --left) {
      const std::size_t n = random() % ids;
      sales.push_back({key(n), key(random() % ids), static_cast<std::int64_t>(random() % 1000)});
      partitions[n % partitions.size()][0].push_back(sales.back());
    }
    split = {1 + random() % 3, 1 + random() % 12};
  }

  static Key key(std::size_t n) {
    if constexpr (std::is_same_v<Key, std::string>) {
      return "id " + std::to_string(n);
    } else {
      return static_cast<Key>(n);
    }
  }

  // The answer, or the message of the refusal.
  template <class Into, class... Inputs>
  std::string run(const typename Running<Into, Inputs...>::Body& body) const {
    Running<Into, Inputs...>::body = body;
    try {
      return answer<Running<Into, Inputs...>>(partitions, {}, split);
    } catch (const Failed& failure) {
      return failure.what();
    }
  }

  // The amounts by the kind of the card, in column 0, or of the shop, in column 1.
  std::string joined(std::size_t column) const {
    std::map<std::int64_t, std::int64_t> sums;
    for (const Row& sale : sales) {
      const auto found = kinds.find(std::get<Key>(sale[column]));
      if (found != kinds.end()) sums[found->second] += std::get<std::int64_t>(sale[2]);
    }
    return Json(table(sums, "key", "sum")).text();
  }

  std::string best_cards() const {
    std::map<Key, std::int64_t> sums;
    for (const Row& sale : sales) sums[std::get<Key>(sale[0])] += std::get<std::int64_t>(sale[2]);
    std::vector<std::pair<Key, std::int64_t>> best(sums.begin(), sums.end());
    std::ranges::sort(best, {}, [](const auto& each) { return std::pair(-each.second, each.first); });
    best.resize(2);
    return Json(table(best, "key", "sum")).text();
  }

  std::mt19937_64 random;
  std::vector<Partition> partitions;
  Table sales;
  std::map<Key, std::int64_t> kinds;
  Split split;
};

template <class Key>
class Slips : public testing::Test {};
using KeyTypes = testing::Types<std::int64_t, std::string>;
TYPED_TEST_SUITE(Slips, KeyTypes);
constexpr std::uint64_t kSeeds = 200;

// Joins by the card, which is the partition key, or by the shop.
template <class Key, std::size_t Column>
std::vector<std::string> joins(const World<Key>& world) {
  const auto sum_by_key = [](auto& sales, auto& sums) {
    for (const auto sale : sales) sums[std::get<Column>(sale)] += std::get<2>(sale);
  };
  return {
      world.template run<Sums, Sales<Key>, Lookup<id<Key>, kind>>([](auto& sales, auto& kinds, Sums& out) {
        for (const auto sale : sales) {
          if (const auto* found = kinds.find(std::get<Column>(sale))) out[std::get<0>(*found)] += std::get<2>(sale);
        }
      }),
      world.template run<Sums, Sales<Key>, Lookup<id<Key>, kind>>([&](auto& sales, auto& kinds, Sums& out) {
        Map<Key, std::int64_t> sums;
        sum_by_key(sales, sums);
        for (const auto& [key, sum] : sums) {
          if (const auto* found = kinds.find(key)) out[std::get<0>(*found)] += sum;
        }
      }),
  };
}

TYPED_TEST(Slips, S2_AJoinIsRightOrRefused) {
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    const World<TypeParam> world(seed);
    ASSERT_THAT((joins<TypeParam, 0>(world)), testing::Each(world.joined(0))) << "seed " << seed;
    ASSERT_THAT((joins<TypeParam, 1>(world)),
                testing::Each(testing::AnyOf(world.joined(1), HasSubstr("join them in reduce()"))))
        << "seed " << seed;
  }
}

// A Map in key() holds the rows of one key alone, so what it finds does not depend on the partitions.
TYPED_TEST(Slips, S2_AJoinThroughAMapSeesOneKey) {
  using Key = TypeParam;
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    World<Key> world(seed);
    const auto join = [&world](bool by_shop) {
      return world.template run<Sums, CardSales<Key>, CardKinds<Key>>([by_shop](auto& sales, auto& kinds, Sums& out) {
        Map<Key, std::int64_t> indexed;
        for (const auto [its_kind] : kinds) indexed[kinds.key()] = its_kind;
        for (const auto [payee, paid] : sales) {
          if (const auto* found = by_shop ? indexed.find(payee) : indexed.find(sales.key())) out[*found] += paid;
        }
      });
    };
    ASSERT_EQ(join(false), world.joined(0)) << "seed " << seed;
    std::erase_if(world.sales, [](const Row& sale) { return sale[0] != sale[1]; });
    ASSERT_EQ(join(true), world.joined(1)) << "seed " << seed;
  }
}

TYPED_TEST(Slips, S2_MapsThatJoinNothingAreLeftAlone) {
  using Key = TypeParam;
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    const World<Key> world(seed);
    const auto body = [&](auto& sales, auto& kinds, Sums& out) {
      Map<Key, bool> constants;
      Map<Key, bool> seen_shops;
      Map<Key, std::int64_t> indexed;
      Map<std::tuple<Key, Key>, bool> pairs;
      Map<Key, Map<std::int64_t, bool>> nested;
      constants[World<Key>::key(1)] = true;
      const Key& key = kinds.key();
      const Key& payer = sales.key();
      for (const auto [its_kind] : kinds) {
        indexed[key] = its_kind;
        pairs[std::tuple(World<Key>::key(99), key)] = nested[key][its_kind] = constants.find(key) != nullptr;
      }
      for (const auto [payee, paid] : sales) {
        if (seen_shops.find(payee) == nullptr) seen_shops[payee] = constants.find(payee) != nullptr;
        pairs[std::tuple(payee, payer)] = nested[payer][paid] = true;
        if (const auto* found = indexed.find(payer)) out[*found] += paid;
      }
    };
    ASSERT_EQ((world.template run<Sums, CardSales<Key>, CardKinds<Key>>(body)), world.joined(0)) << "seed " << seed;
  }
}

// Ranks cards or shops by rows, by slices, after the last chunk, and by slices and then again after the last chunk.
template <class Key, std::size_t Column>
std::vector<std::string> rankings(const World<Key>& world) {
  using Best = LocalTop<card<Key>>;
  std::vector<std::string> answers;
  for (int way = 0; way < 4; ++way) {
    answers.push_back(world.template run<Best, Sales<Key>>([way](auto& sales, Best& best) {
      best.keep(2);
      std::map<Key, std::int64_t> later;
      for (const auto chunk : sales.chunks()) {
        const auto keys = std::get<Column>(chunk);
        const auto amounts = std::get<2>(chunk);
        if (way % 2 == 1) best.add(keys, amounts);
        for (std::size_t row = 0; row < keys.size(); ++row) {
          if (way == 0) best[keys[row]] += amounts[row];
          if (way >= 2) later[Key(keys[row])] += way == 2 ? amounts[row] : 0;
        }
      }
      for (const auto& [key, sum] : later) best[key] += sum;
    }));
  }
  return answers;
}

TYPED_TEST(Slips, S3_ALocalTopTakesOnlyPartitionKeys) {
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    const World<TypeParam> world(seed);
    ASSERT_THAT((rankings<TypeParam, 0>(world)), testing::Each(world.best_cards())) << "seed " << seed;
    ASSERT_THAT((rankings<TypeParam, 1>(world)), testing::Each(HasSubstr("a LocalTop got a key"))) << "seed " << seed;
  }
}

TEST(Slips, S4_AViewOfATextLastsUntilPartitionReturns) {
  using Best = Top<std::string>;
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    const World<std::string> world(seed);
    const auto body = [](auto& sales, Best& best) {
      best.keep(2);
      std::vector<std::pair<std::string_view, std::int64_t>> kept;
      for (const auto [payer, payee, paid] : sales) kept.emplace_back(payer, paid);
      for (const auto& [payer, paid] : kept) best[payer] += paid;
    };
    ASSERT_EQ((world.run<Best, Sales<std::string>>(body)), world.best_cards()) << "seed " << seed;
  }
}

TEST(Slips, S4_AViewOfAGroupsKeyLastsAsLongButItsRowsDoNot) {
  using Names = Tally<std::string, Sum<>>;
  using Cards = Groups<card<std::string>, shop<std::string>>;
  World<std::string> world(1);
  world.partitions = {{{{"a", "x"}, {"a", "y"}, {"b", "x"}, {"c", "z"}}}};
  const auto body = [](Cards& cards, Names& out) {
    std::vector<std::string_view> kept;
    for (auto [payer, rows] : cards) kept.push_back(payer);
    for (const std::string_view payer : kept) out[payer] += 1;
  };
  EXPECT_EQ((world.run<Names, Cards>(body)), R"([{"key":"a","sum":1},{"key":"b","sum":1},{"key":"c","sum":1}])");

  const auto read = [](auto& rows, Names& out) {
    for (auto [payee] : rows) out[payee] += 1;
  };
  const auto kept = [&](Cards& cards, Names& out) {
    std::vector<Cards::Group> groups;
    for (auto [payer, rows] : cards) groups.push_back(rows);
    read(groups[0], out);
  };
  const auto twice = [&](Cards& cards, Names& out) {
    for (auto [payer, rows] : cards) {
      read(rows, out);
      read(rows, out);
    }
  };
  EXPECT_THAT((world.run<Names, Cards>(kept)), HasSubstr("kept past their group"));
  EXPECT_THAT((world.run<Names, Cards>(twice)), HasSubstr("only once"));
}

TEST(Slips, S4_EveryUseOfAKeptTextOrSliceIsRefusedOnceItsChunkIsGone) {
  using Chunk = std::tuple<Slice<std::string>, Slice<std::string>, Slice<std::int64_t>>;
  using Names = Tally<std::string, Sum<>>;
  using Use = std::function<void(const Chunk&, const Text&, Names&)>;
  const std::vector<Use> uses{
      [](auto&, auto& text, auto& out) { out[text] += 1; },
      [](auto&, auto& text, auto& out) { out[std::string(text)] += 1; },
      [](auto&, auto& text, auto& out) { out[text.str()] += 1; },
      [](auto&, auto& text, auto& out) { out[Json(text).text()] += 1; },
      [](auto&, auto& text, auto& out) { out[""] += text == "id 1"; },
      [](auto&, auto& text, auto& out) { out[""] += text.starts_with("id"); },
      [](auto&, auto& text, auto&) { ApproxDistinct().add(text); },
      [](auto& chunk, auto&, auto& out) { out[std::get<1>(chunk)[0]] += 1; },
      [](auto& chunk, auto&, auto& out) { out[""] += std::get<2>(chunk)[0]; },
      [](auto& chunk, auto&, auto& out) { out[""] += *std::get<2>(chunk).begin(); },
      [](auto& chunk, auto&, auto& out) { out[""] += std::get<2>(chunk); },
      [](auto& chunk, auto&, auto& out) { out.add(std::get<0>(chunk), std::get<2>(chunk)); },
  };
  World<std::string> world(1);
  for (const Use& use : uses) {
    const auto body = [&](auto& sales, Names& out) {
      std::optional<std::pair<Chunk, Text>> first;
      for (const Chunk chunk : sales.chunks()) first = first.value_or(std::pair(chunk, std::get<0>(chunk)[0]));
      if (first) use(first->first, first->second, out);
    };
    world.split.chunk_rows = abi::kChunkRows;
    EXPECT_THAT((world.run<Names, Sales<std::string>>(body)), testing::StartsWith("[")) << &use - uses.data();
    world.split.chunk_rows = 3;
    EXPECT_THAT((world.run<Names, Sales<std::string>>(body)), HasSubstr("kept past its chunk")) << &use - uses.data();
  }
}

}  // namespace
}  // namespace tallyhost::test
