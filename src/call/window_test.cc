#include "call/window.h"

#include <gtest/gtest.h>

#include <deque>

namespace th {
namespace {

constexpr Duration kTarget = 200ms;

class WindowTest : public testing::Test {
 protected:
  // Finishes a call every millisecond.
  void run(Duration length, Duration took, Duration work = {}) {
    each_millisecond(length, [&] {
      window_.note_calm();
      window_.finish(claim_, took, work, claim_.cost);
    });
  }
  void time_out(Duration length) {
    each_millisecond(length, [&] { window_.time_out(claim_, 800ms); });
  }
  void each_millisecond(Duration length, Task end_call) {
    for (const Instant end = now_ + length; now_ < end;) {
      window_.advance(now_ += 1ms);
      window_.start(claim_);
      end_call();
    }
  }

  int room(Duration cost = 1ms) const {
    Window copy = window_;
    int room = 0;
    for (; copy.has_room(); copy.start({cost, kTarget})) ++room;
    return room;
  }

  const Window::Claim claim_{1ms, kTarget};
  Window window_{kTarget, 1s};
  Instant now_{1h};
};

TEST_F(WindowTest, HasAPlaceForEachCallThatEndedWithinTheTargetAndItsOwnWork) {
  run(2s, 50ms, 25ms);
  EXPECT_EQ(room(), 225 + 15);
  run(2s, 750ms, 700ms);
  EXPECT_EQ(room(), 900 + 30);
}

TEST_F(WindowTest, HasRoomForFewerCallsThatCostMore) {
  run(2s, 50ms, 25ms);
  EXPECT_EQ(room(50ms), 5);
  EXPECT_EQ(room(200ms), 1);
}

// One queue serves a call a millisecond, and callers never run out.
TEST_F(WindowTest, KeepsTheWaitInAFullQueueAtTheTarget) {
  std::deque<Instant> queue;
  for (int served = 0; served < 5000; ++served) {
    for (; window_.has_room(); window_.start(claim_)) queue.push_back(now_);
    window_.advance(now_ += 1ms);
    const Duration took = now_ - queue.front();
    queue.pop_front();
    window_.finish(claim_, took, {}, claim_.cost);
    ASSERT_LE(took, 220ms);
    if (served > 500) ASSERT_GE(took, 200ms);
  }
}

TEST_F(WindowTest, ShrinksABatchThatEndsTogetherButLate) {
  int batch = 1000;
  for (int round = 0; round < 3; ++round) {
    for (int call = 0; call < batch; ++call) window_.start(claim_);
    const Duration took = batch * 1ms;
    window_.advance(now_ += took);
    for (int call = 0; call < batch; ++call) window_.finish(claim_, took, {}, claim_.cost);
    batch = room();
    EXPECT_NEAR(batch, 215, 1);
  }
}

TEST_F(WindowTest, ExpectsNoWaitAfterAStallThoughItsCallsTookLong) {
  run(2s, 200ms);
  Window full = window_;
  while (full.has_room()) full.start(claim_);
  EXPECT_GT(full.likely_wait(kTarget), 0.99 * kTarget);
  window_.advance(now_ += 600ms);
  run(10ms, 600ms);
  for (int call = 0; call < 10; ++call) window_.start(claim_);
  EXPECT_LT(window_.likely_wait(kTarget), 15ms);
}

TEST_F(WindowTest, ClosesToOneCallWhenAllTimeOutAndOpensOnceTrusted) {
  run(1s, 50ms);
  time_out(2s);
  EXPECT_EQ(room(), 1);
  window_.trust();
  EXPECT_EQ(room(), 64);
  EXPECT_EQ(room(20ms), 10);
  EXPECT_EQ(room(kTarget), 1);
}

TEST_F(WindowTest, CallsThatSayNothingOfTheLoadAddOnlyTheRoomThatTheyTake) {
  each_millisecond(1s, [&] { window_.give_back(claim_, 100ms); });
  EXPECT_EQ(room(), 100 + 10);
}

}  // namespace
}  // namespace th
