#include "call/admission.h"

#include <gtest/gtest.h>

#include "fake/world.h"

namespace th {
namespace {

constexpr FlowId kFlow(1);

class AdmissionTest : public testing::Test {
 protected:
  void report(Duration wait, Duration queued = {}) { admission.note_backlog({kFlow, wait.count(), queued.count()}); }
  Result<Admission::Pass> admit(Duration time_left = 800ms) { return admission.admit({kFlow, time_left, 0, ++calls}); }

  // Offers calls evenly while hosts keep reporting these waits. Returns how many were admitted.
  int offer(int count, Duration spacing, Duration wait = {}, Duration queued = {}) {
    int admitted = 0;
    for (int call = 0; call < count; ++call) {
      report(wait, queued);
      admitted += admit() ? 1 : 0;
      world.run_for(spacing);
    }
    return admitted;
  }
  void run_at_usual_rate() { ASSERT_EQ(offer(1000, 5ms), 1000); }

  fake::World world;
  Admission admission{world.boot(NodeId(1))};
  std::uint64_t calls = 100;
};

TEST_F(AdmissionTest, RefusesOnlyTheBackloggedFlowAndOnlyUntilItHasDrained) {
  report(600ms);
  report(10ms);  // Another host's shorter queue changes nothing.

  EXPECT_EQ(admit().error().reason, "overloaded");
  EXPECT_TRUE(admit(10s));
  EXPECT_TRUE(admission.admit({FlowId(2), 800ms, 0, 3}));
  world.run_for(500ms);
  EXPECT_TRUE(admit());
}

TEST_F(AdmissionTest, AReportCountsOnlyWhileItIsRepeated) {
  for (int turn = 0; turn < 20; ++turn) {
    report(16s);
    world.run_for(200ms);
    EXPECT_FALSE(admit());
  }
  world.run_for(300ms);
  EXPECT_TRUE(admit());
}

TEST_F(AdmissionTest, AtTheUsualRateALongBacklogRefusesNothingWhileCallsAreOnTime) {
  run_at_usual_rate();
  EXPECT_EQ(offer(1000, 5ms, 500ms, 2s), 1000);
}

TEST_F(AdmissionTest, CallsThatNeedMuchTimeBesideTheWaitShortenIt) {
  run_at_usual_rate();
  report(400ms);
  std::vector<Admission::Pass> passes;
  for (int call = 0; call < 10; ++call) passes.push_back(admit().value());
  offer(160, 5ms);
  for (const Admission::Pass& pass : passes) admission.note_end(pass);
  report(500ms);
  EXPECT_FALSE(admit());
  offer(500, 5ms);
  report(500ms);
  EXPECT_TRUE(admit());
}

TEST_F(AdmissionTest, InASurgeAQueueCountsForMoreThanItHasLasted) {
  run_at_usual_rate();
  EXPECT_EQ(offer(100, 1ms, 20ms, 2s), 100);
  run_at_usual_rate();
  EXPECT_EQ(offer(100, 1ms, 200ms, 250ms), 100);
  EXPECT_EQ(offer(100, 1ms, 200ms, 500ms), 0);
}

TEST_F(AdmissionTest, TakingOverAnotherCoordinatorsCallsIsNoSurge) {
  admission.note_new_group();
  EXPECT_EQ(offer(3000, 1ms, 400ms, 2s), 3000);
}

TEST_F(AdmissionTest, OneRefusalDoesNotBringOthers) {
  run_at_usual_rate();
  report(300ms);
  EXPECT_FALSE(admit(1ms));
  EXPECT_EQ(offer(100, 5ms, 300ms), 100);
}

TEST_F(AdmissionTest, WhileRefusingManyItAdmitsAShareThatFallsWithTheBacklog) {
  const auto admitted_of_100 = [this](Duration backlog) {
    world.run_for(10s);
    report(backlog);
    for (int call = 0; call < 100; ++call) EXPECT_FALSE(admit(1ms));
    return offer(100, 0ms, backlog);
  };
  EXPECT_EQ(admitted_of_100(50ms), 100);
  EXPECT_NEAR(admitted_of_100(250ms), 50, 20);
  EXPECT_EQ(admitted_of_100(400ms), 0);
}

TEST_F(AdmissionTest, AnEarlyRetryGivesWayToNewCalls) {
  const Admission::Applicant retried{kFlow, 800ms, 0, 7};
  report(500ms);
  EXPECT_FALSE(admission.must_give_way(retried));
  EXPECT_FALSE(admission.admit(retried));

  world.run_for(100ms);
  EXPECT_TRUE(admission.must_give_way(retried));
  EXPECT_FALSE(admission.admit(retried));
  EXPECT_TRUE(admit(10s));

  world.run_for(400ms);
  EXPECT_FALSE(admission.must_give_way(retried));
  EXPECT_TRUE(admission.admit(retried));
}

TEST_F(AdmissionTest, ARetryThatWaitedAsAskedCountsAsNew) {
  report(10s);
  EXPECT_FALSE(admission.admit({kFlow, 800ms, 0, 7}));
  world.run_for(1s);
  report(10s);
  EXPECT_FALSE(admit());
  EXPECT_FALSE(admission.must_give_way({kFlow, 800ms, 0, 7}));
}

TEST_F(AdmissionTest, BoundsTheRunningCalls) {
  EXPECT_TRUE(admission.admit({kFlow, 800ms, world.limits().running_calls - 1, 7}));
  EXPECT_FALSE(admission.admit({kFlow, 800ms, world.limits().running_calls, 8}));
}

}  // namespace
}  // namespace th
