#include "catalog/staging.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "base/contains.h"
#include "catalog/columns.h"
#include "catalog/commands.h"
#include "catalog/reconcile.h"

namespace th {
namespace {

Schema schema_of(std::int64_t retention_s = 0) {
  return {.columns = {{ColumnId(1), "id"}, {ColumnId(2), "ts", ColumnType::timestamp}},
          .partition_by = ColumnId(1),
          .order_by = ColumnId(2),
          .primary_key = {ColumnId(1)},
          .retention_s = retention_s};
}

// A catalog with the table "t".
class Staging : public testing::Test {
 protected:
  Staging() {
    for (std::uint32_t id = 1; id <= 3; ++id) catalog_.nodes[NodeId(id)].incarnation = Incarnation(10);
    ask(DefineTable{"t", schema_of()});
    finish_jobs();
    first_ = table().id;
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
  const TableInfo& table() const { return catalog_.tables.at("t"); }
  BeginStage beginning(const std::string& mirror = {}) { return {"t", table().id, table().version, mirror, requests_}; }
  TableId begin(const std::string& mirror = {}) {
    EXPECT_EQ(ask(beginning(mirror)), "");
    finish_jobs();
    return catalog_.stage_of("t")->table.id;
  }
  void replace(const std::string& mirror = {}) {
    EXPECT_EQ(ask(SwapStage{"t", begin(mirror)}), "");
    finish_jobs();
  }
  void lose(std::uint32_t one, std::uint32_t other) {
    for (const std::uint32_t node : {one, other})
      EXPECT_EQ(ask(DeclareLost{.node = NodeId(node), .command = {NodeId(one), NodeId(other)}}), "");
  }
  std::string write(TableId id, bool is_its_mirror = false) const {
    const Result<> allowed = check_writable(catalog_, "t", *catalog_.find_table("t", id), is_its_mirror);
    return allowed ? "" : allowed.error().reason;
  }

  Catalog catalog_{.cluster = ClusterId(1), .version = 1, .partitions = 1, .replicas = 3, .level = kStagingLevel};
  TableId first_;
  std::uint64_t requests_ = 0;
};

TEST_F(Staging, ASwapWaitsForTheFenceAndWritesForTheDrop) {
  const BeginStage begun = beginning();
  EXPECT_EQ(ask(begun), "");
  const TableId stage = catalog_.stage_of("t")->table.id;
  EXPECT_EQ(*catalog_.table_jobs.at(job_of(stage)).fence, (TableFence{first_, catalog_.version}));
  EXPECT_EQ(ask(begun), "");
  EXPECT_EQ(ask(SwapStage{"t", stage}), "table_busy");
  finish_jobs();
  EXPECT_EQ(catalog_.tables.size(), 1);
  EXPECT_FALSE(catalog_.has_dropped(stage));

  EXPECT_EQ(ask(SwapStage{"t", stage}), "");
  EXPECT_TRUE(catalog_.is_closing("t") && catalog_.has_dropped(first_));
  EXPECT_EQ(ask(beginning()), "table_busy");
  finish_jobs();
  EXPECT_FALSE(catalog_.is_closing("t"));
  EXPECT_EQ(table().id, stage);
  for (const auto& repeat : std::vector<CatalogChange>{SwapStage{"t", stage}, AbandonStage{"t", stage}})
    EXPECT_EQ(ask(repeat), "");
  EXPECT_TRUE(catalog_.table_jobs.empty());
  replace();
  EXPECT_EQ(table().first_generation(), first_);
}

TEST_F(Staging, WhatBecomesOfAnOpenStage) {
  enum Fate : std::uint8_t { swapped, dropped, forgotten };
  const TableId stage = begin();
  const std::vector<std::tuple<const char*, std::function<void()>, Fate>> cases = {
      {"renewed", [&] { ask(RenewStage{"t", stage}); }, swapped},
      {"the same schema", [&] { ask(DefineTable{"t", schema_of()}); }, swapped},
      {"another table", [&] { ask(DefineTable{"u", schema_of()}); }, swapped},
      {"abandoned under another name", [&] { ask(AbandonStage{"u", stage}); }, swapped},
      {"the end of a mirror that it is not", [&] { ask(SetMirror{"t", first_, "pg", /*ends=*/true}); }, swapped},
      {"one disk lost", [&] { ask(DeclareLost{.node = NodeId(3), .command = {NodeId(3)}}); }, swapped},
      {"abandoned", [&] { ask(AbandonStage{"t", stage}); }, dropped},
      {"another stage", [&] { ask(beginning()); }, dropped},
      {"altered", [&] { ask(DefineTable{"t", schema_of(60)}); }, dropped},
      {"dropped", [&] { ask(RemoveTable{"t"}); }, dropped},
      {"a definition recalled", [&] { std::ignore = apply_command(catalog_, RecallTable{first_, 5, schema_of(60)}); },
       dropped},
      {"lapsed",
       [&] {
         Govern govern{catalog_.version};
         govern.lapsed_stages.set(kStagingLevel, {stage});
         std::ignore = apply_command(catalog_, govern);
       },
       dropped},
      {"a majority lost", [&] { lose(2, 3); }, forgotten},
      {"reconciled", [&] { catalog_ = reconcile(catalog_, catalog_, 1); }, forgotten},
  };
  const Catalog open = catalog_;
  for (const auto& [what, happen, fate] : cases) {
    SCOPED_TRACE(what);
    catalog_ = open;
    happen();
    const auto job = catalog_.table_jobs.find(job_of(stage));
    EXPECT_EQ(job != catalog_.table_jobs.end() && job->second.drop, fate == dropped);
    finish_jobs();
    EXPECT_EQ(catalog_.has_dropped(stage), fate == dropped);
    EXPECT_EQ(ask(SwapStage{"t", stage}), fate == swapped ? "" : kStageGone);
  }
}

TEST_F(Staging, WhatKeepsAStageFromBeginning) {
  EXPECT_EQ(ask(BeginStage{"u", first_, 1}), "unknown_table");
  EXPECT_EQ(ask(BeginStage{"t", first_.next(), 1}), "unknown_table");
  EXPECT_EQ(ask(BeginStage{"t", first_, 2}), "table_altered");
  replace("pg");
  EXPECT_EQ(ask(beginning()), "mirror");
  EXPECT_EQ(ask(beginning("topic")), "mirror");
  catalog_.level = kStagingLevel - 1;
  EXPECT_EQ(ask(beginning("pg")), kNeedsUpgrade);
}

TEST_F(Staging, WhoMayWrite) {
  EXPECT_EQ(write(first_), "");
  EXPECT_EQ(ask(SetMirror{"t", first_, "pg"}), "");
  EXPECT_EQ(*catalog_.table_jobs.at(job_of(first_)).fence, (TableFence{first_, catalog_.version}));
  finish_jobs();
  EXPECT_EQ(write(first_), "mirror");
  EXPECT_EQ(write(first_, /*is_its_mirror=*/true), "");
  const TableId stage = begin("pg");
  EXPECT_EQ(write(first_, /*is_its_mirror=*/true), "being_replaced");
  EXPECT_EQ(write(stage), "");
  EXPECT_EQ(voiding_of_stage(catalog_, "t", table())->stage, stage);
  EXPECT_FALSE(voiding_of_stage(catalog_, "t", catalog_.stage_of("t")->table));
  EXPECT_EQ(ask(SetMirror{"t", first_, "pg", /*ends=*/true}), "");
  EXPECT_EQ(write(first_), "");
  begin();
  EXPECT_EQ(ask(SetMirror{"t", first_, "pg"}), "being_replaced");
}

TEST_F(Staging, AnAlterationKeepsTheMarks) {
  lose(2, 3);
  finish_jobs();
  replace("pg");
  ask(DefineTable{"t", schema_of(60)});
  finish_jobs();
  EXPECT_EQ(std::tuple(table().version, *table().mirror, table().first_generation()), std::tuple(2U, "pg", first_));
  EXPECT_FALSE(catalog_.is_closed_to_sources(table()));
}

TEST_F(Staging, ATableStaysClosedWhenTheLostDisksReturn) {
  lose(2, 3);
  finish_jobs();
  const std::uint64_t losses = catalog_.losses();
  for (const std::uint32_t node : {2, 3}) {
    const JoinNode join{{NodeId(node), Incarnation(10)}, {.release = this_release()}, Incarnation(10)};
    ASSERT_TRUE(apply_command(catalog_, join));
  }
  EXPECT_TRUE(catalog_.costly_losses().empty());
  EXPECT_TRUE(catalog_.is_closed_to_sources(table()));
  EXPECT_EQ(ask(ReopenTable{"t", first_, losses + 1}), "rescued");
  EXPECT_EQ(ask(ReopenTable{"t", first_, losses}), "");
  EXPECT_FALSE(catalog_.is_closed_to_sources(table()));
  lose(2, 3);
  EXPECT_TRUE(catalog_.is_closed_to_sources(table()));
}

TEST_F(Staging, AForgottenStageIsKeptForALaterCopyUntilTheNextBegins) {
  const TableId stage = begin();
  const Catalog early = catalog_;
  ask(SwapStage{"t", stage});
  finish_jobs();
  const Catalog later = std::exchange(catalog_, early);
  lose(2, 3);
  finish_jobs();
  const Catalog merged = reconcile(catalog_, later, 1);
  EXPECT_EQ(merged.tables.at("t").id, stage);
  EXPECT_TRUE(merged.has_dropped(first_) && merged.is_closed_to_sources(merged.tables.at("t")));
  begin();
  EXPECT_TRUE(catalog_.has_dropped(stage));
}

TEST_F(Staging, ASwapIsRecalledOnlyWhileTheReplacedTableIsListed) {
  const TableId stage = begin();
  const RecallSwap recall{first_, {stage, 3, schema_of(60)}};
  ASSERT_TRUE(apply_command(catalog_, recall));
  EXPECT_TRUE(is_swapping(catalog_, "t") && !catalog_.has_dropped(stage));
  EXPECT_FALSE(catalog_.table_jobs.at(job_of(stage)).drop);
  finish_jobs();
  EXPECT_EQ(std::tuple(table().id, table().version, table().first_generation()), std::tuple(stage, 3, first_));
  EXPECT_TRUE(catalog_.has_dropped(first_) && catalog_.staged->empty());
  replace();
  const Bytes before = encode(catalog_.tables);
  ASSERT_TRUE(apply_command(catalog_, recall));
  EXPECT_EQ(encode(catalog_.tables), before);
}

TEST_F(Staging, ARecalledRetentionIsHeldUntilItIsConfirmed) {
  catalog_.level = kPinningLevel;
  const TableId stage = begin();
  for (const CatalogCommand& recall : std::vector<CatalogCommand>{RecallSwap{first_, {stage, 3, schema_of(60)}},
                                                                  RecallTable{stage, 5, schema_of(90)}}) {
    ASSERT_TRUE(apply_command(catalog_, recall));
    finish_jobs();
    EXPECT_EQ(*catalog_.held_tables, std::vector<std::string>{"t"});
    EXPECT_EQ(ask(DefineTable{"t", table().schema}), "");
    EXPECT_TRUE(catalog_.held_tables->empty());
  }
}

TEST_F(Staging, ANewSchemaThatWasBegunBeforeTheFinishIsNotSwappedInOverDeletedVersions) {
  Schema schema = schema_of();
  schema.columns.push_back({.id = ColumnId(3), .name = "v", .nullable = true});
  schema.version_by = ColumnId(3);
  ASSERT_EQ(ask(DefineTable{"t", schema}), "");
  finish_jobs();
  schema.columns[0].type = ColumnType::string;
  const auto begin_and_swap_at_level_4 = [&] {
    BeginStage begun = beginning();
    begun.schema.set(catalog_.level, schema);
    EXPECT_EQ(ask(begun), "");
    finish_jobs();
    catalog_.level = kPinningLevel;
    return ask(SwapStage{"t", catalog_.stage_of("t")->table.id, readers_mark(catalog_, "t")});
  };
  EXPECT_EQ(begin_and_swap_at_level_4(), "begun_before_upgrade");
  ASSERT_EQ(table().id, first_);
  EXPECT_EQ(begin_and_swap_at_level_4(), "");
}

TEST_F(Staging, APurgeDisownsOnlyWhatIsNotListed) {
  const TableId stage = begin();
  const TableId forgotten(7);
  ask(DefineTable{"u", schema_of()});
  EXPECT_EQ(ask(DisownForgotten{{first_, stage, catalog_.table_jobs.at("u").table.id, forgotten}}), "");
  EXPECT_EQ(catalog_.table_jobs.size(), 2);
  EXPECT_TRUE(catalog_.table_jobs.at(job_of(forgotten)).drop);
}

TEST_F(Staging, NoGenerationOfAForgottenTableIsDroppedWhileItMayBeTheNewest) {
  catalog_.level = kPinningLevel;
  catalog_.disowns_forgotten_tables = true;
  const TableId old(first_.value ^ 1U);
  const FoundTable newer{TableId(0x8000'0001), old, 1, schema_of()};
  DisownForgotten disown{{old, newer.id}};
  disown.found.set(kPinningLevel, {{old, old, 1, schema_of()}, newer});
  RepeatDrop repeat{newer.id};
  repeat.found.set(kPinningLevel, newer);
  const auto drops_newer = [&] {
    EXPECT_TRUE(apply_command(catalog_, repeat));
    return catalog_.table_jobs.contains(job_of(newer.id));
  };
  EXPECT_EQ(ask(disown), "");
  EXPECT_FALSE(drops_newer());
  finish_jobs();
  EXPECT_FALSE(drops_newer());
  EXPECT_TRUE(apply_command(catalog_, RecallSwap{old, {newer.id, 1, schema_of()}}));
  EXPECT_EQ(catalog_.tables.at(fmt::format("recovered_{}", old.value)).id, newer.id);
}

TEST_F(Staging, ARescueSalvagesTheOldRowsOfASwapUnderWay) {
  catalog_.level = kPinningLevel;
  EXPECT_EQ(ask(SwapStage{"t", begin()}), "");
  lose(2, 3);
  EXPECT_TRUE(is_being_salvaged(catalog_, first_));
  EXPECT_FALSE(catalog_.table_jobs.contains(job_of(first_)));
  finish_jobs();
  EXPECT_TRUE(catalog_.tables.begin()->first.starts_with("recovered_"));
  EXPECT_EQ(catalog_.tables.begin()->second.schema, schema_of());
}

TEST_F(Staging, AStaleReportOfAnOldGenerationLeavesNoTable) {
  catalog_.level = kPinningLevel;
  replace();
  RepeatDrop repeat{first_};
  repeat.found.set(kPinningLevel, {first_, first_, 1, schema_of()});
  EXPECT_TRUE(apply_command(catalog_, repeat) && apply_command(catalog_, repeat));
  ASSERT_EQ(catalog_.table_jobs.size(), 1);
  FinishTableJob finish{catalog_.table_jobs.begin()->first, catalog_.table_jobs.begin()->second};
  EXPECT_EQ(*finish.job.salvages, first_);
  finish.job.drop = true;
  EXPECT_TRUE(apply_command(catalog_, finish) && apply_command(catalog_, repeat));
  EXPECT_FALSE(is_being_salvaged(catalog_, first_));
  finish_jobs();
  EXPECT_EQ(catalog_.tables.size(), 1);
  EXPECT_TRUE(catalog_.has_dropped(finish.job.table.id));
}

TEST_F(Staging, YearsOfReplacementsDoNotGrowTheCatalog) {
  ask(DefineTable{"u", schema_of()});
  finish_jobs();
  ask(BeginStage{"u", catalog_.tables.at("u").id, 1});
  finish_jobs();
  const TableId oldest = catalog_.stage_of("u")->table.id;
  ask(SwapStage{"u", oldest});
  for (int night = 0; night < 1500; ++night) replace();
  const std::size_t drawn = catalog_.drawn_tables.size();
  for (int night = 0; night < 100; ++night) replace();
  EXPECT_EQ(catalog_.drawn_tables.size(), drawn);
  EXPECT_TRUE(contains(catalog_.drawn_tables, oldest) && catalog_.has_dropped(first_));
}

}  // namespace
}  // namespace th
