#include "catalog/restore.h"

#include <gtest/gtest.h>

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

TEST(ExpiryHold, PassesThroughAnotherBackupAndEndsByItself) {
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
  Catalog third = restored(restored(first, 200), 300);
  third.time_us = 349;
  EXPECT_EQ(third.expiry_time_us(), 100);
  third.time_us = 350;
  EXPECT_EQ(third.expiry_time_us(), 350);
}

}  // namespace
}  // namespace th
