#include "call/admission.h"

#include <gtest/gtest.h>

#include "fake/world.h"

namespace th {
namespace {

TEST(Admission, RefusesOnlyTheBackloggedFlowAndOnlyUntilItHasDrained) {
  fake::World world;
  Admission admission(world.boot(NodeId(1)));
  admission.note_backlog(FlowId(1), 600ms);
  admission.note_backlog(FlowId(1), 10ms);  // Another host's shorter queue changes nothing.

  EXPECT_EQ(admission.admit({FlowId(1), 800ms, 0, 1}).error().reason, "overloaded");
  EXPECT_TRUE(admission.admit({FlowId(1), 10s, 0, 2}));
  EXPECT_TRUE(admission.admit({FlowId(2), 800ms, 0, 3}));
  world.run_for(500ms);
  EXPECT_TRUE(admission.admit({FlowId(1), 800ms, 0, 4}));
}

TEST(Admission, AReportCountsOnlyWhileItIsRepeated) {
  fake::World world;
  Admission admission(world.boot(NodeId(1)));
  for (int report = 0; report < 20; ++report) {
    admission.note_backlog(FlowId(1), 16s);
    world.run_for(200ms);
    EXPECT_FALSE(admission.admit({FlowId(1), 800ms, 0, 5}));
  }
  world.run_for(300ms);
  EXPECT_TRUE(admission.admit({FlowId(1), 800ms, 0, 6}));
}

TEST(Admission, AllowsALongerBacklogOnlyInItsFirstSecond) {
  fake::World world;
  Admission admission(world.boot(NodeId(1)));
  for (int burst = 0; burst < 2; ++burst) {
    for (std::uint64_t tenth = 0; tenth < 20; ++tenth) {
      admission.note_backlog(FlowId(1), 400ms);
      EXPECT_EQ(admission.admit({FlowId(1), 800ms, 0, tenth}).has_value(), tenth < 10) << tenth;
      world.run_for(101ms);
    }
    world.run_for(2s);
  }
}

TEST(Admission, OnceRefusingItAdmitsAShareThatFallsWithTheBacklog) {
  const auto admitted_of_100 = [](Duration backlog) {
    fake::World world;
    Admission admission(world.boot(NodeId(1)));
    admission.note_backlog(FlowId(1), backlog);
    EXPECT_FALSE(admission.admit({FlowId(1), 1ms, 0, 0}));
    int admitted = 0;
    for (std::uint64_t call = 1; call <= 100; ++call) admitted += admission.admit({FlowId(1), 800ms, 0, call}) ? 1 : 0;
    return admitted;
  };
  EXPECT_EQ(admitted_of_100(50ms), 100);
  EXPECT_NEAR(admitted_of_100(125ms), 50, 20);
  EXPECT_EQ(admitted_of_100(250ms), 0);
}

TEST(Admission, AnEarlyRetryWaitsAndGivesWayToNewCalls) {
  fake::World world;
  Admission admission(world.boot(NodeId(1)));
  const Admission::Applicant retried{FlowId(1), 800ms, 0, 7};
  admission.note_backlog(FlowId(1), 500ms);
  EXPECT_EQ(admission.hold(retried), 0ms);
  EXPECT_FALSE(admission.admit(retried));

  world.run_for(100ms);
  EXPECT_EQ(admission.hold(retried), 400ms);
  EXPECT_FALSE(admission.admit(retried));
  EXPECT_TRUE(admission.admit({FlowId(1), 10s, 0, 8}));

  world.run_for(400ms);
  EXPECT_EQ(admission.hold(retried), 0ms);
  EXPECT_TRUE(admission.admit(retried));
}

TEST(Admission, ARetryThatWaitedAsAskedCountsAsNew) {
  fake::World world;
  Admission admission(world.boot(NodeId(1)));
  admission.note_backlog(FlowId(1), 10s);
  EXPECT_FALSE(admission.admit({FlowId(1), 800ms, 0, 7}));
  world.run_for(1s);
  admission.note_backlog(FlowId(1), 10s);
  EXPECT_FALSE(admission.admit({FlowId(1), 800ms, 0, 8}));
  EXPECT_EQ(admission.hold({FlowId(1), 800ms, 0, 7}), 0ms);
}

TEST(Admission, BoundsTheRunningCalls) {
  fake::World world;
  Admission admission(world.boot(NodeId(1)));
  EXPECT_TRUE(admission.admit({FlowId(1), 800ms, world.limits().running_calls - 1, 7}));
  EXPECT_FALSE(admission.admit({FlowId(1), 800ms, world.limits().running_calls, 8}));
}

}  // namespace
}  // namespace th
