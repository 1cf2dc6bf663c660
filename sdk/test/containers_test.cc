// The SDK's containers and ranges, used as the standard ones are.

#include <gmock/gmock.h>

#include <map>
#include <random>

#include "fake_host.h"

namespace tallyhost::test {
namespace {

using testing::ElementsAre;

template <class Container>
class Containers : public testing::Test {
 protected:
  static auto key(std::int64_t n) {
    if constexpr (std::is_same_v<typename Container::key_type, std::int64_t>) {
      return n * 1'000'003;
    } else if constexpr (std::is_same_v<typename Container::key_type, std::string>) {
      return std::to_string(n);
    } else {
      return std::tuple(std::to_string(n), n);
    }
  }
};
using Pair = std::tuple<std::string, std::int64_t>;
using All =
    testing::Types<Map<std::int64_t, Sum<>>, Map<std::string, Sum<>>, Map<Pair, Sum<>>, Tally<std::int64_t, Sum<>>,
                   Tally<std::string, Sum<>>, Tally<Pair, Sum<>>, Top<std::int64_t>, Top<std::string>>;
TYPED_TEST_SUITE(Containers, All);

TYPED_TEST(Containers, ReferencesOutliveInsertions) {
  static_assert(std::ranges::forward_range<TypeParam>);
  TypeParam sums;
  Sum<>& first = sums[this->key(0)];
  const auto* const entry = &*sums.begin();
  for (std::int64_t n = 1; n < 5000; ++n) {
    Sum<>& from = sums[this->key(n - 1)];
    Sum<>& to = sums[this->key(n)];
    from += -n;
    to += n;
  }
  EXPECT_EQ(&first, sums.find(this->key(0)));
  EXPECT_EQ(&first, &entry->second);
  EXPECT_EQ(entry->first, this->key(0));
  EXPECT_EQ(std::ranges::count_if(sums, [](const auto& each) { return each.second.value() == -1; }), 4999);
}

TYPED_TEST(Containers, KeysOutliveTheirLoop) {
  TypeParam sums;
  for (std::int64_t n = 0; n < 100; ++n) sums[this->key(n)] += n == 42 ? 1000 : n;
  std::vector<const typename TypeParam::key_type*> kept;
  for (const auto& [key, sum] : sums) kept.push_back(&key);
  const auto keys = sums.keys();
  for (std::size_t i = 0; i < keys.size(); ++i) EXPECT_EQ(*kept.at(i), keys[i]);
  EXPECT_EQ(std::ranges::max_element(sums, {}, [](const auto& each) { return each.second.value(); })->first,
            this->key(42));
}

TYPED_TEST(Containers, HoldWhatAStandardMapHoldsAfterRandomUse) {
  std::minstd_rand random(7);
  TypeParam sums;
  std::map<typename TypeParam::key_type, std::int64_t> model;
  for (int step = 0; step < 3000; ++step) {
    const auto key = this->key(static_cast<std::int64_t>(random() % 300) - 150);
    if (random() % 2 == 0) {
      const auto amount = static_cast<std::int64_t>(random() % 100) - 50;
      sums[key] += amount;
      model[key] += amount;
    }
    const Sum<>* const found = sums.find(key);
    ASSERT_EQ(found != nullptr, model.contains(key));
    ASSERT_EQ(sums.size(), model.size());
    if (step % 50 != 0) continue;
    decltype(model) listed;
    for (const auto& [each, sum] : sums) ASSERT_TRUE(listed.emplace(each, sum.narrow()).second);
    ASSERT_EQ(listed, model);
    ASSERT_TRUE(std::ranges::equal(sums.keys(), sums, {}, {}, &TypeParam::value_type::first));
  }
}

TEST(Map, CopiesAreApartAndAMoveTakesTheReferences) {
  Map<std::int64_t, int> map;
  int& one = map[INT64_MAX] = 1;
  map[0] = map.begin()->second;
  auto copy = map;
  const auto moved = std::move(map);
  one = 5;
  map.clear();  // NOLINT(bugprone-use-after-move)
  map[7] = 7;
  EXPECT_EQ(Json(std::tuple(copy.begin()->second, moved.begin()->second, map)).text(), R"([1,5,{"7":7}])");
}

TEST(OwnTallies, AreSortedRankedAndCutLikeThoseOfThePartial) {
  Tally<std::int64_t, Count> tally;
  Top<std::string> top;
  List<std::int64_t> list;
  top.keep(2);
  for (const std::int64_t n : {5, 1, 9, 7}) {
    ++tally[n];
    top[std::to_string(n)] += n;
    list.push_back(n);
  }
  EXPECT_THAT(tally.keys(), ElementsAre(1, 5, 7, 9));
  EXPECT_THAT(list.value(), ElementsAre(1, 5, 7, 9));
  EXPECT_EQ(Json(top).text(), R"({"9":9,"7":7})");
  EXPECT_EQ(top.size(), 2);
  EXPECT_EQ(top.find("5"), nullptr);
  top["5"] += 4;
  ++tally[0];
  EXPECT_THAT(top.keys(), ElementsAre("5", "9"));
  EXPECT_NE(top.find("5"), nullptr);
  EXPECT_EQ(tally.begin()->first, 0);
}

constexpr PartitionColumn<"own.card", std::int64_t> card;
constexpr Column<"own.amount", std::int64_t> amount;

template <auto Body, class Input>
struct Summing {
  using Args = NoArgs;
  struct Partial {
    Tally<std::int64_t, Sum<>> sums;
    TH_FIELDS(sums)
  };
  static void partition(Input input, Partial& out) { Body(input, out.sums); }
  static Response reduce(const Args& /*args*/, const Partial& all) { return json(all.sums); }
};

template <class Input, auto Body>
std::string run() {
  return answer<Summing<Body, Input>>({{Table(3000, Row{std::int64_t{1}, std::int64_t{1}})}});
}

TEST(OwnTallies, AReferenceSeesWhatSlicesAdd) {
  constexpr auto kBody = [](auto& rows, auto& sums) {
    const Sum<>& first = sums[1];
    for (auto [cards, amounts] : rows.chunks()) sums.add(cards, amounts);
    const std::int64_t seen = first.narrow();
    sums[2] += seen;
  };
  EXPECT_EQ((run<Rows<card, amount>, kBody>()), R"({"1":3000,"2":3000})");
}

TEST(Ranges, EverySecondPassIsRefused) {
  static constexpr auto kPassOne = [](auto range) { ++range.begin(); };
  constexpr auto kChunks = [](auto& rows, auto& /*sums*/) {
    const auto chunks = rows.chunks();
    kPassOne(chunks);
    kPassOne(chunks);
  };
  constexpr auto kWhole = [](auto& input, auto& /*sums*/) {
    kPassOne(input);
    kPassOne(input);
  };
  constexpr auto kGroup = [](auto& groups, auto& /*sums*/) {
    for (auto [key, rows] : groups) {
      kPassOne(rows);
      kPassOne(rows);
    }
  };
  EXPECT_THROW((run<Rows<card, amount>, kChunks>()), Failed);
  EXPECT_THROW((run<Rows<card, amount>, kWhole>()), Failed);
  EXPECT_THROW((run<Groups<card, amount>, kWhole>()), Failed);
  EXPECT_THROW((run<Groups<card, amount>, kGroup>()), Failed);
}

TEST(Ranges, ALoopInsideALoopOverTheSameRowsIsRefused) {
  static constexpr auto kNest = [](auto& range) {
    for ([[maybe_unused]] auto outer : range) {
      for ([[maybe_unused]] auto inner : range) {
      }
    }
  };
  constexpr auto kChunks = [](auto& rows, auto& /*sums*/) {
    auto chunks = rows.chunks();
    kNest(chunks);
  };
  constexpr auto kWhole = [](auto& input, auto& /*sums*/) { kNest(input); };
  constexpr auto kGroup = [](auto& groups, auto& /*sums*/) {
    for (auto [key, rows] : groups) kNest(rows);
  };
  EXPECT_THROW((run<Rows<card, amount>, kChunks>()), Failed);
  EXPECT_THROW((run<Rows<card, amount>, kWhole>()), Failed);
  EXPECT_THROW((run<Groups<card, amount>, kWhole>()), Failed);
  EXPECT_THROW((run<Groups<card, amount>, kGroup>()), Failed);
}

TEST(Ranges, ASecondPassFromASavedIteratorIsRefused) {
  static constexpr auto kTwice = [](auto& range) {
    const auto first = range.begin();
    for (int pass = 0; pass < 2; ++pass) {
      for (auto at = first; at != range.end();) ++at;
    }
  };
  constexpr auto kChunks = [](auto& rows, auto& /*sums*/) {
    auto chunks = rows.chunks();
    kTwice(chunks);
  };
  constexpr auto kWhole = [](auto& input, auto& /*sums*/) { kTwice(input); };
  constexpr auto kGroup = [](auto& groups, auto& /*sums*/) {
    for (auto [key, rows] : groups) kTwice(rows);
  };
  EXPECT_THROW((run<Rows<card, amount>, kChunks>()), Failed);
  EXPECT_THROW((run<Groups<card, amount>, kWhole>()), Failed);
  EXPECT_THROW((run<Groups<card, amount>, kGroup>()), Failed);
}

TEST(Ranges, ALookAtTheFirstElementLosesNoRows) {
  constexpr auto kChunks = [](auto& rows, auto& sums) {
    auto chunks = rows.chunks();
    std::ignore = *chunks.begin();
    for (auto [cards, amounts] : chunks) sums.add(cards, amounts);
  };
  constexpr auto kGroups = [](auto& groups, auto& sums) {
    std::ignore = *groups.begin();
    for (auto [key, rows] : groups) {
      std::ignore = *rows.begin();
      for (auto [each] : rows) sums[key] += each;
    }
  };
  EXPECT_EQ((run<Rows<card, amount>, kChunks>()), R"({"1":3000})");
  EXPECT_EQ((run<Groups<card, amount>, kGroups>()), R"({"1":3000})");
}

}  // namespace
}  // namespace tallyhost::test
