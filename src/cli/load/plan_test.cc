#include "cli/load/plan.h"

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include <functional>

namespace th::load {
namespace {

// The file has 10 rows without a key, and no record, unless the words of a case say otherwise.
struct Case {
  TableStanding table{.name = "t"};
  Choices choices;
  Sighting file{.path = "a.csv", .name = "/a.csv", .rows = 10, .numbered = true};

  SourceRecord& record() { return file.record.value(); }
  SourceRecord source(std::string name) const {
    SourceRecord record{.name = std::move(name), .ticket = {file.numbered ? 7U : 0U, 1}, .rows = 6, .position = 6};
    record.origin.set(2, {.modified_ns = 1});
    return record;
  }
};

Case case_of(std::string_view words) {
  using enum Match::Kind;
  using enum TableStanding::Closure;
  Case one;
  Match& match = one.file.match;
  const std::map<std::string, std::function<void()>> steps{
      {"keyed", [&] { one.file.numbered = false; }},
      {"pipe", [&] { one.file.is_pipe = true; }},
      {"empty", [&] { one.file.rows = 0; }},
      {"unchanged", [&] { one.file.rows = 6; }},
      {"alike", [&] { one.file.alike = one.source("/b.csv"); }},
      {"alike-correcting",
       [&] { one.file.alike = {.name = "/b.csv"}, one.file.alike->facts.set(2, {.replaced = {{}}}); }},
      // Its record, which lists 6 rows.
      {"known", [&] { one.file.record = one.source("/a.csv"); }},
      {"cut", [&] { one.record().position = 2; }},
      {"level-1", [&] { one.record().origin = {}; }},
      {"adopted", [&] { one.record().adopted_rows = 4; }},
      {"vouched", [&] { one.record().losses.set(3, 99); }},
      {"deleting", [&] { one.record().deleting = true; }},
      {"skipped", [&] { one.record().facts.set(2, {.skipped = true}); }},
      {"correcting", [&] { one.record().position = 0, one.record().facts.set(2, {.replaced = {{}}}); }},
      {"half-line", [&] { one.record().bytes.ends_in_a_row = true; }},
      {"feed", [&] { one.record().feed.emplace(); }},
      {"copy", [&] { one.record().copy_of = "/b.csv", one.file.original = one.source("/b.csv"); }},
      {"orphan", [&] { one.file.original.reset(); }},
      {"original-cut", [&] { one.file.original.value().position = 2; }},
      // How it compares with that.
      {"begins", [&] { match = {begins, 6, true}; }},
      {"other-values", [&] { match = {begins, 0, false}; }},
      {"last-value-grown", [&] { match = {begins, 5, true}; }},
      {"reads-otherwise", [&] { match = {begins, 6, false}; }},
      {"other-options", [&] { match = {other_options}; }},
      {"same-bytes", [&] { match = {same_bytes}; }},
      // The table and the command.
      {"old-table", [&] { one.table.closure = from_old_release; }},
      {"rescued", [&] { one.table.closure = after_rescue, one.table.losses = 99; }},
      {"opened", [&] { one.table.closure = open; }},
      {"--other", [&] { one.choices.alike_is_other = true; }},
      {"--resend", [&] { one.choices.resend = true; }},
      {"--skip", [&] { one.choices.on_conflict = "skip"; }},
      {"--replace", [&] { one.choices.on_conflict = "replace"; }},
      {"--fill", [&] { one.choices.on_conflict = "fill"; }},
      {"follow", [&] { one.choices.on_conflict = "replace", one.choices.follows = true; }},
  };
  for (const std::string& word : std::vector<std::string>(absl::StrSplit(std::string(words), ' ', absl::SkipEmpty())))
    steps.at(word)();
  return one;
}

// A refusal is written as "! " and some words of its way on.
void expect(std::initializer_list<std::pair<std::string_view, std::string_view>> table) {
  constexpr std::array kActions{"skip", "unrecorded", "new", "rest", "again"};
  for (const auto& [words, wanted] : table) {
    SCOPED_TRACE(words);
    const Case one = case_of(words);
    const Result<Plan> plan = plan_file(one.table, one.choices, one.file);
    if (plan) {
      EXPECT_EQ(fmt::format("{} {}", kActions.at(std::to_underlying(plan->action)), plan->passed_rows), wanted);
      continue;
    }
    EXPECT_TRUE(wanted.starts_with("! ")) << plan.error().detail;
    EXPECT_THAT(plan.error().detail, testing::HasSubstr(wanted.substr(2)));
  }
}

TEST(PlanFile, RowsWithoutAKey) {
  expect({
      {"", "new 0"},
      {"pipe", "new 0"},
      {"empty", "skip 0"},
      {"alike", "! tallyhost source rename t /b.csv /a.csv"},
      {"pipe alike", "! `--source=/b.csv`"},
      {"alike --resend", "! --if-alike=other"},
      {"alike --other", "new 0"},
      {"known begins", "rest 6"},
      {"known begins --replace", "rest 6"},
      {"known cut begins", "rest 2"},
      {"known begins --resend", "again 0"},
      {"known adopted begins --resend", "again 4"},
      {"known", "! tallyhost table delete t --source=/a.csv"},
      {"known --other", "! --replace"},
      {"known --resend --replace", "! does not begin with the 6 rows"},
      {"known follow", "! does not begin with the 6 rows"},
      {"known empty", "! does not begin with the 6 rows"},
      {"known empty follow", "skip 0"},
      {"known other-options", "! other options (no options)"},
      {"known same-bytes", "! takes rows that were rejected"},
      {"known half-line same-bytes", "! before its writer had finished"},
      {"known deleting begins --resend", "! tallyhost table delete t --source=/a.csv"},
      {"known feed", "! is followed"},
      {"known keyed", "unrecorded 0"},
  });
}

TEST(PlanFile, RowsWithAKey) {
  expect({
      {"keyed", "new 0"},
      {"keyed pipe", "unrecorded 0"},
      {"keyed alike", "! give its options"},
      {"keyed known begins", "rest 6"},
      {"keyed known begins --skip", "rest 6"},
      {"keyed known cut begins", "rest 2"},
      {"keyed known begins --replace", "again 0"},
      {"keyed known begins --fill", "again 0"},
      {"keyed known begins --resend", "again 0"},
      {"keyed known", "again 0"},
      {"keyed known empty", "skip 0"},
      {"keyed known other-values", "again 0"},
      {"keyed known last-value-grown", "again 0"},
      {"keyed known reads-otherwise", "again 0"},
      {"keyed known same-bytes", "again 0"},
      {"keyed known half-line same-bytes", "! half of its key"},
      {"keyed known other-options --replace", "! other keys"},
      {"keyed known skipped begins", "! --resend"},
      {"keyed known skipped begins --skip", "rest 6"},
      {"keyed known deleting begins --replace", "! tallyhost table delete t --rows"},
      {"keyed known begins follow", "rest 6"},
      {"keyed known reads-otherwise follow", "rest 6"},
      {"keyed known last-value-grown follow", "again 5"},
      {"keyed known cut last-value-grown follow", "again 2"},
      {"keyed known other-values follow", "again 0"},
  });
}

TEST(PlanFile, ClosedTables) {
  expect({
      {"rescued", "! tallyhost source open t"},
      {"rescued --resend --other", "! tallyhost source adopt t"},
      {"rescued empty", "skip 0"},
      {"rescued known begins", "! tallyhost load --resend`"},
      {"rescued known begins --resend", "again 0"},
      {"rescued known --resend", "! does not begin with"},
      {"rescued known vouched begins", "rest 6"},
      {"rescued opened known begins", "rest 6"},
      {"rescued opened", "new 0"},
      {"rescued keyed", "! or load it with --resend"},
      {"rescued keyed --resend", "new 0"},
      {"rescued keyed pipe --resend", "! tallyhost source open t"},
      {"rescued keyed known --replace", "! --resend --on-conflict=replace"},
      {"rescued keyed known begins follow", "! tallyhost source adopt t"},
      {"old-table", "! tallyhost source adopt t FILE"},
      {"old-table keyed --resend", "! tallyhost source open t"},
      {"old-table known adopted begins", "rest 6"},
  });
}

TEST(PlanFile, RecordsOfEarlierReleases) {
  expect({
      {"known copy unchanged begins", "skip 6"},
      {"known copy begins", "! tallyhost source rename t /b.csv /a.csv"},
      {"known copy unchanged", "! tallyhost source forget t /a.csv"},
      {"known copy original-cut unchanged begins", "! is not known to be stored"},
      {"rescued known copy unchanged begins", "! tallyhost source open t"},
      {"known copy orphan unchanged begins", "! tallyhost source forget t /a.csv"},
      {"known correcting begins", "! load it with --resend"},
      {"known correcting begins --resend", "again 0"},
      {"alike-correcting", "! First load that with --resend"},
      {"keyed known level-1 begins", "rest 6"},
      {"keyed known level-1 cut begins", "! left its load unfinished"},
      {"keyed known level-1 cut begins --resend", "again 0"},
      {"known level-1 cut begins", "rest 2"},
  });
}

}  // namespace
}  // namespace th::load
