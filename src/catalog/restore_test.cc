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

}  // namespace
}  // namespace th
