#include "replica/nerves.h"

#include <gtest/gtest.h>

namespace th::replica {
namespace {

class NervesTest : public testing::Test {
 protected:
  bool tick(Duration absence = {}) { return nerves.note_tick(now += limits.heartbeat_interval + absence, absence); }
  void run_for(Duration time) {
    for (const Instant end = now + time; now < end;) EXPECT_FALSE(tick());
  }
  void hear_after(std::uint32_t node, Duration silence) { nerves.note_silence(NodeId(node), 4, silence, now); }

  Limits limits;
  Nerves nerves{limits};
  Instant now{1h};
};

TEST_F(NervesTest, ThreeStopsInARowAreAStutterAndTwoOfAnyLengthAreNot) {
  for (int count = 0; count < 20; ++count) {
    EXPECT_FALSE(tick(10s));
    EXPECT_FALSE(tick(10s));
    run_for(500ms);
  }
  EXPECT_FALSE(tick(100ms));
  EXPECT_FALSE(tick(100ms));
  EXPECT_TRUE(nerves.is_late(now));
  EXPECT_TRUE(tick(100ms));
  run_for(3s);
  EXPECT_FALSE(nerves.is_late(now));
}

TEST_F(NervesTest, IsMorePatientOnceItHasSeenAStall) {
  hear_after(1, 75ms);
  hear_after(1, 3s);
  EXPECT_EQ(nerves.patience(), 250ms);
  hear_after(1, 120ms);
  EXPECT_EQ(nerves.patience(), 350ms);
  run_for(31min);
  EXPECT_EQ(nerves.patience(), 250ms);
}

TEST_F(NervesTest, OutwaitsTheDeadlineOnlyWhileMostPeersAreLate) {
  for (const std::uint32_t node : {1U, 2U, 1U, 2U}) hear_after(node, 500ms);
  EXPECT_EQ(nerves.patience(), 350ms);
  hear_after(3, 500ms);
  for (int count = 0; count < 10; ++count) {
    run_for(4s);
    EXPECT_EQ(nerves.patience(), 700ms);
    hear_after(1, 500ms);
  }
  for (std::uint32_t count = 0; count < 100; ++count) hear_after(count % 4 + 1, nerves.patience());
  EXPECT_EQ(nerves.patience(), 2800ms);
  run_for(6s);
  EXPECT_EQ(nerves.patience(), 350ms);
}

}  // namespace
}  // namespace th::replica
