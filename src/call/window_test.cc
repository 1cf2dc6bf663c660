#include "call/window.h"

#include <gtest/gtest.h>

#include <deque>

namespace th {
namespace {

using Kind = Window::Ending::Kind;

class WindowTest : public testing::Test {
 protected:
  // Ends a call every millisecond.
  void run(Duration length, Duration took, Window::Ending ending, Window::Manner manner = Window::Manner::ordinary) {
    for (const Instant end = now_ + length; now_ < end;) {
      window_.advance(now_ += 1ms);
      if (ending.kind == Kind::finished) window_.trust();
      window_.start();
      window_.end(took, ending, manner);
    }
  }

  int room() const {
    Window copy = window_;
    int room = 0;
    for (; copy.has_room(); copy.start()) ++room;
    return room;
  }

  Window window_{200ms, 1s};
  Instant now_{1h};
};

TEST_F(WindowTest, HasAPlaceForEachCallThatEndedWithinTheTargetAndItsOwnWork) {
  run(2s, 50ms, {Kind::finished, 25ms});
  EXPECT_EQ(room(), 225 + 15 + 1);
  run(2s, 750ms, {Kind::finished, 700ms});
  EXPECT_EQ(room(), 900 + 30 + 1);
}

TEST_F(WindowTest, IsSmallerWhileItGivesWay) {
  run(1s, 50ms, {Kind::finished, 19ms}, Window::Manner::giving_way);
  EXPECT_EQ(room(), 169 + 13 + 1);
}

// One queue serves a call a millisecond, and callers never run out.
TEST_F(WindowTest, KeepsTheWaitInAFullQueueAtTheTarget) {
  std::deque<Instant> queue;
  for (int served = 0; served < 5000; ++served) {
    for (; window_.has_room(); window_.start()) queue.push_back(now_);
    window_.advance(now_ += 1ms);
    const Duration took = now_ - queue.front();
    queue.pop_front();
    window_.end(took, {Kind::finished}, Window::Manner::ordinary);
    ASSERT_LE(took, 220ms);
    if (served > 500) ASSERT_GE(took, 200ms);
  }
}

TEST_F(WindowTest, ShrinksABatchThatEndsTogetherButLate) {
  int batch = 1000;
  for (int round = 0; round < 3; ++round) {
    for (int call = 0; call < batch; ++call) window_.start();
    const Duration took = batch * 1ms;
    window_.advance(now_ += took);
    for (int call = 0; call < batch; ++call) window_.end(took, {Kind::finished}, Window::Manner::ordinary);
    batch = room();
    EXPECT_NEAR(batch, 215, 1);
  }
}

TEST_F(WindowTest, OnlyALastingSlowdownChangesThePaceOfTheLine) {
  run(2s, 50ms, {Kind::finished});
  const Duration before = window_.time_to_end(400);
  window_.advance(now_ += 600ms);
  EXPECT_LT(window_.time_to_end(400), 1.01 * before);
  window_.advance(now_ += 1min);
  EXPECT_LT(window_.time_to_end(400), 1.01 * before);
  run(2s, 800ms, {Kind::timed_out});
  EXPECT_GT(window_.time_to_end(400), 3 * before);
}

TEST_F(WindowTest, ClosesToOneCallWhenAllTimeOutAndOpensOnceTrusted) {
  run(1s, 50ms, {Kind::finished});
  run(2s, 800ms, {Kind::timed_out});
  EXPECT_EQ(room(), 1);
  window_.trust();
  EXPECT_EQ(room(), 64);
}

TEST_F(WindowTest, RecoversOnlyAfterAQuickCallAndGivesDearCallsLittleRoom) {
  for (const auto& [work, calls] : {std::pair(1ms, 64), {20ms, 10}, {300ms, 3}}) {
    run(2s, 800ms, {Kind::timed_out});
    EXPECT_FALSE(window_.has_recovered(now_ - 900ms));
    window_.start();
    window_.end(work + 2ms, {Kind::finished, work}, Window::Manner::giving_way);
    EXPECT_FALSE(window_.has_recovered(now_ - work - 99ms));
    EXPECT_TRUE(window_.has_recovered(now_ - work - 101ms));
    window_.trust_warily();
    EXPECT_EQ(room(), calls);
  }
}

TEST_F(WindowTest, CallsThatTimeOutBesideQuickOnesTakeNoneOfTheirRoom) {
  for (int turn = 0; turn < 1000; ++turn) {
    run(1ms, 20ms, {Kind::finished});
    run(1ms, 800ms, {Kind::timed_out});
  }
  EXPECT_GT(room(), 400 + 100);
}

TEST_F(WindowTest, CallsThatSayNothingOfTheLoadAddOnlyTheRoomThatTheyTake) {
  run(1s, 100ms, {Kind::untelling});
  EXPECT_EQ(room(), 100 + 10 + 1);
}

}  // namespace
}  // namespace th
