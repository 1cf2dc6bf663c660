#include "cli/follow/pg_row_count.h"

#include <gtest/gtest.h>

namespace th::follow {
namespace {

constexpr std::uint32_t kTable = 7;

TEST(PgRowCounter, CountsEachCommittedChangeOfItsTableOnce) {
  const pg::Change insert{.relation = kTable, .after = pg::Tuple()};
  const pg::Change update{.relation = kTable, .is_update = true, .after = pg::Tuple()};
  const pg::Change erase{.relation = kTable, .before = pg::Tuple()};
  const pg::Change other{.relation = kTable + 1, .after = pg::Tuple()};
  struct Step {
    pg::Message message;
    Lsn counted;
    std::int64_t rows;
  };
  const std::vector<Step> steps{
      {pg::Begin{10}, 10, 5},
      {insert, 0, 5},
      {pg::Commit{12}, 12, 5},
      {pg::Begin{20}, 20, 5},
      {insert, 0, 5},
      {insert, 0, 5},
      {pg::Keepalive{25}, 0, 5},
      {update, 0, 5},
      {erase, 0, 5},
      {other, 0, 5},
      {pg::Commit{22}, 22, 6},
      {pg::Keepalive{25}, 25, 6},
      {pg::Begin{30}, 30, 6},
      {pg::Truncate{{kTable}}, 0, 6},
      {insert, 0, 6},
      {pg::Commit{32}, 32, 1},
  };
  PgRowCount count{.sum = {.rows = 5}, .through = 20};
  PgRowCounter counter({kTable, {}}, count);
  for (const Step& step : steps) {
    SCOPED_TRACE(&step - steps.data());
    EXPECT_EQ(counter.take(step.message), step.counted);
    EXPECT_EQ(count.sum.rows, step.rows);
  }
}

TEST(PgRowCounter, GivesTheKeysThatACopyWouldHave) {
  const auto row = [](const char* note, const char* id) { return pg::Tuple{{.text = note}, {.text = id}}; };
  const auto copy_of = [&](std::initializer_list<const char*> ids) {
    PgKeySum sum;
    for (const char* const id : ids) sum.add(1, hash_key({{.text = id}}, std::array<std::size_t, 1>{0}));
    return sum;
  };
  PgRowCount count{.sum = copy_of({"1", "2", "3"})};
  PgRowCounter counter({kTable, {{.name = "id"}}}, count);
  for (const pg::Message& message : std::vector<pg::Message>{
           pg::Begin{10}, pg::Relation{kTable, {{"note"}, {"id"}}}, pg::Relation{kTable + 1, {{"id"}, {"note"}}},
           pg::Change{.relation = kTable, .after = row("a", "4")},
           pg::Change{.relation = kTable, .before = row("", "1")},
           pg::Change{kTable, true, row("a", "2"), row("b", "2")},
           pg::Change{kTable, true, row("", "3"), row("a", "5")}, pg::Change{kTable, true, std::nullopt, row("c", "4")},
           pg::Commit{12}})
    counter.take(message);
  EXPECT_EQ(count.sum, copy_of({"5", "4", "2"}));
  EXPECT_NE(count.sum, copy_of({"3", "4", "2"}));
}

}  // namespace
}  // namespace th::follow
