#include "shard/sums/menu_planner.h"

#include <gmock/gmock.h>

#include "base/codec.h"
#include "shard/sums/family.h"

namespace th::sums {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

constexpr TableId kTable{1};

class MenuPlanning : public testing::Test {
 protected:
  MenuPlanning() {
    catalog.tables["t"].id = kTable;
    deploy("v1");
  }

  // A function and a filter are one letter each, as in "fx".
  static SumsKey key(std::string_view name) { return {sha256(name.substr(0, 1)), sha256(name.substr(1))}; }

  static Use wish(std::string_view name, std::uint32_t principal = 1, std::uint64_t worth = kWorthWanting) {
    const BoundFilter filter{ColumnId(1), abi::Compare::eq, std::vector{std::string(name.substr(1))}};
    Job job{.native = sha256("v1"),
            .flow = flow_of(PrincipalId(principal), "s", 0),
            .args = Bytes(name.substr(0, 1)),
            .inputs = {{kTable, {}, {filter}}},
            .ranks = {{20}}};
    return {key(name), worth, MenuItem{key(name), std::move(job)}};
  }

  void take(std::vector<Use> uses, Epoch since = Epoch(10)) { planner->take(std::move(uses), since, 1, now); }
  void deploy(std::string_view native) { catalog.services["s"].versions.push_back({.native = sha256(native)}); }
  void pass(Duration time) { planner->tidy(catalog, now += time); }
  void bound_to(std::size_t items) { planner.emplace(MenuPlanner::Bounds{.items = items}, Menu(), now); }

  const Menu& menu() {
    if (std::optional<Menu> changed = planner->take_changes(1)) menu_ = *std::move(changed);
    return menu_;
  }

  // From the jobs, so it also shows that each has the key of its function and filter.
  std::vector<std::string> listed() {
    std::vector<std::string> names;
    for (const Menu::Item& item : menu().items()) {
      names.push_back(item->job.args + std::get<std::vector<std::string>>(item->job.inputs[0].filters[0].values)[0]);
      EXPECT_EQ(item->key, key(names.back()));
    }
    return names;
  }

  Instant now;
  Catalog catalog;
  std::optional<MenuPlanner> planner{{{.deploy_life = 3min}, Menu(), now}};

 private:
  Menu menu_;
};

TEST_F(MenuPlanning, PrincipalsTakeTurnsWithTheirMostUsefulFirst) {
  take({wish("fa"), wish("fb"), wish("fc"), wish("ga", 2), wish("gb", 2)});
  EXPECT_THAT(listed(), ElementsAre("fa", "ga", "fb", "gb", "fc"));
  take({{key("fc"), 100 * kWorthOfATable}});
  EXPECT_THAT(listed(), ElementsAre("fc", "ga", "fa", "gb", "fb"));
}

TEST_F(MenuPlanning, AGuessOfAFiltersValueDoesNotGiveTheNameOfItsSums) {
  const auto is_guessed = [&](std::string_view name) {
    return stored_family_id(*menu().find(key(name)), nullptr) == family_id(key(name), nullptr);
  };
  take({wish("fa"), wish("fb")});  // As before level 4.
  planner.emplace(MenuPlanner::Bounds{.draw_salt = [salt = 0UL]() mutable { return ++salt; }}, menu(), now);
  take({wish("fc")});
  EXPECT_FALSE(is_guessed("fc"));
  pass(10s);
  EXPECT_NE(is_guessed("fa"), is_guessed("fb"));
  pass(10s);
  EXPECT_FALSE(is_guessed("fa") || is_guessed("fb"));
}

TEST_F(MenuPlanning, SteadyUseChangesNothing) {
  take({wish("fa"), wish("fb")});
  int editions = 0;
  for (int tick = 0; tick < 1000; ++tick) {
    take({{key("fa"), kWorthOfATable * (1 + tick % 3)}, {key("fb"), kWorthWanting}});
    pass(10s);
    editions += static_cast<int>(planner->take_changes(1).has_value() && tick > 200);
  }
  EXPECT_EQ(editions, 0);
}

TEST_F(MenuPlanning, APrincipalThatFillsTheMenuGivesHalfToAnother) {
  bound_to(4);
  for (const char* name : {"fa", "fb", "fc", "fd"}) take({wish(name, 1, 100 * kWorthOfATable)});
  take({wish("ga", 2), wish("gb", 2), wish("gc", 2), wish("gd", 2)});
  EXPECT_EQ(std::ranges::count(menu().items(), PrincipalId(2), &MenuItem::principal), 2);
  EXPECT_EQ(listed().size(), 4U);
}

TEST_F(MenuPlanning, OnAFullMenuAnItemGivesWayOnlyToAMuchBetterOneOrOnceItIsIdle) {
  bound_to(2);
  take({wish("fa", 1, 10 * kWorthOfATable), wish("fb", 1, kWorthOfATable), wish("fc", 1, kWorthOfATable)});
  EXPECT_THAT(listed(), UnorderedElementsAre("fa", "fb"));
  take({wish("fc", 1, 3 * kWorthOfATable)});
  EXPECT_THAT(listed(), UnorderedElementsAre("fa", "fc"));
  pass(10min);
  take({{key("fc"), kWorthOfATable}, wish("fd")});
  EXPECT_THAT(listed(), UnorderedElementsAre("fc", "fd"));
}

TEST_F(MenuPlanning, FunctionsThatShareTwoFiltersGetAllOfEachOthers) {
  take({wish("fa"), wish("fb"), wish("fc"), wish("gd"), wish("ga"), wish("ha"), wish("ia", 2), wish("ib", 2)});
  EXPECT_EQ(listed().size(), 8U);
  take({wish("gb"), wish("fx")});
  EXPECT_THAT(listed(),
              UnorderedElementsAre("fa", "fb", "fc", "fd", "fx", "ga", "gb", "gc", "gd", "gx", "ha", "ia", "ib"));
}

TEST_F(MenuPlanning, ItemsGoWhenTheyAreIdleOrTheirTableHasGone) {
  take({wish("fa"), wish("gb")});
  ASSERT_TRUE(planner->set_watched({key("fa").function, "keys", Epoch(10)}));
  pass(90min);
  take({{key("gb"), 1}});
  pass(90min);
  EXPECT_THAT(listed(), ElementsAre("gb"));
  EXPECT_THAT(menu().watched(), IsEmpty());
  catalog.tables.clear();
  pass(1s);
  EXPECT_THAT(listed(), IsEmpty());
}

TEST_F(MenuPlanning, ADeployKeepsTheFunctionsThatItLeavesAsTheyWereAndReplacesTheOthers) {
  take({wish("fa"), wish("ga")});
  ASSERT_TRUE(planner->set_watched({key("ga").function, "keys", Epoch(10)}));
  std::vector<Use> heirs{wish("fa"), wish("ha")};
  for (Use& heir : heirs) {
    heir.wanted->job.native = sha256("v2");
    heir.wanted->asked = Epoch(10);
  }
  heirs[1].follows = key("ga").function;
  take(std::move(heirs));
  pass(1min);
  EXPECT_THAT(listed(), ElementsAre("fa", "ga", "ha"));
  deploy("v2");
  pass(1s);
  EXPECT_THAT(listed(), ElementsAre("fa", "ha"));
  EXPECT_EQ(menu().find(key("fa"))->job.native, sha256("v2"));
  EXPECT_EQ(menu().watched_by(key("ha").function)->lists, "keys");
}

TEST_F(MenuPlanning, TheItemsOfADeployThatNeverGoesLiveAreDropped) {
  Use heir = wish("fa");
  heir.wanted->job.native = sha256("v2");
  take({heir});
  pass(4min);
  EXPECT_THAT(listed(), IsEmpty());
}

TEST_F(MenuPlanning, RanksOnlyGrow) {
  for (const std::uint32_t keep : {20, 100, 10}) {
    Use use = wish("fa");
    use.wanted->job.ranks = {{keep}};
    take({use});
  }
  EXPECT_EQ(menu().find(key("fa"))->job.ranks[0].keep, 100U);
}

TEST_F(MenuPlanning, AfterAPurgeOnlyLaterCallsRenewAnItem) {
  take({wish("fa")});
  planner->renew_until(Epoch(20));
  take({{key("fa"), 1}}, Epoch(19));
  EXPECT_EQ(menu().find(key("fa"))->asked, Epoch(10));
  take({{key("fa"), 1}}, Epoch(21));
  EXPECT_EQ(menu().find(key("fa"))->asked, Epoch(21));
}

}  // namespace
}  // namespace th::sums
