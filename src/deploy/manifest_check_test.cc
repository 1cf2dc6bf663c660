#include "deploy/manifest_check.h"

#include <gmock/gmock.h>

namespace th::deploy {
namespace {

using testing::HasSubstr;

class ManifestCheckTest : public testing::Test {
 protected:
  std::string verdict(const std::vector<std::string>& grants = {"*"}) const {
    const Schema schema{.columns = {{ColumnId(1), "key"}, {ColumnId(2), "other"}},
                        .partition_by = ColumnId(1),
                        .primary_key = {ColumnId(1)}};
    const Catalog catalog{.tables = {{"t", {.id = TableId(1), .schema = schema}}}};
    const auto tables = check_manifest(manifest, catalog, grants, {.cpu_ms = 100});
    return tables ? fmt::format("reads {}", fmt::join(*tables, ",")) : tables.error().detail;
  }

  abi::Manifest manifest{.routes = {{"GET", "/", {.cpu_ms = 100}}},
                         .stages = {{.inputs = {{.table = "t", .assumed_partition_columns = {"key"}}}}},
                         .tables = {{"t", {{"key"}}}}};
};

TEST_F(ManifestCheckTest, NeedsAGrantForEachTable) {
  EXPECT_EQ(verdict({"t"}), "reads t");
  EXPECT_THAT(verdict({}), HasSubstr("may not read"));
}

TEST_F(ManifestCheckTest, RefusesAWrongGuessAtThePartitionColumn) {
  manifest.stages[0].inputs[0].assumed_partition_columns = {"other"};
  EXPECT_THAT(verdict(), HasSubstr("partitioned by 'key'"));
}

TEST_F(ManifestCheckTest, RefusesAMissingColumnThatIsOnlyFilteredOn) {
  manifest.tables[0].columns.push_back({"absent"});
  EXPECT_THAT(verdict(), HasSubstr("absent"));
}

TEST_F(ManifestCheckTest, RefusesABudgetOverTheCeiling) {
  manifest.routes[0].budget.cpu_ms = 101;
  EXPECT_THAT(verdict(), HasSubstr("cpu_ms = 101, and the cluster allows 100"));
}

TEST(IterableInputs, APartitionFunctionHasOnlyOne) {
  const abi::Input keyed{.table = "t", .columns = {{"key"}}, .assumed_partition_columns = {"key"}};
  abi::Stage stage{.name = "Join", .inputs = {keyed, keyed}};
  EXPECT_EQ(check_iterable_inputs({.abi_version = 3}, stage).error().reason, "needs_rebuild");
  EXPECT_TRUE(check_iterable_inputs({.abi_version = 2}, stage));
  stage.inputs[0] = {.table = "t", .columns = {{"other"}}};
  EXPECT_FALSE(check_iterable_inputs({.abi_version = 2}, stage));
  stage.shape = abi::Shape::row;
  EXPECT_TRUE(check_iterable_inputs({}, stage));
  stage.shape = abi::Shape::partition;
  stage.inputs[1].looked_up = true;
  EXPECT_TRUE(check_iterable_inputs({}, stage));
}

}  // namespace
}  // namespace th::deploy
