#include "call/admission.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/metrics.h"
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

// A clock that the test moves, and whose time passes in work or in rest.
class WorkingLoop final : public Loop {
 public:
  void pass(Duration span) {
    now_ += span;
    if (resting) rested_ += span;
  }

  Instant now() const override { return now_; }
  Duration rested() const override { return rested_; }
  std::int64_t wall_us() const override { return 0; }
  std::uint64_t random() override { return 0; }
  void post(Task /*task*/) override { ADD_FAILURE(); }
  void at_end_of_turn(Task task) override { post(std::move(task)); }
  TimerId start_timer(Duration /*delay*/, Task task) override { return post(std::move(task)), 1; }
  void cancel_timer(TimerId /*id*/) override {}

  bool resting = true;

 private:
  Instant now_{1h};
  Duration rested_{};
};

// The coordinator's loop ends one call a millisecond, the oldest first. No host reports any wait.
class BusyLoopTest : public testing::Test {
 protected:
  struct Outcome {
    int refused = 0;
    Duration last_took{};
  };

  // `per_10_ms` calls come evenly.
  Outcome offer(int per_10_ms, Duration span) {
    Outcome outcome;
    for (int ms = 0; ms < span / 1ms; ++ms) {
      for (int call = ms * per_10_ms / 10; call < (ms + 1) * per_10_ms / 10; ++call) outcome.refused += admit() ? 0 : 1;
      loop.pass(1ms);
      if (running.empty()) continue;
      outcome.last_took = loop.now() - running.front().at;
      admission.note_end(running.front());
      running.pop_front();
    }
    return outcome;
  }
  bool admit() {
    const auto pass = admission.admit({kFlow, 800ms, running.size(), ++calls});
    if (pass) running.push_back(*pass);
    return pass.has_value();
  }
  double refused_for(const char* cause) {
    return env.metrics.counter("coordinator_refusals_total", "", {{"cause", cause}}).Value();
  }

  fake::World world;
  WorkingLoop loop;
  Env& fake = world.boot(NodeId(1));
  Env env{fake.self,        fake.limits,     loop,          fake.executor, fake.network, fake.disk,
          fake.boot_memory, fake.key_values, fake.compiler, fake.metrics};
  Admission admission{env};
  std::deque<Admission::Pass> running;
  std::uint64_t calls = 0;
};

TEST_F(BusyLoopTest, NothingIsRefusedWhileItKeepsUp) {
  loop.resting = false;
  EXPECT_EQ(offer(10, 10s).refused, 0);
}

TEST_F(BusyLoopTest, ALittleTooMuchIsRefusedOnceCallsTakeTwoThirdsOfTheirDeadline) {
  offer(10, 10s);
  loop.resting = false;
  EXPECT_EQ(offer(12, 2s).refused, 0);
  offer(12, 2s);
  const Outcome held = offer(12, 5s);
  EXPECT_NEAR(held.refused, 1000, 20);
  EXPECT_NEAR(held.last_took / 1.0ms, 520, 40);
  EXPECT_GE(refused_for("loop"), held.refused);
  EXPECT_EQ(refused_for("backlog") + refused_for("running_calls"), 0);
}

TEST_F(BusyLoopTest, InASurgeCallsTakeAFifthOfTheirDeadline) {
  offer(10, 10s);
  loop.resting = false;
  offer(30, 1s);
  const Outcome held = offer(30, 5s);
  EXPECT_NEAR(held.refused, 10'000, 20);
  EXPECT_NEAR(held.last_took / 1.0ms, 160, 30);
}

TEST_F(BusyLoopTest, TheBoundSparesOtherFlowsAndEndsWhenTheLoopRests) {
  loop.resting = false;
  offer(30, 5s);
  while (admit()) ASSERT_LT(running.size(), 1000);
  EXPECT_TRUE(admission.admit({FlowId(2), 800ms, running.size(), ++calls}));

  loop.resting = true;
  offer(30, 50ms);
  EXPECT_EQ(offer(30, 1s).refused, 0);
}

}  // namespace
}  // namespace th
