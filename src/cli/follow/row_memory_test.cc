#include "cli/follow/row_memory.h"

#include <gtest/gtest.h>

#include <random>
#include <span>

#include "base/hash.h"

namespace th::follow {
namespace {

TEST(RowLanes, ASampleShowsThatRowsHaveMoved) {
  RowLanes lanes(100);
  int moved = 0;
  for (const std::uint32_t lane : {0, 0, 1}) {
    EXPECT_EQ(moved, 0);
    for (int row = 0; row < 10'000; ++row) moved += lanes.note(checksum(std::to_string(row)), lane) == 0U ? 1 : 0;
  }
  EXPECT_GT(moved, 10);
}

bool passes_over(Replays& replays, std::uint64_t row, LoggedEvent event) {
  if (replays.is_repeat(row, event)) return true;
  replays.note(row, event, /*erases=*/false);
  return false;
}

TEST(Replays, OnlyAnEventThatWasSeenIsARepeat) {
  Replays replays(2);
  EXPECT_FALSE(passes_over(replays, 1, {10, 100}));
  EXPECT_FALSE(passes_over(replays, 2, {15, 150}));
  EXPECT_FALSE(passes_over(replays, 1, {20, 200}));
  EXPECT_TRUE(passes_over(replays, 1, {10, 100}));
  EXPECT_TRUE(passes_over(replays, 1, {20, 200}));
  EXPECT_FALSE(passes_over(replays, 1, {10, 101}));  // Of a restored database.
}

TEST(Replays, EventsWithOnePlaceAreAllApplied) {
  Replays replays;
  for (const std::uint64_t hash : {100, 200, 100}) EXPECT_FALSE(passes_over(replays, 1, {0, hash}));
}

// The places in the log have any order, the memory is short, and the follower restarts beside compaction.
TEST(Replays, EachRowEndsWithItsLastEvent) {
  struct Message {
    std::uint64_t offset = 0;
    std::uint64_t row = 0;
    LoggedEvent event;
    bool is_logged = true;
  };
  int passed = 0;
  for (std::uint32_t seed = 0; seed < 5000; ++seed) {
    std::mt19937 draw(seed);
    std::vector<Message> log;
    std::vector<Message> topic;
    std::map<std::uint64_t, std::uint64_t> source;
    std::map<std::uint64_t, std::uint64_t> mirror;
    Replays replays(1 + draw() % 20);
    const auto restart = [&] {
      replays = Replays(1 + draw() % 20);
      for (const Message& one : std::span(topic).subspan(draw() % (topic.size() + 1))) {
        const auto outdates = [&](const Message& later) { return later.row == one.row && later.offset > one.offset; };
        if (draw() % 8 == 0 && std::ranges::any_of(topic, outdates)) continue;
        replays.pass(0, one.offset);
        replays.note(one.row, one.is_logged ? std::optional(one.event) : std::nullopt, /*erases=*/false);
      }
    };
    for (std::size_t next = 0; next < 30; ++next) {
      if (draw() % 10 == 0) next -= draw() % (next + 1);
      if (draw() % 10 == 0) restart();
      if (next == log.size()) {
        log.push_back({0, draw() % 3, {next + draw() % 9, next, static_cast<std::int64_t>(next / 3)}, draw() % 9 != 0});
        source[log.back().row] = next;
      }
      Message& one = topic.emplace_back(log[next]);
      replays.pass(0, one.offset = topic.size() - 1);
      if (one.is_logged && replays.is_repeat(one.row, one.event)) {
        ++passed;
        continue;
      }
      replays.note(one.row, one.is_logged ? std::optional(one.event) : std::nullopt, /*erases=*/false);
      mirror[one.row] = one.event.hash;
    }
    ASSERT_EQ(mirror, source) << seed;
  }
  EXPECT_GT(passed, 10'000);
}

TEST(Replays, KnowWhatTheyMayHaveForgotten) {
  Replays replays(2);
  for (const std::uint64_t lsn : {10, 20, 30, 40}) passes_over(replays, 1, {lsn, lsn});
  EXPECT_FALSE(replays.may_have_forgotten({5}));
  passes_over(replays, 2, {.lsn = 7, .hash = 7, .lane = 1});
  EXPECT_TRUE(replays.may_have_forgotten({20}));
  EXPECT_FALSE(replays.may_have_forgotten({30}));
  EXPECT_FALSE(replays.may_have_forgotten({.lsn = 20, .lane = 1}));
  EXPECT_FALSE(replays.may_have_forgotten({.lsn = 20, .lane = 2}));
  EXPECT_TRUE(replays.may_have_forgotten({.lsn = 6, .lane = 2}));
}

}  // namespace
}  // namespace th::follow
