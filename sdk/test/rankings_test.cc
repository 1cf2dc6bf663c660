// What rank() can declare, the latest rows, distinct rows and the calendar.

#include <gmock/gmock.h>

#include <functional>

#include "fake_host.h"

namespace tallyhost::test {
namespace {

using testing::HasSubstr;
using namespace std::chrono_literals;

constexpr PartitionColumn<"sales.card", std::int64_t> card;
constexpr Column<"sales.land", std::optional<std::string>> land;
constexpr Column<"sales.shop", std::string> shop;
constexpr Column<"sales.amount", std::optional<std::int64_t>> amount;

template <class Stage>
std::string outcome(const std::vector<Partition>& partitions, const typename Stage::Args& args = {}) {
  try {
    return answer<Stage>(partitions, args, {.hosts = partitions.size()});
  } catch (const Failed& failure) {
    return failure.what();
  }
}

struct Totals {
  Sum<> sum;
  Count count;
  Min<> least;
  Sum<double> mass;
  TH_FIELDS(sum, count, least, mass)
};
using Shops = Top<std::tuple<std::optional<std::string>, std::string>, Totals>;

struct Declared {
  using Args = NoArgs;
  struct Partial {
    Shops shops;
    TH_FIELDS(shops)
  };

  static inline std::function<void(Shops&)> declare;
  static void rank(const Args& /*args*/, Partial& out) { declare(out.shops); }
  static void row(tallyhost::Row<land, shop, amount> row, Partial& out) {
    auto [its_land, its_shop, its_amount] = row;
    add_to_each(out.shops[std::tuple(its_land, its_shop)], its_amount);
  }
  static Response reduce(const Args& /*args*/, const Partial& all) {
    std::string names;
    for (const auto& [key, totals] : all.shops) names += std::get<1>(key);
    return {.body = names};
  }
};

// The sums are a: 30 of 3 rows, b: 20 of 1, c: -4 of 2, d: none, and e: 20 of 2.
std::string ranked(std::function<void(Shops&)> declare) {
  Declared::declare = std::move(declare);
  return outcome<Declared>({{{{"fr", "a", 1}, {"de", "b", 20}, {"fr", "c", -9}, {{}, "d", {}}, {"de", "e", 10}}},
                            {{{"fr", "a", 9}, {"fr", "c", 5}, {"de", "e", 10}, {"fr", "a", 20}}}});
}

TEST(Rankings, GoByAnyMeasureEitherWay) {
  EXPECT_EQ(ranked([](Shops& top) { top.keep(4); }), "abed");
  EXPECT_EQ(ranked([](Shops& top) { top.lowest_first().keep(4); }), "cdbe");
  EXPECT_EQ(ranked([](Shops& top) { top.by(top.measure(&Totals::count)).keep(3); }), "aec");
  EXPECT_EQ(ranked([](Shops& top) { top.by(top.measure(&Totals::least)); }), "beacd");
  EXPECT_EQ(ranked([](Shops& top) { top.by(top.measure(&Totals::least)).lowest_first().keep(9); }), "caebd");
  EXPECT_EQ(ranked([](Shops& top) { top.by(top.measure(&Totals::mass)).lowest_first().keep(2); }), "cd");
}

TEST(Rankings, AKeyWithADenominatorOfZeroComesLastEitherWay) {
  const auto by_mean = [](Shops& top) -> Shops& { return top.by(top.measure() / top.measure(&Totals::count)); };
  EXPECT_EQ(ranked([&](Shops& top) { by_mean(top).keep(5); }), "beacd");
  EXPECT_EQ(ranked([&](Shops& top) { by_mean(top).lowest_first().keep(5); }), "ceabd");
  EXPECT_EQ(ranked([](Shops& top) { top.by(top.measure(&Totals::count) - top.measure()).keep(3); }), "cde");
}

TEST(Rankings, ConditionsGroupsAndPagesCombine) {
  EXPECT_EQ(ranked([](Shops& top) { top.having(top.measure(&Totals::count) >= 2); }), "aec");
  EXPECT_EQ(ranked([](Shops& top) { top.having(top.measure(&Totals::least) != 1).having(top.measure() < 20); }), "c");
  EXPECT_EQ(ranked([](Shops& top) { top.having(top.measure(&Totals::mass) > 0.5).lowest_first().keep(1); }), "b");
  EXPECT_EQ(ranked([](Shops& top) { top.having(top.measure() > std::optional<int>()); }), "abedc");
  EXPECT_EQ(ranked([](Shops& top) { top.skip(2).keep(2); }), "ed");
  EXPECT_EQ(ranked([](Shops& top) { top.skip(INT64_MAX).keep(2); }), "");
  EXPECT_EQ(ranked([](Shops& top) { top.per_group().keep(1); }), "dba");
  EXPECT_EQ(ranked([](Shops& top) { top.per_group().skip(1).keep(1); }), "ec");
}

TEST(Rankings, AMistakeIsNamed) {
  EXPECT_THAT(ranked([](Shops& top) { top.skip(-1); }), HasSubstr("at least 0"));
  EXPECT_THAT(ranked([](Shops& top) { top.by(Shops().measure()); }), HasSubstr("of another top"));
  EXPECT_THAT(ranked([](Shops& top) { top.measure([](const Totals& each) { return each.sum; }); }),
              HasSubstr("a reference"));
  Declared::declare = [](Shops& top) { top.by(top.measure().in_window(1)); };
  EXPECT_THROW(std::ignore = scan().run<Declared>({}).finish(), Failed);
  Declared::declare = [](Shops& /*top*/) {};
  EXPECT_THROW(std::ignore = scan().windows({amount > 0}).run<Declared>({}).finish(), Failed);
}

TEST(Rankings, AFunctionsOwnTopListsAndFindsOnlyItsWinners) {
  Top<std::int64_t, Sum<>> top;
  top.lowest_first().having(top.measure() > 1).skip(1).keep(2);
  for (std::int64_t key = 0; key < 9; ++key) top[key] += key;
  EXPECT_EQ(Json(top).text(), R"({"3":3,"4":4})");
  EXPECT_EQ(top.size(), 2);
  EXPECT_NE(top.find(4), nullptr);
  EXPECT_EQ(top.find(2), nullptr);
}

template <class Kept>
struct KeptByPartition {
  using Args = NoArgs;
  struct Partial {
    Kept top;
    TH_FIELDS(top)
  };

  static inline std::function<void(Kept&)> declare;
  static void rank(const Args& /*args*/, Partial& out) { declare(out.top); }
  static void partition(Rows<card, amount> rows, Partial& out) {
    for (auto [its_card, its_amount] : rows) {
      out.top.keep(2);
      add_to_each(out.top[its_card], its_amount);
    }
  }
  static Response reduce(const Args& /*args*/, const Partial& all) { return json(all.top.keys()); }
};

template <class Kept>
void expect_the_declared_order() {
  const auto kept = [](std::function<void(Kept&)> declare) {
    KeptByPartition<Kept>::declare = std::move(declare);
    return outcome<KeptByPartition<Kept>>(
        {{Table()}, {{{1, 1}, {1, 1}, {1, 1}, {2, 2}, {2, 2}, {3, 30}, {4, 40}}}, {Table()}, {{{5, 50}, {6, 60}}}});
  };
  EXPECT_EQ(kept([](Kept& /*top*/) {}), "[6,5]");
  EXPECT_EQ(kept([](Kept& top) { top.lowest_first(); }), "[1,2]");
  EXPECT_EQ(kept([](Kept& top) { top.by(top.measure(&Totals::count)); }), "[1,2]");
  EXPECT_EQ(kept([](Kept& top) { top.by(top.measure(&Totals::mass)).lowest_first().keep(2); }), "[1,2]");
  EXPECT_EQ(kept([](Kept& top) { top.having(top.measure() < 35); }), "[3,2]");
}

TEST(Rankings, WhatPartitionKeepsIsTheBestOfTheDeclaredOrder) {
  expect_the_declared_order<Top<std::int64_t, Totals>>();
  expect_the_declared_order<LocalTop<card, Totals>>();
}

struct Largest {
  using Args = NoArgs;
  struct Partial {
    LatestRows<amount, shop> rows;
    TH_FIELDS(rows)
  };

  static void rank(const Args& /*args*/, Partial& out) { out.rows.keep(3); }
  static void row(tallyhost::Row<amount, shop> row, Partial& out) { out.rows.add(row); }
  static Response reduce(const Args& /*args*/, const Partial& all) { return json(all.rows.value()); }
};

TEST(LatestRows, EqualRowsEachCountAndNullsComeLast) {
  EXPECT_EQ(outcome<Largest>({{{{5, "b"}, {1, "z"}, {5, "b"}}}, {{{5, "b"}, {5, "a"}}}}),
            R"([[5,"a"],[5,"b"],[5,"b"]])");
  EXPECT_EQ(outcome<Largest>({{{{{}, "a"}}}, {{{-1, "b"}}}}), R"([[-1,"b"],[null,"a"]])");
}

struct Cards {
  using Args = NoArgs;
  struct Partial {
    Tally<std::string, Count> cards;
    TH_FIELDS(cards)
  };

  static void key(Group<card, shop> rows, Partial& out) {
    for (const auto& [its_shop] : rows.distinct()) ++out.cards[its_shop];
  }
  static Response reduce(const Args& /*args*/, const Partial& all) { return json(all.cards); }
};

TEST(Distinct, CountsEachKeyOnce) {
  EXPECT_EQ(outcome<Cards>({{{{1, "a"}, {1, "b"}, {1, "a"}, {2, "a"}}}, {{{3, "a"}, {3, "a"}}}}), R"({"a":3,"b":1})");
}

Time at(std::string_view text) { return parse_time(text).value(); }

TEST(Calendar, DaysFollowTheZoneThroughItsChanges) {
  struct Measures {
    Count count;
    Max<> most;
    Sum<double> mass;
    ApproxDistinct values;
    TH_FIELDS(count, most, mass, values)
  };
  CalendarTally<Measures> hourly;
  for (int hour = 0; hour < 48; ++hour) add_to_each(hourly[at("2026-03-08T04:59:59Z") + hour * 1h], hour % 30);
  EXPECT_EQ(Json(hourly.by(CalendarUnit::day, NamedZone("America/New_York"))).text(),
            R"({"2026-03-07":{"count":1,"most":0,"mass":0,"values":1},)"
            R"("2026-03-08":{"count":23,"most":23,"mass":276,"values":23},)"
            R"("2026-03-09":{"count":24,"most":29,"mass":312,"values":24}})");
}

TEST(Calendar, LongerPeriodsAreNamedByTheirFirstDay) {
  CalendarTally<Count> rows;
  ++rows[at("2025-12-31T18:14:59.999999Z")];
  ++rows[at("2025-12-31T18:15:00Z")];
  const auto by = [&](CalendarUnit unit) { return Json(rows.by(unit, NamedZone("Asia/Kathmandu"))).text(); };
  EXPECT_EQ(by(CalendarUnit::week), R"({"2025-12-29":2})");
  EXPECT_EQ(by(CalendarUnit::month), R"({"2025-12-01":1,"2026-01-01":1})");
  EXPECT_EQ(by(CalendarUnit::quarter), R"({"2025-10-01":1,"2026-01-01":1})");
  EXPECT_EQ(by(CalendarUnit::year), R"({"2025-01-01":1,"2026-01-01":1})");
}

TEST(Calendar, ADayMayLackAMidnightOrHaveTwo) {
  const NamedZone havana("America/Havana");
  EXPECT_EQ(havana.start_of(2024y / 3 / 9), at("2024-03-09T05:00:00Z"));
  EXPECT_EQ(havana.start_of(2024y / 3 / 10), at("2024-03-10T05:00:00Z"));
  EXPECT_EQ(havana.start_of(2024y / 3 / 11), at("2024-03-11T04:00:00Z"));
  EXPECT_EQ(havana.start_of(2024y / 11 / 3), at("2024-11-03T04:00:00Z"));
  EXPECT_EQ(havana.start_of(2024y / 11 / 4), at("2024-11-04T05:00:00Z"));
}

TEST(Calendar, WhatItCannotAnswerExactlyEndsTheCall) {
  EXPECT_FALSE(NamedZone::exists("Europe/Atlantis"));
  EXPECT_THROW(NamedZone("Europe/Atlantis"), Failed);
  CalendarTally<Count> rows;
  ++rows[at("1970-06-01T00:44:00Z")];  // Liberia was then 44.5 minutes behind.
  EXPECT_THROW(rows.by(CalendarUnit::day, NamedZone("Africa/Monrovia")), Failed);
}

}  // namespace
}  // namespace tallyhost::test
