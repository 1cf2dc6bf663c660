#include "shard/sums/menu_demand.h"

#include <gmock/gmock.h>

#include "base/codec.h"
#include "fake/world.h"

namespace th::sums {
namespace {

using rows::Range;
using testing::IsEmpty;
using testing::SizeIs;

// A table of a hundred full blocks, each of which covers ten orders.
class Demanding : public testing::Test {
 protected:
  static constexpr Range kYear{0, 999};
  static constexpr Range kDay{990, 992};

  Demanding() {
    const ColumnId id(1);
    auto layout = std::make_shared<rows::Layout>(
        rows::Shapes().get(TableId(1), {.columns = {{id, "id"}}, .partition_by = id, .primary_key = {id}}),
        std::vector<rows::Segment>());
    for (std::int64_t first = 0; first <= kYear.max; first += 10)
      layout->segments.push_back({.rows = world.limits().block_rows, .order = {first, first + 9}});
    table_.layout = layout;
  }

  static Subject subject(int filter, Range window) { return {.key = {{}, sha256(encode(filter))}, .window = window}; }

  void ask(const Subject& asked, bool lacked = true) {
    demand.count(job, asked, std::array{&std::as_const(table_)}, lacked);
  }
  void ask(int filter, Range window, bool lacked = true) { ask(subject(filter, window), lacked); }

  void add_up(int filter, Range window) {
    demand.count_large(subject(filter, window), std::array{&std::as_const(table_)});
  }

  void list(int filter) {
    const auto item = std::make_shared<const MenuItem>(item_for(job, subject(filter, kYear)));
    demand.set_menu(std::make_shared<const Menu>(1, std::vector{item}, std::vector<Menu::Keys>()));
  }

  fake::World world{1};
  Demand demand{world.boot(NodeId(1))};
  Job job{.inputs = {{TableId(1)}}, .ranks = {{20}}};

 private:
  rows::TableVersion table_;
};

TEST_F(Demanding, WhileManyOrdersLackSumsAFilterJoinsTheMakingSooner) {
  constexpr Range kWeek{980, 999};
  list(1);
  for (int call = 0; call < 100; ++call) ask(1, kYear, /*lacked=*/call % 20 == 0);
  EXPECT_FALSE(demand.is_starved());
  for (int call = 0; call < 2; ++call) ask(2, kWeek);
  EXPECT_THAT(demand.take_uses(false), IsEmpty());
  for (int call = 0; call < 100; ++call) ask(1, kYear);
  EXPECT_TRUE(demand.is_starved());
  ask(2, kWeek);
  ask(3, kWeek);
  EXPECT_THAT(demand.take_uses(false), SizeIs(1));
  world.run_for(1s);
  EXPECT_FALSE(demand.is_starved());
}

TEST_F(Demanding, LargeSeriesAreWantedOnceOrdersHaveAddedUpATableAndUntilTheyStop) {
  list(1);
  for (int call = 0; call < 1000; ++call) add_up(1, kDay);
  add_up(1, kYear);
  EXPECT_THAT(demand.wanted_large(), IsEmpty());
  add_up(1, kYear);
  for (int halving = 0; halving < 3; ++halving) {
    EXPECT_THAT(demand.wanted_large(), SizeIs(1));
    world.run_for(kHalfLifeOfWorth);
    demand.take_uses(true);
  }
  EXPECT_THAT(demand.wanted_large(), IsEmpty());
}

TEST_F(Demanding, ALongWindowIsWantedWhenItIsAskedAgain) {
  ask(1, kYear);
  EXPECT_THAT(demand.take_uses(true), IsEmpty());
  ask(1, kDay);
  const std::vector<Use> uses = demand.take_uses(false);
  ASSERT_THAT(uses, SizeIs(1));
  EXPECT_TRUE(uses[0].wanted);
  EXPECT_NEAR(uses[0].worth, kWorthOfATable, kWorthOfATable / 100.0);
}

TEST_F(Demanding, AShortWindowIsWantedOnceItsScansAddUp) {
  for (int times = 0; times < 50; ++times) ask(1, kDay);
  EXPECT_THAT(demand.take_uses(true), IsEmpty());
  for (int times = 0; times < 50; ++times) ask(1, kDay);
  EXPECT_THAT(demand.take_uses(true), SizeIs(1));
}

TEST_F(Demanding, ListedFunctionsPoolWhatTheyAskWithOneFilter) {
  const auto of = [](int function, int filter) {
    return Subject{{sha256(encode(function)), sha256(encode(filter))}, {{ColumnId(1)}}, kYear};
  };
  std::vector<Menu::Item> items;
  for (const int function : {1, 2}) items.push_back(std::make_shared<const MenuItem>(item_for(job, of(function, 0))));
  demand.set_menu(std::make_shared<const Menu>(1, items, std::vector<Menu::Keys>()));
  ask(of(1, 7));
  ask(of(3, 7));
  EXPECT_THAT(demand.take_uses(true), IsEmpty());
  ask(of(2, 7));
  EXPECT_THAT(demand.take_uses(true), testing::ElementsAre(testing::Field(&Use::key, of(2, 7).key)));
}

TEST_F(Demanding, AFloodOfNewThresholdsWantsNothingAndHidesNoReport) {
  ask(0, kYear);
  for (int filter = 1; filter < 20'000; ++filter) ask(filter, kDay);
  EXPECT_THAT(demand.take_uses(true), IsEmpty());
  ask(0, kYear);
  EXPECT_THAT(demand.take_uses(true), SizeIs(1));
}

TEST_F(Demanding, AListedKeyIsReportedWithoutItsFiltersUnlessItsItemFallsShort) {
  list(1);
  for (int times = 0; times < 160; ++times) ask(1, kYear, /*lacked=*/false);
  EXPECT_THAT(demand.take_lacked(), IsEmpty());
  EXPECT_THAT(demand.take_uses(false), IsEmpty());
  const std::vector<Use> usual = demand.take_uses(true);
  ASSERT_THAT(usual, SizeIs(1));
  EXPECT_FALSE(usual[0].wanted);
  EXPECT_NEAR(usual[0].worth, 160 * kWorthOfATable, 16 * kWorthOfATable);

  job.ranks = {{100}};
  ask(1, kYear);
  ask(1, kYear);
  EXPECT_THAT(demand.take_lacked(), SizeIs(1));
  const std::vector<Use> longer = demand.take_uses(false);
  ASSERT_THAT(longer, SizeIs(1));
  EXPECT_EQ(longer[0].wanted.value().job.ranks, job.ranks);
}

TEST_F(Demanding, AFilterWithAVeryLongListIsNotWanted) {
  for (const int length : {10, 50'000}) {
    job.inputs[0].filters = {{ColumnId(1), abi::Compare::in, std::vector<std::int64_t>(length, INT64_MAX)}};
    Subject listing = subject(length, kYear);
    listing.filters = job.inputs[0].filters;
    ask(listing);
    ask(listing);
    EXPECT_THAT(demand.take_uses(true), SizeIs(length == 10 ? 1 : 0));
  }
}

TEST_F(Demanding, APurgeForgetsWhatWasWanted) {
  ask(1, kYear);
  ask(1, kYear);
  demand.clear();
  EXPECT_THAT(demand.take_uses(true), IsEmpty());
}

}  // namespace
}  // namespace th::sums
