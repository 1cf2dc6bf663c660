#include "catalog/reconcile.h"

#include <gtest/gtest.h>

#include "catalog/commands.h"

namespace th {
namespace {

std::vector<NodeId> ids(std::initializer_list<std::uint32_t> numbers) {
  std::vector<NodeId> nodes;
  for (const std::uint32_t number : numbers) nodes.emplace_back(number);
  return nodes;
}

const GroupId kOther = kCatalogGroup.next();

Catalog of_four_nodes() {
  Catalog catalog;
  for (const NodeId id : ids({1, 2, 3, 4})) catalog.nodes[id].incarnation = Incarnation(id.value);
  catalog.placement = {ids({1, 2, 3}), ids({1, 2, 4})};
  return catalog;
}

TEST(Reconcile, AGroupStaysWhereItMovedWhileTheSurvivorWasAway) {
  Catalog group = of_four_nodes();
  Catalog copy = group;
  for (const NodeId id : ids({5, 6})) copy.nodes[id].incarnation = Incarnation(id.value);
  copy.placement = {ids({2, 3, 5}), ids({2, 5, 6})};
  copy.nodes[NodeId(4)].state = NodeState::removed;
  group.nodes[NodeId(2)] = {.incarnation = Incarnation(20), .former = {Incarnation(2)}};

  const Catalog merged = reconcile(group, copy, 1);
  EXPECT_EQ(merged.holders(kOther), ids({2, 5, 6}));
  EXPECT_EQ(merged.holders(kCatalogGroup), ids({1, 2, 3}));
  EXPECT_EQ(merged.current_nodes(), ids({1, 2, 3, 5, 6}));
  EXPECT_TRUE(merged.names({NodeId(2), Incarnation(20)}));
}

TEST(Reconcile, DisksStayLostUnlessTheCatalogMayHaveGoneOnFromThem) {
  Catalog group = of_four_nodes();
  group.nodes[NodeId(2)].former = {Incarnation(22)};
  Catalog copy = group;
  const Member survivor{NodeId(1), Incarnation(1)};
  const Member former{NodeId(2), Incarnation(22)};
  const Member dead{NodeId(4), Incarnation(4)};
  copy.lost = {survivor, former, dead};
  for (const NodeId id : ids({1, 4})) copy.nodes[id].state = NodeState::dead;

  const Catalog merged = reconcile(group, copy, 1);
  EXPECT_EQ(merged.lost, (std::vector{former, dead}));
  EXPECT_EQ(merged.find(NodeId(1))->state, NodeState::active);
  EXPECT_EQ(merged.find(NodeId(4))->state, NodeState::dead);
}

TEST(Reconcile, TheLaterEditWinsIfTheCopyHasForgottenTheIds) {
  Catalog group = of_four_nodes();
  group.lineage = {1};
  group.last_edit = 7;
  group.outcomes = {{.id = 7, .version = 10}};
  Catalog copy = group;
  copy.last_edit = 8;
  copy.last_edit_us = 2000;
  copy.outcomes.clear();
  copy.version = 300;
  copy.services["missed"] = {};
  const auto takes_the_copy = [&](std::uint64_t forgotten, std::int64_t edited_us) {
    copy.forgotten = forgotten;
    group.last_edit_us = edited_us;
    return reconcile(group, copy, 1).services.contains("missed");
  };
  EXPECT_TRUE(takes_the_copy(10, 1000));
  EXPECT_FALSE(takes_the_copy(10, 3000));
  EXPECT_FALSE(takes_the_copy(9, 1000));
}

TEST(Reconcile, NothingIsTakenFromAnOnlyNodeThatRanOnAnOldCopy) {
  const Catalog group = of_four_nodes();
  Catalog copy;
  copy.version = 300;
  copy.nodes[NodeId(1)] = group.nodes.at(NodeId(1));
  copy.placement = {ids({1}), ids({1})};
  copy.services["forked"] = {};

  const Catalog merged = reconcile(group, copy, 1);
  EXPECT_EQ(merged.version, 301);
  EXPECT_EQ(merged.placement, group.placement);
  EXPECT_TRUE(merged.services.empty());
}

TEST(Reconcile, NoOrdinalIsGivenTwiceIfOnlyOneSideHasPutTheAdminOfARestore) {
  const Rights admin{.admin = true};
  Catalog restored = of_four_nodes();
  restored.last_principal = PrincipalId(2);
  restored.spent_ids = 1;
  restored.principals["first"] = {.id = PrincipalId(1)};
  restored.principals["admin"] = {.id = PrincipalId(2), .rights = admin, .other_ordinal = ~2U, .stands_in = true};
  Catalog ahead = restored;
  for (const char* name : {"admin", "second"}) ASSERT_TRUE(apply_change(ahead, PutPrincipal{name, admin}));
  for (const std::uint64_t last_edit : {0, 7}) {
    restored.last_edit = last_edit;
    Catalog merged = reconcile(restored, ahead, 1);
    ASSERT_EQ(merged.principals.at("admin").stands_in, last_edit != 0);
    for (const char* name : {"admin", "third"}) ASSERT_TRUE(apply_change(merged, PutPrincipal{name, admin}));
    EXPECT_GT(merged.principals.at("third").id, ahead.last_principal);
    EXPECT_GT(merged.principals.at("third").ordinal(), ahead.last_ordinal());
    EXPECT_LT(merged.principals.at("third").ordinal(), 6);
  }
}

// As a release without lineages left them: the group has revoked a token since its rescue, and the copy missed that.
class Frozen : public testing::Test {
 protected:
  Frozen() {
    group.version = 10;
    group.principals["admin"] = {.rights = {.admin = true}, .tokens = {{Digest{1}}}};
    group.principals["reader"] = {.rights = {.read = {"*"}}, .tokens = {{Digest{2}}}};
    copy = group;
    copy.services["missed"] = {};
    group.principals["reader"].tokens.clear();
    group.outcomes = {{.id = 7, .version = 10}};
  }

  Catalog group = of_four_nodes();
  Catalog copy;
};

TEST_F(Frozen, ARevocationHoldsWhetherTheCopyIsAheadOrWasCaughtUpWith) {
  for (const std::uint64_t version : {14, 10}) {
    copy.version = version;
    ASSERT_TRUE(overshadows(copy, group));
    const Catalog merged = reconcile(group, copy, 1);
    EXPECT_TRUE(merged.principals.at("reader").tokens.empty());
    EXPECT_TRUE(merged.services.contains("missed"));
    EXPECT_FALSE(overshadows(merged, merged));
  }
}

TEST_F(Frozen, TheLastAdminKeepsItsToken) {
  copy.principals["admin"].tokens = {{Digest{3}}};
  EXPECT_EQ(reconcile(group, copy, 1).principals.at("admin").tokens.size(), 1);
}

TEST_F(Frozen, RightsThatOnlyTheGroupNarrowedStayNarrow) {
  group.principals["reader"].rights = {};
  EXPECT_TRUE(reconcile(group, copy, 1).principals.at("reader").rights.read.empty());
}

// The two services differ only in name. See journal/bugs/upgrade-leaves-a-frozen-catalog-split.md.
TEST_F(Frozen, AServiceThatOnlyOneSideHasWaitsForTheOperator) {
  copy.services["removed"] = {};
  group.services["deployed"] = {};
  for (Catalog merged : {reconcile(group, copy, 1), mend_split(group, copy, 1).value_or(group)}) {
    EXPECT_EQ(merged.disputed_services, (std::vector<std::string>{"deployed", "missed", "removed"}));
    ASSERT_TRUE(apply_change(merged, RemoveService{"removed"}));
    ASSERT_TRUE(apply_change(merged, ActivateService{"missed"}));
    EXPECT_EQ(merged.disputed_services, std::vector<std::string>{"deployed"});
    EXPECT_FALSE(merged.services.contains("removed"));
    EXPECT_TRUE(merged.services.contains("deployed"));
  }
}

TEST_F(Frozen, MendingDropsNoTableOfEitherSide) {
  group.tables = {{"both", {TableId(1)}}, {"clash", {TableId(2)}}};
  group.last_table = TableId(2);
  copy.tables = {{"both", {TableId(1)}}, {"clash", {TableId(3)}}, {"own", {TableId(4)}}};
  copy.last_table = TableId(4);
  const Catalog mended = mend_split(group, copy, 1).value_or(group);
  EXPECT_EQ(mended.disputed_tables, (std::vector<std::string>{"split_3", "own", "clash"}));
  EXPECT_EQ(mended.last_table, TableId(4));
  for (TableId id(1); id <= mended.last_table; id = id.next()) EXPECT_FALSE(mended.has_dropped(id));
}

TEST_F(Frozen, APrincipalKeepsTheRightsThatBothSidesGiveIt) {
  const Rights wide{.call = {"*"}, .write = {"a", "b"}, .read = {"*"}, .deploy = {"s"}};
  const Rights other{.call = {"s"}, .write = {"b", "c"}, .read = {"*"}};
  const Rights both{.call = {"s"}, .write = {"b"}, .read = {"*"}};
  const auto merge = [&](const Rights& of_group, const Rights& of_copy) {
    group.principals["reader"].rights = of_group;
    copy.principals["reader"].rights = of_copy;
    return reconcile(group, copy, 1).principals.at("reader").rights;
  };
  EXPECT_EQ(merge(wide, other), both);
  EXPECT_EQ(merge(other, wide), both);
  EXPECT_EQ(merge(other, {.admin = true}), other);
  EXPECT_EQ(merge({.admin = true}, other), other);
}

TEST_F(Frozen, TheLastAdminKeepsItsRightsAndTheRevocationsHold) {
  group.principals["admin"].rights = {};
  const Catalog merged = reconcile(group, copy, 1);
  EXPECT_TRUE(merged.principals.at("admin").rights.admin);
  EXPECT_TRUE(merged.principals.at("reader").tokens.empty());
}

TEST(Reconcile, NoGroupGoesBackToANodeThatWasRemovedSinceTheRescue) {
  const Catalog copy = of_four_nodes();
  Catalog group = copy;
  group.placement[kOther.value] = ids({1, 2, 3});
  group.nodes[NodeId(4)].state = NodeState::removed;

  const Catalog merged = reconcile(group, copy, 1);
  EXPECT_EQ(merged.holders(kOther), ids({1, 2, 3}));
  EXPECT_EQ(merged.current_nodes(), ids({1, 2, 3}));
}

}  // namespace
}  // namespace th
