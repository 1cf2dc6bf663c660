#include "shard/run/scheduler.h"

#include <gtest/gtest.h>

#include "base/disk_waits.h"
#include "fake/cpu.h"
#include "fake/world.h"

namespace th {
namespace {

using enum Scheduler::Place;

constexpr PrincipalId kAnn{1};
constexpr PrincipalId kBob{2};

// On one core.
class SchedulerTest : public testing::Test {
 protected:
  static Env& boot(fake::World& world) {
    world.host(NodeId(1)).pace.cores = 1;
    return world.boot(NodeId(1));
  }

  void submit(FlowId flow, Scheduler::Place place, char mark, Duration cost = 1ms) {
    scheduler_.submit(flow, {}, place, [this, mark, cost] {
      fake::Cpu::spend(cost);
      ended_ += mark;
    });
  }

  // As the door expects it.
  void submit_call(FlowId flow, char mark, Duration due_in, Duration cost, std::uint64_t likeness = 0) {
    Order order;
    order.priority.set(3, {(800ms - due_in).count(), static_cast<std::uint32_t>(cost.count())});
    scheduler_.submit(flow, {order, deadline_, likeness}, {}, back, [this, mark, cost] {
      fake::Cpu::spend(cost);
      ended_ += mark;
    });
  }

  // Tasks of a process that ends would outlive the scheduler.
  void TearDown() override { world_.run_for(1h); }

  const FlowId flow_ = flow_of(kAnn, "risk", 0);
  fake::World world_;
  Env& env_ = boot(world_);
  const Instant deadline_ = env_.loop.now() + 800ms;
  Scheduler scheduler_{env_, Pool::scan};
  std::string ended_;
};

TEST_F(SchedulerTest, RunsNewWorkInOrderAndStartedWorkBesideIt) {
  for (const char mark : {'a', 'b', 'c', 'd'}) submit(flow_, back, mark);
  submit(flow_, front, 'F', 500us);
  EXPECT_EQ(scheduler_.idle_workers(), 0U);
  world_.run_for(1s);
  EXPECT_EQ(ended_, "Fabcd");
  EXPECT_EQ(scheduler_.idle_workers(), 1U);
}

TEST_F(SchedulerTest, RunsTheTasksOfCallsInTheOrderInWhichTheyAreDueWhateverTheirFlows) {
  for (const char mark : {'c', 'e', 'a', 'd', 'b'})
    submit_call(flow_of(mark % 2 == 0 ? kAnn : kBob, "risk", 0), mark, (mark - 'a') * 10ms, 30ms);
  world_.run_for(1s);
  EXPECT_EQ(ended_, "abcde");
}

TEST_F(SchedulerTest, LikeCallsRunInARowUnlessOneIsDueMuchLater) {
  for (int at = 0; at < 12; ++at) submit_call(flow_, static_cast<char>('c' - at % 3), at * 18ms, 100us, 2 - at % 3);
  world_.run_for(1s);
  EXPECT_EQ(ended_,
            "aabbcc"
            "abbcc"
            "a");
}

TEST_F(SchedulerTest, ACallThatIsNearlyOutOfTimeIsNotPassed) {
  world_.run_for(780ms);
  for (const char mark : {'c', 'b', 'a'}) submit_call(flow_, mark, ('c' - mark) * 10ms, 100us, mark);
  world_.run_for(1s);
  EXPECT_EQ(ended_, "cba");
}

TEST_F(SchedulerTest, ABatchPassesOnlyTheCheapCallsOfItsOwnPrincipal) {
  // They take the spare threads, so that one thread runs all the calls.
  for (const std::uint32_t route : {8, 9}) submit(flow_of(kBob, "risk", route), back, '.', 10s);
  world_.run_for(1ms);
  const FlowId other_route = flow_of(kAnn, "risk", 1);
  for (Duration due_in = 0ms; const char mark : std::string_view("e2d1cbZa"))
    submit_call(std::isdigit(mark) != 0 ? other_route : flow_, mark, due_in += 2ms, mark == 'Z' ? 3ms : 100us, mark);
  world_.run_for(100us);
  submit_call(flow_of(kBob, "risk", 0), 'Y', 11ms, 100us);  // After the batch has begun.
  world_.run_for(1s);
  EXPECT_EQ(ended_, "bcd12YeZa");
}

TEST_F(SchedulerTest, TheLongCallsOfManyPrincipalsLeaveAThreadToACheapOneThatIsDueLater) {
  for (std::uint32_t analyst = 10; analyst < 60; ++analyst)
    submit_call(flow_of(PrincipalId(analyst), "sql", 0), 'D', 0ms, 60ms);
  world_.run_for(100ms);
  EXPECT_EQ(scheduler_.queueing_delay(), 0us);
  submit_call(flow_, 'a', 400ms, 1ms);
  world_.run_for(10ms);
  EXPECT_EQ(ended_, "Da");
}

TEST_F(SchedulerTest, CallsLeaveOtherWorkItsShareAndReportTheirDelay) {
  for (int count = 0; count < 1000; ++count) {
    submit_call(flow_, 'a', 0ms, 1ms);
    submit(flow_of(kBob, "risk", 0), back, 'b');
  }
  world_.run_for(900ms);
  EXPECT_NEAR(static_cast<double>(std::ranges::count(ended_, 'b')), 450, 20);
  EXPECT_NEAR(scheduler_.queueing_delay() / 1.0ms, 900, 5);
}

TEST_F(SchedulerTest, CountsTheTimeOfAllItsTasks) {
  for (const Scheduler::Place place : {back, dear}) {
    submit(flow_, place, 'a', 100ms);
    world_.run_for(1s);
  }
  EXPECT_NEAR(scheduler_.busy() / 1.0ms, 200, 5);
  EXPECT_EQ(scheduler_.busy_with_calls(), 0us);
  submit_call(flow_, 'a', 0ms, 10ms);
  submit_call(flow_, 'a', 0ms, 10ms);
  world_.run_for(1s);
  EXPECT_NEAR(scheduler_.busy_with_calls() / 1.0ms, 20, 2);
}

TEST_F(SchedulerTest, ADearTaskDoesNotHoldUpTheCheapOnesOfItsFlow) {
  submit(flow_, back, 'D', 2s);
  submit(flow_, back, 'a');
  world_.run_for(30ms);
  scheduler_.check_waiting();
  world_.run_for(5ms);
  EXPECT_EQ(ended_, "a");
}

TEST_F(SchedulerTest, AFewTasksThatWaitForTheDiskHoldUpNoneOfTheirFlow) {
  int waiting = 0;
  const auto submit_reader = [&] {
    scheduler_.submit(flow_, {}, back, [&] {
      ++waiting;
      DiskWaitListener::tell_all();
      fake::Cpu::spend(15ms);
    });
  };
  for (int count = 0; count < 4; ++count) submit_reader();
  for (const char mark : {'a', 'b'}) submit(flow_, back, mark, 100us);
  for (int count = 0; count < 4; ++count) submit_reader();
  world_.run_for(10ms);
  EXPECT_EQ(ended_, "ab");
  EXPECT_EQ(waiting, 5);
  world_.run_for(1s);
  EXPECT_EQ(waiting, 8);
}

TEST_F(SchedulerTest, AFlowOfEndlessTasksLeavesAThreadToOthers) {
  for (int count = 0; count < 10; ++count) {
    submit(flow_, back, 'D', 500ms);
    world_.run_for(50ms);
  }
  submit(flow_of(kBob, "risk", 0), back, 'b');
  world_.run_for(5ms);
  EXPECT_EQ(ended_, "b");
}

TEST_F(SchedulerTest, N4DearAndEndlessTasksOfManyFlowsLeaveAThreadToCheapOnesOfTheSame) {
  for (std::uint32_t route = 0; route < 10; ++route) {
    for (int count = 0; count < 3; ++count) submit(flow_of(kAnn, "risk", route), dear, 'D', 10s);
  }
  world_.run_for(100ms);
  submit(flow_, back, 'a');
  world_.run_for(20ms);
  EXPECT_EQ(ended_, "a");
}

TEST_F(SchedulerTest, AFlowWhoseTasksAreAllLongMostlySkipsItsTrial) {
  const auto diverted = [this] {
    return std::ranges::count_if(std::views::iota(0, 80),
                                 [this](int) { return scheduler_.likely_place(flow_, back) == dear; });
  };
  for (int count = 0; count < 8; ++count) submit(flow_, back, 'D', 30ms);
  world_.run_for(1s);
  EXPECT_EQ(diverted(), 0) << "they may only have waited for the core";
  for (int count = 0; count < 8; ++count) scheduler_.note_stopped(flow_, back);
  EXPECT_EQ(diverted(), 70);
  submit(flow_, back, 'a');
  world_.run_for(1s);
  EXPECT_EQ(diverted(), 0);
}

TEST_F(SchedulerTest, APrincipalGainsNothingByUsingManyRoutes) {
  for (int count = 0; count < 1000; ++count) {
    for (std::uint32_t route = 0; route < 8; ++route) submit(flow_of(kAnn, "risk", route), back, 'a');
    submit(flow_of(kBob, "risk", 0), back, 'b');
  }
  world_.run_for(900ms);
  // Bob's one queue can use one of the three threads.
  EXPECT_GE(std::ranges::count(ended_, 'b'), 290);
}

}  // namespace
}  // namespace th
