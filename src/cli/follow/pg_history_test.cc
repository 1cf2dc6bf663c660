#include "cli/follow/pg_history.h"

#include <gtest/gtest.h>

namespace th::follow {
namespace {

using Log = std::vector<pg::Message>;

constexpr std::uint32_t kTable = 7;

Log commit(Lsn at, std::int64_t time_us, std::uint32_t table = kTable) {
  return {pg::Begin{at, time_us}, pg::Change{table}, pg::Commit{at + 1}};
}

Log idle(Lsn at) { return {pg::Keepalive{at}}; }

std::string read(PgHistory history, const std::vector<Log>& logs) {
  for (const Log& log : logs) {
    for (const pg::Message& message : log) {
      const Result<bool> proven = history.take(message);
      if (!proven || *proven) return proven ? "same" : "other";
    }
  }
  return "unknown";
}

TEST(PgHistory, TellsARestartFromARestore) {
  struct Case {
    const char* name;
    PgWitness witness;
    Lsn slot_start;
    std::vector<Log> log;
    const char* verdict;
  };
  // The table stands at 50.
  const std::vector<Case> cases{
      {"witness again", {30, 1}, 10, {commit(30, 1), idle(50)}, "same"},
      {"other tables", {30, 1}, 10, {commit(30, 1), commit(40, 2, 8), commit(50, 3)}, "same"},
      {"not far enough", {30, 1}, 10, {idle(30), commit(30, 1), idle(49)}, "unknown"},
      {"witness lost", {30, 1}, 10, {idle(90)}, "other"},
      {"another commit in its place", {30, 1}, 10, {commit(30, 2), idle(90)}, "other"},
      {"a change after it", {30, 1}, 10, {commit(30, 1), commit(40, 2)}, "other"},
      {"a truncation after it", {30, 1}, 10, {commit(30, 1), {pg::Begin{40, 2}, pg::Truncate{{kTable}}}}, "other"},
      {"witness released", {30, 1}, 35, {idle(50)}, "same"},
      {"released, and a change after it", {30, 1}, 35, {commit(40, 2)}, "other"},
      {"witness of a half stored batch", {70, 1}, 10, {commit(60, 1), commit(70, 1)}, "same"},
      {"that witness lost", {70, 1}, 10, {commit(60, 1), commit(80, 2)}, "other"},
      {"no change since the copy", {30, 0}, 30, {idle(50)}, "same"},
      {"a change just after the copy", {30, 0}, 30, {commit(30, 1)}, "other"},
  };
  for (const Case& one : cases)
    EXPECT_EQ(read({kTable, one.witness, 50, one.slot_start}, one.log), one.verdict) << one.name;
}

}  // namespace
}  // namespace th::follow
