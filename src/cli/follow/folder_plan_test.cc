#include "cli/follow/folder_plan.h"

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include <deque>

namespace th::follow {
namespace {

// A word such as "a+!" is a file of the name a. It is due (+), new (!), being written (~) or in doubt (?).
FolderFile file_of(const std::string& word) {
  const Rest rest = word.contains('~') ? Rest::being_written : word.contains('?') ? Rest::in_doubt : Rest::nothing;
  return {word, word.substr(0, 1), {}, word.contains('+'), word.contains('!'), rest};
}

std::string batch_of(const std::string& oldest_first, bool is_ordered) {
  std::deque<FolderFile> files;
  std::vector<const FolderFile*> pointers;
  for (const auto word : absl::StrSplit(oldest_first, ' '))
    pointers.push_back(&files.emplace_back(file_of(std::string(word))));
  const auto batch = next_batch(pointers, is_ordered);
  if (!batch) return "stop";
  std::string names;
  for (const std::size_t at : *batch) names += files[at].name;
  return names;
}

TEST(FolderPlan, LoadsTheOldestFirst) {
  // The files, the batch if their order counts, and the batch if not.
  const std::vector<std::array<std::string, 3>> cases{
      {"a b", "", ""},         {"a+ b c+", "ac", "ac"}, {"a+ b+! c+", "a", "a"}, {"a+ a+ b+", "a", "a"},
      {"a a+ b+", "ab", "ab"}, {"a~ b+", "", "b"},      {"a+ b~ c+", "a", "ac"}, {"a+~ b+", "ab", "ab"},
      {"a? b", "", ""},        {"a? b+", "stop", "b"},  {"a+ b? c+", "a", "ac"}, {"a~ b? c+", "", "c"},
      {"a+? b+", "ab", "ab"},
  };
  for (const auto& [files, ordered, unordered] : cases) {
    EXPECT_EQ(batch_of(files, true), ordered) << files;
    EXPECT_EQ(batch_of(files, false), unordered) << files;
  }
}

TEST(FolderPlan, ReadsAllButAGrownFileFromItsStart) {
  const Stamp before{20, 7, 100};
  using enum FileChange;
  const std::vector<std::pair<Stamp, FileChange>> cases{
      {before, none},         {{21, 7, 101}, grown},  {{20, 7, 101}, grown},
      {{21, 7, 100}, edited}, {{21, 7, 99}, another}, {{20, 8, 101}, another},
  };
  for (std::size_t at = 0; at < cases.size(); ++at)
    EXPECT_EQ(change_between(before, cases[at].first), cases[at].second) << at;
}

TEST(FolderPlan, ComparesLateRowsWithThoseThatWereWrittenAfterThem) {
  // The older file has 9 rows, and was changed at the time 100.
  struct Case {
    Applied late, newer, newer_before;
    std::vector<RowClash> clashes;
  };
  const std::vector<Case> cases{
      {{}, {}, {}, {}},
      {{}, {5, 5, 101}, {}, {{{0, 9}, {0, 5}}}},
      {{}, {5, 5, 0}, {}, {{{0, 9}, {0, 5}}}},
      {{}, {5, 5, 100}, {}, {}},
      {{9, 9}, {5, 5, 101}, {}, {}},
      {{4, 4}, {5, 5, 101}, {3, 3, 99}, {{{4, 9}, {3, 5}}}},
      {{4, 4}, {5, 5, 102}, {3, 3, 101}, {{{4, 9}, {0, 5}}}},
      {{}, {0, 5, 101}, {}, {{{0, 9}, {0, 5}}}},  // The newer file's load was cut short.
      {{2, 9}, {0, 5, 101}, {}, {}},              // So was that of both.
      {{2, 4}, {1, 5, 101}, {}, {{{2, 4}, {0, 1}}, {{4, 9}, {0, 5}}}},
  };
  for (std::size_t at = 0; at < cases.size(); ++at)
    EXPECT_EQ(find_clashes(cases[at].late, 9, 100, cases[at].newer, cases[at].newer_before), cases[at].clashes) << at;
}

TEST(FolderPlan, WatchesAnUnlinkedLogUntilItIsLoadedAndQuiet) {
  const std::vector<std::tuple<std::string, int, bool>> cases{
      {"a", 599, true}, {"a", 600, false}, {"a+", 9999, true}, {"a~", 9999, true}, {"a?", 9999, true}};
  for (const auto& [word, quiet_s, expected] : cases)
    EXPECT_EQ(outlasts_its_link(file_of(word), quiet_s * std::nano::den), expected) << word << quiet_s;
}

TEST(FolderPlan, ALateFileIsRefusedIfItMayUndoRowsThatAreGone) {
  constexpr std::uint64_t kSame = 7;
  constexpr std::uint64_t kOther = 8;
  const LateFile late{.modified_ns = 100, .rows = 5, .opens_with = [](std::uint64_t row) { return row == kSame; }};
  struct Case {
    const char* newer_file;
    Applied newer;
    bool precedes;
    bool loses_tie;
    bool loses_tie_in_a_batch;
    bool may_be_copy;
  };
  const std::vector<Case> cases{
      {"has never been loaded", {}, false, false, false, false},
      {"has all its rows", {9, 9, 200, 0, kOther}, false, false, false, false},
      {"has them, and begins alike", {9, 9, 200, 0, kSame}, false, false, false, true},
      {"has no more than the late one", {5, 5, 200, 0, kSame}, false, false, false, false},
      {"has lost later rows", {0, 0, 200, 1, kOther}, true, false, false, false},
      {"has lost earlier rows", {0, 0, 50, 9, kOther}, false, false, false, false},
      {"was renamed to it within one tick", {0, 0, 100, 5, kSame}, false, false, true, false},
      {"grew within the tick of its copy", {0, 0, 100, 6, kSame}, true, true, true, false},
      {"grew while it was copied", {0, 0, 50, 6, kSame}, true, true, true, false},
  };
  for (const Case& one : cases) {
    SCOPED_TRACE(one.newer_file);
    EXPECT_EQ(precedes_gone_rows(late, one.newer), one.precedes);
    EXPECT_EQ(loses_tie(late, {}, one.newer, /*is_other_queued=*/false), one.loses_tie);
    EXPECT_EQ(loses_tie(late, {}, one.newer, /*is_other_queued=*/true), one.loses_tie_in_a_batch);
    EXPECT_FALSE(loses_tie(late, {.gone = 5, .first_row = kSame}, one.newer, /*is_other_queued=*/true));
    EXPECT_EQ(may_be_copy(late, one.newer), one.may_be_copy);
  }
}

}  // namespace
}  // namespace th::follow
