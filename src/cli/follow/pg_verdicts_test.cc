#include "cli/follow/pg_verdicts.h"

#include <gtest/gtest.h>

#include <functional>
#include <random>

namespace th::follow {
namespace {

constexpr std::uint32_t kTable = 100;
constexpr const char* kGoOn = "go on";

std::string verdict_of(const Result<>& judged) { return judged ? kGoOn : judged.error().reason; }

Schema table_here() {
  Schema schema;
  for (std::uint32_t id = 0; const char* const name : {"id", "note", "later"})
    schema.columns.push_back({.id = ColumnId{++id}, .name = name});
  schema.primary_key = {ColumnId{1}};
  return schema;
}

PgLook::Part partition(std::uint32_t id, std::uint32_t link) {
  return {.id = id, .name = "p", .link = link, .file = id};
}

PgLook::Part attached(std::uint32_t id, std::uint32_t link) {
  return {.id = id, .name = "p", .link = link, .file = id, .was_attached = true};
}

PgLook first_look() {
  return {.snapshot = {.end = 1000},
          .table = kTable,
          .name = "t",
          .is_partitioned = true,
          .publication = "7 500",
          .columns = {{.name = "id", .number = 1, .versions = "500"},
                      {.name = "note", .number = 2, .versions = "500"},
                      {.name = "other", .number = 3, .versions = "500"}},
          .parts = {{.id = kTable, .name = "t"}, partition(110, 510), partition(120, 520)},
          .keys = {{.id = 105, .columns = {1}}}};
}

std::string judged(const PgLook& before, const PgLook& now) {
  const Schema schema = table_here();
  const auto hash = PgCatalogHash::of(before, schema, PgColumns::match(schema, before, {}));
  std::string verdict = verdict_of(judge_look(hash, now, schema));
  if (verdict != kNeedsCopy || !has_lost_partition(hash, now)) return verdict;
  // Only a copy with the very same keys passes.
  EXPECT_TRUE(may_be_pruned(hash, now) && judge_rows(hash, now, {{5, 1}, {5, 1}}));
  EXPECT_FALSE(judge_rows(hash, now, {{5, 1}, {9, 2}}));
  return verdict_of(judge_rows(hash, now, {{5, 1}, {5, 2}}));
}

TEST(PgVerdicts, OfALook) {
  struct Case {
    const char* change;
    std::function<void(PgLook&)> make;
    const char* verdict;
  };
  const auto rename = [](PgLook::Column& column, const char* name) {
    column.name = name;
    column.versions = "900";
  };
  const std::vector<Case> cases{
      {"none", [](PgLook&) {}, kGoOn},
      {"renamed table", [](PgLook& now) { now.name = "u"; }, kGoOn},
      {"full identity", [](PgLook& now) { now.parts[1].has_full_identity = true; }, kGoOn},
      {"other column altered", [](PgLook& now) { now.columns[2].versions = "900"; }, kGoOn},
      {"other column dropped", [](PgLook& now) { now.columns.pop_back(); }, kGoOn},
      {"other column added", [](PgLook& now) { now.columns.push_back({.name = "x", .number = 4}); }, kGoOn},
      {"newer unique index", [](PgLook& now) { now.keys.push_back({200, {1}}); }, kGoOn},
      {"new partition", [](PgLook& now) { now.parts.push_back(partition(130, 900)); }, kGoOn},
      {"new partition after ids wrapped", [](PgLook& now) { now.parts.push_back(partition(50, 900)); }, kGoOn},
      {"new partitioned partition", [](PgLook& now) { now.parts.push_back({.id = 130, .link = 900}); }, kGoOn},

      {"followed column altered", [](PgLook& now) { now.columns[1].versions = "900"; }, kNeedsCopy},
      {"followed column renamed", [&](PgLook& now) { rename(now.columns[1], "x"); }, kNeedsCopy},
      {"other column takes a name here", [&](PgLook& now) { rename(now.columns[2], "later"); }, kNeedsCopy},
      {"names swapped",
       [&](PgLook& now) {
         rename(now.columns[1], "other");
         rename(now.columns[2], "note");
       },
       kNeedsCopy},
      {"unique index made again", [](PgLook& now) { now.keys = {{200, {1}}}; }, kNeedsCopy},
      {"unique index dropped", [](PgLook& now) { now.keys = {{200, {1, 3}}}; }, kNeedsCopy},
      {"publication altered", [](PgLook& now) { now.publication = "7 900"; }, kNeedsCopy},
      {"publication dropped", [](PgLook& now) { now.publication = ""; }, kNeedsCopy},
      {"new file", [](PgLook& now) { now.parts[1].file = 200; }, kNeedsCopy},
      {"detached and attached again", [](PgLook& now) { now.parts[1] = attached(110, 900); }, kNeedsCopy},
      {"new table attached", [](PgLook& now) { now.parts.push_back(attached(130, 900)); }, kNeedsCopy},
      {"older table attached", [](PgLook& now) { now.parts.push_back(attached(50, 900)); }, kNeedsCopy},
      {"new partition with a new file", [](PgLook& now) { now.parts.push_back({130, "p", 900, 140}); }, kNeedsCopy},
      {"heir", [](PgLook& now) { now.parts.push_back({130, "p", 900, 130, false, "inherits"}); }, kNeedsCopy},

      {"table dropped", [](PgLook& now) { now = {}; }, kSourceGap},
      {"table made again", [](PgLook& now) { now.table = now.parts[0].id = 200; }, kSourceGap},
      {"followed column dropped", [](PgLook& now) { now.columns.erase(now.columns.begin() + 1); }, kSourceGap},
      {"followed column made again", [](PgLook& now) { now.columns[1].number = 4; }, kSourceGap},
      {"partition dropped", [](PgLook& now) { now.parts.pop_back(); }, kSourceGap},
      {"partition made again", [](PgLook& now) { now.parts[2] = partition(130, 900); }, kSourceGap},
      {"partition swapped for an older table", [](PgLook& now) { now.parts[2] = attached(50, 900); }, kSourceGap},
  };
  for (const Case& one : cases) {
    PgLook now = first_look();
    one.make(now);
    EXPECT_EQ(judged(first_look(), now), one.verdict) << one.change;
    if (now.table == 0) continue;
    now.columns.front().versions = "950";  // A cause for a copy hides no loss.
    EXPECT_EQ(judged(first_look(), now), std::string_view(one.verdict) == kSourceGap ? kSourceGap : kNeedsCopy)
        << one.change;
  }
}

TEST(PgVerdicts, ALookStopsJustIfAPartitionHasGone) {
  std::mt19937 draw(1);
  for (int round = 0; round < 2000; ++round) {
    PgLook before = first_look();
    const std::uint32_t then = before.snapshot.end = UINT32_MAX - draw() % 100;  // Ids wrap around meanwhile.
    std::vector<std::uint32_t> ids(20);
    std::ranges::generate(ids, [id = kTable]() mutable { return ++id; });
    std::ranges::shuffle(ids, draw);
    before.parts.resize(1);
    for (const std::uint32_t id : std::span(ids).first(10))
      before.parts.push_back(partition(id, then - 1 - draw() % 4'000'000'000));
    PgLook now = before;
    now.snapshot.end = then + 200;
    const bool loses = draw() % 2 == 0;
    if (loses) now.parts.erase(now.parts.begin() + 1 + static_cast<int>(draw() % 10));
    for (const std::uint32_t id : std::span(ids).last(draw() % 10))
      now.parts.push_back(partition(id, then + draw() % 200));
    std::ranges::shuffle(now.parts, draw);
    ASSERT_EQ(judged(before, now), loses ? kSourceGap : kGoOn) << round;
  }
}

TEST(PgVerdicts, OfTheRowsOfACopy) {
  struct Case {
    std::uint32_t link;  // Of a known partition, which was 510,
    std::uint32_t file;  // and 110.
    PgRowSums sums;
    const char* verdict;
  };
  const std::vector<Case> cases{
      {510, 200, {{5, 1}, {5, 1}}, kGoOn},      {510, 200, {{5, 1}, {5, 2}}, kGoOn},  // A key has another type.
      {510, 200, {{5, 1}, {4, 2}}, kSourceGap}, {510, 200, {{5, 1}, {6, 2}, 1}, kSourceGap},
      {900, 110, {{5, 1}, {9, 2}}, kGoOn},      {900, 110, {{5, 1}, {4, 2}}, kSourceGap},
      {900, 200, {{5, 1}, {5, 1}}, kGoOn},      {900, 200, {{5, 1}, {5, 2}}, kSourceGap},
      {900, 200, {{5, 1}, {9, 2}}, kSourceGap}};
  const Schema schema = table_here();
  const auto before = PgCatalogHash::of(first_look(), schema, PgColumns::match(schema, first_look(), {}));
  for (const Case& one : cases) {
    PgLook now = first_look();
    now.parts[1] = {.id = 110, .link = one.link, .file = one.file};
    EXPECT_EQ(verdict_of(judge_rows(before, now, one.sums)), one.verdict) << &one - cases.data();
  }
}

TEST(PgVerdicts, ARenamedColumnStaysFollowed) {
  const Schema schema = table_here();
  PgLook look = first_look();
  const PgNumbers numbers = PgColumns::match(schema, look, {}).numbers(schema);
  look.columns[1].name = "x";
  EXPECT_EQ(PgColumns::match(schema, look, numbers).numbers(schema), numbers);
  EXPECT_FALSE(PgColumns::match(schema, look, {}).follows(2));
  look.columns[2].name = "note";
  EXPECT_EQ(PgColumns::match(schema, look, numbers).numbers(schema), numbers);
}

TEST(PgVerdicts, OfAPartitionInTheLog) {
  const PgLook now = first_look();
  EXPECT_EQ(verdict_of(judge_partition(now, 120, 521)), kGoOn);
  EXPECT_EQ(verdict_of(judge_partition(now, 120, 520)), kNeedsCopy);
  EXPECT_EQ(verdict_of(judge_partition(now, 120, 519)), kNeedsCopy);
  EXPECT_EQ(verdict_of(judge_partition(now, 130, 521)), kSourceGap);
}

TEST(PgVerdicts, OfAChangeThatLacksAValue) {
  PgLook now = first_look();
  now.parts[0].has_full_identity = now.parts[1].has_full_identity = true;
  const Result<> stop = judge_lack(now, "note");
  ASSERT_EQ(verdict_of(stop), kSourceGap);
  EXPECT_TRUE(stop.error().detail.ends_with("run: ALTER TABLE p REPLICA IDENTITY FULL;"));
  now.parts[2].has_full_identity = true;
  EXPECT_EQ(verdict_of(judge_lack(now, "note")), kNeedsCopy);
}

TEST(PgVerdicts, OfTheLog) {
  // The table stands at 50, and has seen the log up to 60.
  const std::vector<std::pair<PgLogRange, const char*>> cases{
      {{50, 60, false}, kGoOn},      {{10, 90, true}, kGoOn},
      {{51, 90, false}, kNeedsCopy}, {{std::nullopt, 90, false}, kNeedsCopy},
      {{51, 90, true}, kSourceGap},  {{std::nullopt, 90, true}, kSourceGap},
      {{10, 59, true}, kSourceGap},  {{std::nullopt, 59, false}, kSourceGap}};
  for (int number = 0; const auto& [log, verdict] : cases)
    EXPECT_EQ(verdict_of(judge_log(log, 50, 60)), verdict) << number++;
}

TEST(PgVerdicts, CopiesKeepADistanceBeyondABurst) {
  PgCopyBudget budget;
  std::int64_t now_us = 1'800'000'000'000'000;
  for (int copy = 0; copy < PgCopyBudget::kBurst; ++copy) EXPECT_EQ(budget.take(now_us), 0s);
  for (int copy = 0; copy < 3; ++copy, now_us += PgCopyBudget::kDistance / 1us)
    EXPECT_EQ(budget.take(now_us), PgCopyBudget::kDistance);
  EXPECT_EQ(budget.take(now_us + PgCopyBudget::kDistance / 1us), 0s);
  EXPECT_EQ(budget.take(now_us / 2), PgCopyBudget::kDistance);  // By a clock that is far behind.
}

}  // namespace
}  // namespace th::follow
