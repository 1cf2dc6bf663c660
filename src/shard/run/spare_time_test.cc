#include "shard/run/spare_time.h"

#include <gtest/gtest.h>

#include "fake/cpu.h"
#include "fake/world.h"

namespace th {
namespace {

// One core, on which spare tasks of 10 ms follow each other.
class SpareTimeTest : public testing::Test {
 protected:
  static Env& boot(fake::World& world) {
    world.host(NodeId(1)).pace.cores = 1;
    return world.boot(NodeId(1));
  }

  void run_spare_tasks(int count) {
    if (count > 0) spare_time_.run([] { fake::Cpu::spend(10ms); }, [=, this] { ++ended_, run_spare_tasks(count - 1); });
  }

  void TearDown() override { world_.run_for(1h); }

  fake::World world_;
  Env& env_ = boot(world_);
  Scheduler scheduler_{env_, Pool::scan};
  SpareTime spare_time_{env_, scheduler_};
  int ended_ = 0;
};

TEST_F(SpareTimeTest, TakesAllOfAnIdleCoreAndDoesNotCountAsLoad) {
  run_spare_tasks(1000);
  world_.run_for(1s);
  EXPECT_GT(ended_, 90);
  EXPECT_EQ(scheduler_.busy(), 0us);
}

TEST_F(SpareTimeTest, GivesWayToABacklogOfCallsButGetsOn) {
  for (int call = 0; call < 3000; ++call)
    scheduler_.submit(flow_of(PrincipalId(1), "risk", 0), {}, Scheduler::Place::back, [] { fake::Cpu::spend(1ms); });
  run_spare_tasks(1000);
  world_.run_for(3s);
  EXPECT_NEAR(ended_, 3s / SpareTime::kLongestWait, 1);
  world_.run_for(1s);
  EXPECT_GT(ended_, 80);
}

}  // namespace
}  // namespace th
