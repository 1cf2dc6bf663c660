#include "cli/load/delta_plan.h"

#include <gmock/gmock.h>

#include <functional>

#include "cli/load/delta_log.h"

namespace th::load {
namespace {

using enum DeltaStep;

// A whole mirror of version 5, whose source has since deleted some of the loaded rows.
DeltaFacts after_a_deletion() {
  return {.held = DeltaPosition{.table_id = "a", .version = 5, .commit_hash = 55, .base = 5},
          .has_rows = true,
          .table_id = "a",
          .version = 7,
          .held_commit_hash = 55};
}

// Each word changes one of those facts.
DeltaFacts with(std::initializer_list<std::string> words) {
  const std::map<std::string, std::function<void(DeltaFacts&)>> changes{
      {"first", [](DeltaFacts& facts) { facts.held.reset(); }},
      {"empty", [](DeltaFacts& facts) { facts.has_rows = false; }},
      {"--copy-again", [](DeltaFacts& facts) { facts.copy_again = true; }},
      {"rescued", [](DeltaFacts& facts) { facts.is_closed = true; }},
      {"other options", [](DeltaFacts& facts) { facts.reads_alike = false; }},
      {"remade", [](DeltaFacts& facts) { facts.table_id = "b"; }},
      {"older", [](DeltaFacts& facts) { facts.version = 4; }},
      {"same version", [](DeltaFacts& facts) { facts.version = 5; }},
      {"forked", [](DeltaFacts& facts) { facts.held_commit_hash = 56; }},
      {"cleaned", [](DeltaFacts& facts) { facts.held_commit_hash = 0; }},
      {"appended", [](DeltaFacts& facts) { facts.only_appended = true; }},
      {"live", [](DeltaFacts& facts) { facts.loaded_are_live = true; }},
      {"restored", [](DeltaFacts& facts) { facts.was_restored = true; }},
      {"cut in load_appended", [](DeltaFacts& facts) { facts.held->base = 3; }},
      {"cut in load_live", [](DeltaFacts& facts) { facts.held->base.reset(); }},
  };
  DeltaFacts facts = after_a_deletion();
  for (const std::string& word : words) changes.at(word)(facts);
  return facts;
}

TEST(DeltaPlan, AppendsOrCopies) {
  const std::vector<std::pair<DeltaFacts, DeltaStep>> cases{
      {with({"first", "empty"}), copy},
      {with({"first", "--copy-again"}), copy},
      {with({}), copy},
      {with({"cleaned"}), copy},
      {with({"appended"}), load_appended},
      {with({"appended", "live"}), load_appended},
      {with({"live"}), load_live},
      {with({"live", "cleaned"}), load_live},
      {with({"live", "restored"}), load_live},
      {with({"appended", "live", "other options"}), copy},
      {with({"appended", "--copy-again"}), copy},
      {with({"remade", "older", "rescued", "restored", "--copy-again"}), copy},
      {with({"cut in load_appended", "appended"}), load_appended},
      {with({"cut in load_appended", "live"}), copy},
      {with({"cut in load_appended", "live", "same version"}), copy},
      {with({"cut in load_live", "live", "same version"}), load_live},
      {with({"cut in load_live", "live", "appended"}), copy},
  };
  for (std::size_t at = 0; at < cases.size(); ++at) EXPECT_EQ(plan_delta(cases[at].first), cases[at].second) << at;
}

TEST(DeltaPlan, StopsWhereTheMirrorMayBeTheLastCopy) {
  const std::vector<std::pair<DeltaFacts, std::string>> cases{
      {with({"first"}), "has rows"},
      {with({"rescued", "appended"}), "declared lost"},
      {with({"rescued", "first", "empty"}), "declared lost"},
      {with({"remade"}), "another Delta table"},
      {with({"remade", "appended", "live"}), "another Delta table"},
      {with({"older", "live"}), "gone back"},
      {with({"older", "cleaned", "other options"}), "gone back"},
      {with({"forked", "appended"}), "gone back"},
      {with({"restored"}), "restored"},
      {with({"restored", "live", "other options"}), "restored"},
  };
  for (const auto& [facts, cause] : cases) {
    const Result<DeltaStep> step = plan_delta(facts);
    ASSERT_FALSE(step) << cause;
    EXPECT_THAT(step.error().detail, testing::AllOf(testing::HasSubstr(cause), testing::HasSubstr("--copy-again")));
  }
}

TEST(DeltaCommit, OnlyACompactionRemovesFilesWithoutDeleting) {
  const std::string add = R"({"add": {"path": "a%20b", "dataChange": true}})";
  const std::string remove = R"({"remove": {"path": "c"}})";
  const std::string move_in = R"({"add": {"path": "d", "dataChange": false}})";
  const std::string move_out = R"({"remove": {"path": "e", "dataChange": false}})";
  const std::string holed = R"({"add": {"path": "f", "dataChange": false, "deletionVector": {}}})";
  const std::vector<std::tuple<std::vector<std::string>, std::size_t, bool>> cases{
      {{}, 0, false},
      {{add}, 1, false},
      {{move_in}, 0, false},
      {{move_out, move_in}, 0, false},
      {{remove}, 0, true},
      {{add, remove}, 1, true},
      {{move_out}, 0, true},
      {{move_out, add}, 1, true},
      {{move_out, move_in, add}, 1, true},
      {{move_out, holed}, 0, true},
  };
  for (const auto& [lines, appended, deletes] : cases) {
    const std::string text = fmt::to_string(fmt::join(lines, "\n"));
    const DeltaCommit commit = DeltaCommit::parse(text).value();
    EXPECT_EQ(commit.appended.count("a b"), appended) << text;
    EXPECT_EQ(commit.appended.size(), appended) << text;
    EXPECT_EQ(commit.deletes, deletes) << text;
  }
}

}  // namespace
}  // namespace th::load
