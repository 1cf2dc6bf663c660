#include "catalog/restore.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "catalog/commands.h"
#include "catalog/reconcile.h"

namespace th {
namespace {

TEST(RestoredVersions, OneWhoseFilesAreOnFormerKeepersIsRefused) {
  Catalog catalog;
  catalog.placement = {{NodeId(1), NodeId(2), NodeId(4)}};
  catalog.restoring = Restoring{"backup"};
  RestoreVersion restore{"backup", "service", {.number = 1}, {NodeId(1), NodeId(2), NodeId(3)}};
  const Result<> refused = run(catalog, restore);
  ASSERT_FALSE(refused);
  EXPECT_TRUE(refused.error().retryable());
  restore.stored_on = {NodeId(4), NodeId(2), NodeId(1)};
  EXPECT_TRUE(run(catalog, restore));
}

std::uint64_t draw_seed() {
  static std::uint64_t seed = 1;
  return seed = checksum("seed", seed);
}

Catalog new_cluster() {
  Catalog catalog;
  catalog.last_principal = PrincipalId(1);
  catalog.principals["admin"] = {catalog.last_principal, {.admin = true}, {{sha256("token")}}};
  return catalog;
}

Catalog restore_of(Catalog saved) {
  for (auto& [name, principal] : saved.principals) principal.tokens.clear();
  Catalog catalog = new_cluster();
  EXPECT_TRUE(run(catalog, BeginRestore{.backup = "b", .run = 1}));
  EXPECT_TRUE(run(catalog, FinishRestore{.backup = "b", .saved = std::move(saved), .run = 1}, draw_seed()));
  return catalog;
}

TEST(RestoreRuns, OneThatBeganBeforeADeclarationCannotFinishThoughAnotherHasBegunSince) {
  Catalog catalog = new_cluster();
  catalog.nodes[NodeId(1)].incarnation = Incarnation(1);
  ASSERT_TRUE(run(catalog, BeginRestore{.backup = "b", .run = 1}));
  ASSERT_TRUE(apply_change(catalog, DeclareLost{.node = NodeId(1), .command = {NodeId(1)}}));
  ASSERT_TRUE(run(catalog, BeginRestore{.backup = "b", .run = 2}));
  ASSERT_TRUE(run(catalog, BeginRestore{.backup = "b", .run = 3}));
  EXPECT_FALSE(run(catalog, FinishRestore{.backup = "b", .run = 1}));
  EXPECT_TRUE(run(catalog, FinishRestore{.backup = "b", .run = 2}));
}

// A step makes the principal of its name, or removes it if it is there. Returns the ordinals that were given.
std::vector<std::uint32_t> make_or_remove(Catalog& catalog, std::set<std::string> there,
                                          const std::vector<std::string>& steps) {
  std::vector<std::uint32_t> ordinals;
  for (const std::string& name : steps) {
    if (there.erase(name) > 0) {
      EXPECT_TRUE(apply_change(catalog, RemovePrincipal{name}));
      continue;
    }
    there.insert(name);
    EXPECT_TRUE(apply_change(catalog, PutPrincipal{name, {.admin = true}}, draw_seed()));
    ordinals.push_back(catalog.principals.at(name).ordinal());
  }
  return ordinals;
}

TEST(RestoredPrincipals, GetTheirFirstOrdinalsAndNoIdOfAnother) {
  constexpr std::size_t kSteps = 5;
  for (unsigned history = 0; history < 243 * 2; ++history) {
    Catalog start = new_cluster();
    std::vector<std::string> names{"a", "b", "c"};
    if (history % 2 == 1) {
      start.principals["boss"] = start.principals.extract("admin").mapped();
      names.back() = "admin";
    }
    ASSERT_TRUE(apply_change(start, PutPrincipal{"a"}));
    std::vector<std::string> steps;
    for (unsigned rest = history / 2; steps.size() < kSteps; rest /= 3) steps.push_back(names[rest % 3]);
    Catalog old = start;
    const std::vector<std::uint32_t> first = make_or_remove(old, {"a"}, steps);
    Catalog restored = restore_of(start);
    ASSERT_TRUE(apply_change(restored, AddToken{history % 2 == 1 ? "boss" : "admin", {sha256("other")}}));
    ASSERT_EQ(make_or_remove(restored, {"a"}, steps), first) << history;
    for (const auto& [name, principal] : restored.principals)
      ASSERT_EQ(std::ranges::count(old.drawn_principals, principal.id), 0) << history;
  }
}

TEST(RestoredPrincipals, AnAdminGetsItsFirstOrdinalIfTheRestoresOwnWasRemovedBefore) {
  Catalog old = new_cluster();
  old.principals["boss"] = old.principals.extract("admin").mapped();
  Catalog restored = restore_of(old);
  ASSERT_TRUE(apply_change(restored, AddToken{"boss", {sha256("other")}}));
  const std::vector<std::uint32_t> first = make_or_remove(old, {}, {"a", "admin", "b"});
  EXPECT_EQ(make_or_remove(restored, {"admin"}, {"admin", "a", "admin", "b"}), first);
}

TEST(RestoredPrincipals, AnAdminThatCameAfterTheBackupGetsItsFirstOrdinal) {
  Catalog old = new_cluster();
  old.principals["boss"] = old.principals.extract("admin").mapped();
  Catalog restored = restore_of(old);
  const std::vector<std::uint32_t> first = make_or_remove(old, {}, {"admin"});
  const std::vector<std::uint32_t> again = make_or_remove(restored, {}, {"admin"});
  EXPECT_EQ(again, first);
}

TEST(RestoredTime, IsTheNewClustersAlsoAfterARescueFromAReplicaThatMissedTheEndOfTheRestore) {
  Catalog saved = new_cluster();
  saved.time_us = 100;
  Catalog group = new_cluster();
  group.time_us = 200;
  Catalog copy = restore_of(saved);
  copy.version = 1;
  EXPECT_EQ(reconcile(group, copy, 1).time_us, 200);
}

TEST(RestoredTime, OwesNothingToEarlierBackups) {
  const auto restored = [](const Catalog& saved, std::int64_t time_us) {
    Catalog catalog;
    catalog.principals["admin"];
    catalog.restoring = Restoring{"backup"};
    catalog.time_us = time_us;
    EXPECT_TRUE(run(catalog, FinishRestore{"backup", saved, Term(), time_us + 50}));
    return catalog;
  };
  Catalog first;
  first.principals["admin"];
  first.time_us = 100;
  EXPECT_EQ(restored(restored(first, 200), 300).time_us, 300);
}

}  // namespace
}  // namespace th
