// The idempotency keys of changes.

#include <gtest/gtest.h>

#include "catalog/commands.h"

namespace th {
namespace {

class ChangeKeys : public testing::Test {
 protected:
  ChangeKeys() {
    for (std::uint32_t id = 1; id <= 10; ++id) {
      catalog.principals[std::to_string(id)] = {PrincipalId(id), {.admin = true}, {{sha256(std::to_string(id))}}};
    }
  }

  // Returns the key.
  ChangeKey ask(std::uint32_t principal, const CatalogChange& change) {
    ChangeKey key;
    std::ranges::copy_n(sha256(std::to_string(++last_id)).begin(), key.id.size(), key.id.begin());
    const Author author{sha256(std::to_string(principal)), {.admin = true}};
    std::ignore = apply_command(catalog, RequestChange{last_id, catalog.version, change, key, author, true});
    return key;
  }

  Catalog catalog{.cluster = ClusterId(1), .version = 1};
  std::uint64_t last_id = 0;
};

TEST_F(ChangeKeys, AreNotPushedOutByOtherPrincipalsAndStayBounded) {
  const ChangeKey first = ask(1, RemoveTable{"t"});
  for (std::uint32_t principal = 2; principal <= 10; ++principal) {
    for (int i = 0; i < 4100; ++i) ask(principal, RemoveService{"s"});
  }
  EXPECT_NE(catalog.find(first), nullptr);
  EXPECT_LE(catalog.keyed_changes.size(), 8 * 4096 + 32);
}

TEST_F(ChangeKeys, GoWithTheirPrincipal) {
  const ChangeKey key = ask(2, RemoveService{"s"});
  ask(1, RemovePrincipal{"2"});
  EXPECT_EQ(catalog.find(key), nullptr);
}

TEST_F(ChangeKeys, ARepeatWhoseKeyHasGoneMakesNoVersion) {
  const Result<> outcome = apply_change(catalog, ActivateService{.name = "s", .only_a_repeat = true});
  ASSERT_FALSE(outcome);
  EXPECT_TRUE(outcome.error().retryable());
  EXPECT_TRUE(catalog.services.empty());
}

TEST_F(ChangeKeys, OneWhoseTokenARestoreLeftOutIsRefused) {
  const ChangeKey key = ask(1, AddToken{"2", {sha256("new")}});
  Catalog saved = catalog;
  saved.principals.at("2").tokens.clear();
  catalog.restoring = Restoring{"b"};
  ASSERT_TRUE(apply_change(catalog, FinishRestore{"b", saved}));
  ASSERT_FALSE(catalog.find(key)->outcome);
  EXPECT_FALSE(catalog.find(key)->outcome.error().retryable());
}

}  // namespace
}  // namespace th
