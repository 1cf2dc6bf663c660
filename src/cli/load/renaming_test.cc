#include "cli/load/renaming.h"

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <set>

namespace th::load {
namespace {

// Such as "+/new -/old": the records that are written and forgotten, in their order.
std::string changes_of(const SourceRecords& records, const std::string& from, const std::string& to,
                       const std::set<std::string>& files = {}) {
  const Result<Renaming> renaming =
      plan_renaming(records, from, to, [&](const std::string& name) { return files.contains(name); });
  if (!renaming) return "refused";
  std::vector<std::string> words;
  for (const SourceChange& change : renaming->changes) {
    const SourceRecord& record = change.wanted ? *change.wanted : change.expected.value();
    words.push_back((change.wanted ? "+" : "-") + record.name +
                    (change.wanted && record.copy_of ? ">" + *record.copy_of : ""));
  }
  return fmt::to_string(fmt::join(words, " "));
}

SourceRecord source(std::string name, std::uint64_t id) { return {std::move(name), {id, 1}}; }
SourceRecord copy(std::string name, std::uint64_t id, std::string of) {
  return {.name = std::move(name), .ticket = {id}, .copy_of = std::move(of)};
}

TEST(PlanRenaming, TakesOneNameOrAllBelowAFolder) {
  const SourceRecords records{source("/in/a", 1), source("/in/ab", 3), source("/in/done/c", 5), source("/inn/d", 7)};
  EXPECT_EQ(changes_of(records, "/in/a", "/x"), "+/x -/in/a");
  EXPECT_EQ(changes_of(records, "/in/a", "/in/a"), "");
  EXPECT_EQ(changes_of(records, "/in/", "/in/done/"), "+/in/done/a +/in/done/ab -/in/a -/in/ab");
  EXPECT_EQ(changes_of(records, "/in/done/", "/in/"), "+/in/c -/in/done/c");
}

TEST(PlanRenaming, LeavesTheFilesOfAFolderThatHaveNotMoved) {
  const SourceRecords records{source("/in/a", 1), source("/in/b", 3)};
  EXPECT_EQ(changes_of(records, "/in/", "/out/", {"/in/a", "/in/b", "/out/b"}), "+/out/b -/in/b");
}

TEST(PlanRenaming, TakesNoOtherSourcesName) {
  EXPECT_EQ(changes_of({source("/a", 1), source("/b", 3)}, "/a", "/b"), "refused");
  EXPECT_EQ(changes_of({source("/a", 1), source("/b.gz", 3)}, "/a", "/b"), "refused");
  EXPECT_EQ(changes_of({source("/a", 1), copy("/b", 3, "/c")}, "/a", "/b"), "refused");
}

TEST(PlanRenaming, FinishesOneThatWasCutShort) {
  EXPECT_EQ(changes_of({source("/a", 1), source("/b", 1)}, "/a", "/b"), "+/b -/a");
}

TEST(PlanRenaming, MakesAPackedCopyItsSource) {
  EXPECT_EQ(changes_of({source("/a", 1), copy("/a.gz", 1, "/a")}, "/a", "/a"), "-/a.gz");
  EXPECT_EQ(changes_of({source("/a@1", 1), copy("/a", 1, "/a"), copy("/a.gz", 1, "/a")}, "/a@1", "/a"),
            "+/a -/a.gz -/a@1");
}

TEST(PlanRenaming, TellsTheCopiesOfASource) {
  const SourceRecords records{source("/a@1", 1), copy("/a", 1, "/a"), copy("/b", 1, "/a")};
  EXPECT_EQ(changes_of(records, "/a@1", "/b"), "+/b +/a>/b -/a@1");
}

}  // namespace
}  // namespace th::load
