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

  EXPECT_EQ(admission.admit(FlowId(1), 800ms, 0).error().reason, "overloaded");
  EXPECT_TRUE(admission.admit(FlowId(1), 10s, 0));
  EXPECT_TRUE(admission.admit(FlowId(2), 800ms, 0));
  world.run_for(500ms);
  EXPECT_TRUE(admission.admit(FlowId(1), 800ms, 0));
}

TEST(Admission, AReportCountsOnlyWhileItIsRepeated) {
  fake::World world;
  Admission admission(world.boot(NodeId(1)));
  for (int report = 0; report < 20; ++report) {
    admission.note_backlog(FlowId(1), 16s);
    world.run_for(200ms);
    EXPECT_FALSE(admission.admit(FlowId(1), 800ms, 0));
  }
  world.run_for(300ms);
  EXPECT_TRUE(admission.admit(FlowId(1), 800ms, 0));
}

TEST(Admission, BoundsTheRunningCalls) {
  fake::World world;
  Admission admission(world.boot(NodeId(1)));
  EXPECT_TRUE(admission.admit(FlowId(1), 800ms, world.limits().running_calls - 1));
  EXPECT_FALSE(admission.admit(FlowId(1), 800ms, world.limits().running_calls));
}

}  // namespace
}  // namespace th
