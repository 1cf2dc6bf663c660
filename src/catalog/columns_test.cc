#include "catalog/columns.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "catalog/commands.h"
#include "rows/column/history.h"

namespace th {
namespace {

using enum ColumnType;

Schema schema_of(std::vector<Column> others) {
  Schema schema{.columns = {{.name = "id"}}, .partition_by = ColumnId(1), .primary_key = {ColumnId(1)}};
  schema.columns.insert(schema.columns.end(), others.begin(), others.end());
  for (ColumnId id; Column & column : schema.columns) column.id = id = id.next();
  return schema;
}

Column nullable(std::string name, ColumnType type) { return {.name = std::move(name), .type = type, .nullable = true}; }

// The table "t", and the service "s" that reads it.
class Columns : public testing::Test {
 protected:
  Columns() {
    ask(DefineTable{"t", schema_of({nullable("a", int32), nullable("b", string)})});
    finish_jobs();
    EXPECT_EQ(ask(deployment()), "");
  }

  // The reason of the refusal, or "".
  std::string ask(const CatalogChange& change) {
    const std::uint64_t id = checksum(encode(++requests_));
    const Result<> outcome = apply_command(
        catalog_, RequestChange{.id = id, .seen_version = catalog_.version, .change = change, .draws_ids = true});
    return outcome ? "" : outcome.error().reason;
  }
  void finish_jobs() {
    for (const auto& [name, job] : std::map(catalog_.table_jobs))
      ASSERT_TRUE(apply_command(catalog_, FinishTableJob{name, job}));
  }
  void make(const CatalogChange& change) {
    const Schema before = table().schema;
    ASSERT_EQ(ask(change), "");
    finish_jobs();
    EXPECT_TRUE(extends(table().schema, before));
  }
  std::uint64_t mark() const { return readers_mark(catalog_, "t"); }
  void rename(const std::string& from, const std::string& to) { make(RenameColumn{"t", from, to, mark()}); }
  DefineTable definition(std::vector<Column> others) const {
    DefineTable define{"t", schema_of(std::move(others))};
    define.checked.set(kColumnsLevel, mark());
    return define;
  }
  ActivateService deployment() {
    ActivateService activate{"s", {.tables = {"t"}, .deployed_us = static_cast<std::int64_t>(++requests_)}};
    note_seen_tables(catalog_, activate.version);
    activate.checked.set(kColumnsLevel, columns_mark(catalog_, {"t"}));
    return activate;
  }
  const TableInfo& table() const { return catalog_.tables.at("t"); }
  // The column that a version of the service means by this name.
  Column seen(std::size_t version, const std::string& name) const {
    Schema scratch;
    const Column* column =
        schema_seen_by(catalog_.services.at("s").versions.at(version - 1), "t", table(), scratch).find(name);
    return column != nullptr ? *column : Column();
  }

  Catalog catalog_{.cluster = ClusterId(1), .version = 1, .partitions = 1, .replicas = 3, .level = kColumnsLevel};
  std::uint64_t requests_ = 0;
};

TEST_F(Columns, EachVersionOfAServiceKeepsTheColumnsOfItsDeploy) {
  rename("a", "passing");
  EXPECT_EQ(*table().schema.names_version, 0);
  rename("b", "a");
  EXPECT_EQ(*table().schema.names_version, table().version);
  rename("passing", "b");
  make(definition({nullable("b", int64), nullable("a", string), nullable("passing", boolean)}));
  EXPECT_EQ(ask(deployment()), "");
  EXPECT_EQ(seen(1, "a").id, ColumnId(2));
  EXPECT_EQ(seen(1, "a").type, int32);
  EXPECT_EQ(seen(2, "a").id, ColumnId(3));
  EXPECT_EQ(seen(2, "b").type, int64);
  make(DropColumn{"t", "b", mark()});
  EXPECT_FALSE(seen(1, "a").id);
  EXPECT_EQ(seen(1, "b").id, ColumnId(3));
}

TEST_F(Columns, AChangeAndADeployAreCheckedAgainstEachOther) {
  const DropColumn drop{"t", "a", mark()};
  const ActivateService late = deployment();
  EXPECT_EQ(ask(deployment()), "");
  EXPECT_EQ(ask(drop), "overtaken");
  EXPECT_EQ(ask(DefineTable{"t", schema_of({nullable("a", int64), nullable("b", string)})}), "overtaken");
  EXPECT_EQ(ask(DropColumn{"t", "a", mark()}), "");
  EXPECT_EQ(ask(late), "overtaken");
  EXPECT_EQ(ask(drop), "");
  EXPECT_EQ(ask(RenameColumn{"t", "b", "c", mark()}), "table_busy");
  finish_jobs();
  EXPECT_EQ(ask(late), "overtaken");
  EXPECT_EQ(ask(deployment()), "");
}

TEST_F(Columns, ADropLeavesAHoleThatASchemaPassesOver) {
  make(DropColumn{"t", "a", mark()});
  const std::uint64_t version = table().version;
  make(DropColumn{"t", "a"});
  make(definition({nullable("b", string)}));
  EXPECT_EQ(table().version, version);
  make(definition({nullable("b", string), nullable("a", string)}));
  EXPECT_TRUE(table().schema.columns.at(1).is_hole());
  EXPECT_EQ(table().schema.find("a")->id, ColumnId(4));
}

TEST_F(Columns, QueriesAllowForNullsBeforeAnyCanBeWritten) {
  ASSERT_EQ(ask(DefineTable{"u", schema_of({{.name = "a"}})}), "");
  finish_jobs();
  DefineTable define{"u", schema_of({nullable("a", int64)})};
  define.checked.set(kColumnsLevel, readers_mark(catalog_, "u"));
  ASSERT_EQ(ask(define), "");
  EXPECT_FALSE(catalog_.tables.at("u").schema.find("a")->nullable);
  EXPECT_TRUE(schema_for_queries(catalog_, "u").find("a")->nullable);
}

TEST_F(Columns, OnlyAddingIsAllowedBeforeTheUpgradeIsFinished) {
  catalog_.level = kColumnsLevel - 1;
  EXPECT_EQ(ask(definition({nullable("a", int64), nullable("b", string)})), "needs_upgrade");
  EXPECT_EQ(ask(RenameColumn{"t", "a", "c", mark()}), "needs_upgrade");
  make(DefineTable{"t", schema_of({nullable("a", int32), nullable("b", string), nullable("c", string)})});
  EXPECT_EQ(table().schema, present_columns(table().schema));
}

TEST_F(Columns, AStageKeepsAnIdOnlyForTheSameValues) {
  rename("a", "c");
  Schema wanted = schema_of({nullable("b", int64), nullable("a", int32), nullable("c", int64)});
  wanted.version_by = ColumnId(4);
  const Schema staged = schema_of_stage(table(), wanted, kColumnsLevel);
  EXPECT_EQ(staged.find("b")->id, ColumnId(4));
  EXPECT_EQ(staged.version_by, ColumnId(2));
  EXPECT_EQ(as_of(staged, 1).find("a")->id, ColumnId(2));
  EXPECT_EQ(as_of(staged, 1).find("a")->type, int32);
  // The versions of deleted rows must not be taken for those of other keys.
  wanted.columns[1].nullable = false;
  wanted.primary_key.emplace_back(2);
  EXPECT_GT(schema_of_stage(table(), wanted, kColumnsLevel).version_by, ColumnId(3));
  EXPECT_EQ(schema_of_stage(table(), present_columns(table().schema), kColumnsLevel), table().schema);
}

}  // namespace
}  // namespace th
