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
  PgRowCount count{.rows = 5, .through = 20};
  PgRowCounter counter(kTable, count);
  for (const Step& step : steps) {
    SCOPED_TRACE(&step - steps.data());
    EXPECT_EQ(counter.take(step.message), step.counted);
    EXPECT_EQ(count.rows, step.rows);
  }
}

}  // namespace
}  // namespace th::follow
