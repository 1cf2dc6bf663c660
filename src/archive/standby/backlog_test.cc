#include "archive/standby/backlog.h"

#include <gmock/gmock.h>

#include "catalog/commands.h"
#include "fake/world.h"
#include "partition/commands.h"
#include "results/commands.h"

namespace th::archive {
namespace {

using testing::ElementsAre;

const GroupId kRows = group_of(PartitionId(0));
const GroupId kResults = result_group(0);

// Each entry's epoch is ten times its index.
LogPage page(GroupId group, std::uint64_t after, std::uint64_t through, const Bytes& command) {
  LogPage made{group, LogIndex(after), LogIndex(through)};
  for (std::uint64_t index = after + 1; index <= through; ++index)
    made.commands.push_back({LogIndex(index), Epoch(10 * index), 0, command});
  return made;
}

class StandbyBacklog : public testing::Test {
 protected:
  // Says how far each step takes its group.
  std::vector<std::string> take_cut() {
    const Cut cut = backlog.next_cut(position).value();
    std::vector<std::string> told;
    for (bool has_more = true; has_more;) {
      const Steps steps = backlog.next_steps(position).value();
      has_more = steps.has_more;
      for (const std::vector<GroupStep>& round : steps.rounds) {
        for (const auto& [group, step] : round) {
          EXPECT_EQ(std::exchange(position.counts[group], step.leap->to), step.number);
          told.push_back(
              fmt::format("{} {}", group == kRows ? "rows" : "results", step_count::index_of(step.leap->to)));
        }
      }
    }
    position.primary = cut.primary;
    position.cursor.catalog_index = cut.catalog_index;
    told.push_back(fmt::format("{} jobs{}", cut.primary->table_jobs.size(), cut.is_last ? ", last" : ""));
    return told;
  }

  fake::World world{1};
  Env& env = world.host(NodeId(1)).boot();
  Backlog backlog{env};
  Position position{.fill = 1,
                    .counts = {{kRows, step_count::following(1, {})}, {kResults, step_count::following(1, {})}},
                    .primary = std::make_shared<Catalog>(Catalog{.cluster = ClusterId(1), .version = 1})};
  const Bytes of_rows = encode(PartitionCommand(DropTable{TableId(1)}));
  const Bytes of_results = encode(ResultCommand(RaiseFloor{}));
};

TEST_F(StandbyBacklog, GivesNothingBeforeItsPointAndNoResultBeforeItsRows) {
  ASSERT_TRUE(backlog.add({{page(kResults, 0, 3, of_results), page(kRows, 0, 1, of_rows)}}));
  EXPECT_THAT(take_cut(), ElementsAre("0 jobs, last"));
  ASSERT_TRUE(backlog.add({{page(kRows, 1, 4, of_rows)}}));
  backlog.note_point();
  ASSERT_TRUE(backlog.add({{page(kRows, 4, 9, of_rows)}}));
  EXPECT_THAT(take_cut(), ElementsAre("rows 4", "results 3", "0 jobs, last"));
}

TEST_F(StandbyBacklog, EndsACutWhereTheCatalogBeginsToDropATable) {
  Catalog dropping = *position.primary;
  dropping.version = 2;
  dropping.table_jobs["old"] = {.table = {TableId(1)}, .drop = true};
  LogPage of_catalog = page(kCatalogGroup, 0, 1, encode(CatalogCommand(ReplaceCatalog{1, dropping})));
  of_catalog.commands[0].epoch = Epoch(25);
  ASSERT_TRUE(backlog.add({{of_catalog, page(kRows, 0, 1, of_rows), page(kResults, 0, 5, of_results)}}));
  ASSERT_TRUE(backlog.add({{page(kRows, 1, 3, of_rows)}}));
  ASSERT_TRUE(backlog.add({{page(kRows, 3, 4, of_rows)}}));
  backlog.note_point();
  EXPECT_THAT(take_cut(), ElementsAre("rows 2", "results 2", "1 jobs"));
  EXPECT_THAT(take_cut(), ElementsAre("rows 4", "results 5", "1 jobs, last"));
}

}  // namespace
}  // namespace th::archive
