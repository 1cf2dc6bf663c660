#include "shard/scheduler.h"

#include <gtest/gtest.h>

#include "fake/world.h"

namespace th {
namespace {

using enum Scheduler::Place;

class SchedulerTest : public testing::Test {
 protected:
  void submit(std::uint32_t flow, Scheduler::Place place, char mark) {
    scheduler_.submit(FlowId(flow), 100ms, place, [this, mark] { ran_ += mark; });
  }

  fake::World world_;
  Env& env_ = world_.boot(NodeId(1));
  Scheduler scheduler_{env_, Pool::scan};
  std::string ran_;
};

TEST_F(SchedulerTest, RunsAFlowInOrderWithStartedCallsFirst) {
  submit(1, back, 'a');
  submit(1, back, 'b');
  submit(1, front, 'c');
  world_.run_for(1s);
  EXPECT_EQ(ran_, "cab");
  EXPECT_EQ(scheduler_.idle_workers(), env_.executor.width(Pool::scan));
}

TEST_F(SchedulerTest, ABacklogIsTheFlowsOwnAndNoLongerThanItHasLasted) {
  for (int i = 0; i < 1000; ++i) submit(1, back, 'a');
  submit(2, back, 'b');
  EXPECT_EQ(scheduler_.backlog(FlowId(1)), 0ms);
  EXPECT_EQ(scheduler_.idle_workers(), 0U);

  world_.host(NodeId(1)).pause();
  world_.run_for(1s);
  EXPECT_EQ(scheduler_.backlog(FlowId(1)), 1s);
  EXPECT_EQ(scheduler_.backlog(FlowId(2)), Duration(200ms) / env_.executor.width(Pool::scan));

  world_.host(NodeId(1)).resume();
  world_.run_for(1s);
  EXPECT_EQ(ran_.size(), 1001U);
  EXPECT_TRUE(scheduler_.backlogs().empty());
}

}  // namespace
}  // namespace th
