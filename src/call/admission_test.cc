#include "call/admission.h"

#include <gtest/gtest.h>

#include <cmath>

#include "fake/world.h"

namespace th {
namespace {

constexpr Duration kDeadline = 800ms;

// One door in front of one queue, which serves `capacity` calls a second after a round trip. The seed draws both.
class AdmissionTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  struct Tally {
    double offered = 0;
    double on_time = 0;
    double refused = 0;
    double refused_late = 0;  // After more than 100 ms.
    Duration slowest{};
  };

  AdmissionTest() { review(); }

  void offer(double rate, Duration length, PrincipalId principal = PrincipalId(1)) {
    for (double at_s = 0; at_s < std::chrono::duration<double>(length).count();) {
      at_s -= std::log(static_cast<double>(world_.random().between(1, 1'000'000)) / 1e6) / rate;
      world_.after(Duration(std::llround(at_s * 1e6)), [this, principal] { arrive(principal); });
    }
  }

  Tally run(double rate, Duration length) {
    tallies_.clear();
    offer(rate, length);
    world_.run_for(length);
    return tallies_[PrincipalId(1)];
  }

  // As a dashboard's panels do, beside `rate` single calls a second.
  Tally run_batches(int calls, Duration every, Duration length, double rate = 0) {
    tallies_.clear();
    if (rate > 0) offer(rate, length);
    for (Duration at{}; at < length; at += every) {
      for (int call = 0; call < calls; ++call) arrive(PrincipalId(1));
      world_.run_for(every);
    }
    return tallies_[PrincipalId(1)];
  }

  void stall(Duration length) { free_at_ = std::max(free_at_, world_.elapsed()) + length; }

  fake::World world_{GetParam()};
  const double capacity_ = static_cast<double>(world_.random().between(1000, 10'000));
  const Duration round_trip_ = world_.random().between(2ms, 60ms);
  std::map<PrincipalId, Tally> tallies_;
  std::uint64_t straggling_percent_ = 0;  // These calls wait for `straggle_` more, outside the queue.
  Duration straggle_{};
  bool retries_early_ = false;

 private:
  struct Call {
    PrincipalId principal;
    Duration due;

    Admission::Key key() const { return {flow_of(principal, "risk", 0), kDeadline}; }
  };

  void review() {
    admission_.review();
    world_.after(10ms, [this] { review(); });
  }

  void arrive(PrincipalId principal) {
    const Call call = calls_.emplace_back(principal, world_.elapsed());
    ++tallies_[principal].offered;
    follow(calls_.size() - 1, admission_.arrive(call.key(), calls_.size() - 1, kDeadline));
  }

  void follow(Admission::Number number, Admission::Verdict verdict) {
    const Call call = calls_[number];
    if (verdict == Admission::Verdict::refuse) {
      if (retries_early_) admission_.note_early_retry(call.key());
      ++tallies_[call.principal].refused;
      tallies_[call.principal].refused_late += world_.elapsed() - call.due > 100ms ? 1 : 0;
    }
    if (verdict != Admission::Verdict::start) return;
    const Duration work(std::llround(1e6 / capacity_));
    stall(work);
    Duration takes = free_at_ - world_.elapsed() + round_trip_;
    if (straggling_percent_ > 0 && world_.random().between(1, 100) <= straggling_percent_) {
      takes += straggle_;
      if (const Duration time_left = call.due + kDeadline - world_.elapsed(); takes > time_left) {
        return world_.after(time_left, [this, call, number] {
          admission_.leave(call.key(), number, {Window::Ending::Kind::timed_out});
        });
      }
    }
    world_.after(takes, [this, call, number, work] {
      tallies_[call.principal].on_time += world_.elapsed() - call.due <= kDeadline ? 1 : 0;
      Duration& slowest = tallies_[call.principal].slowest;
      slowest = std::max(slowest, world_.elapsed() - call.due);
      admission_.leave(call.key(), number, {Window::Ending::Kind::finished, work, true});
    });
  }

  Admission admission_{world_.boot(NodeId(1)), std::bind_front(&AdmissionTest::follow, this)};
  std::vector<Call> calls_;
  Duration free_at_{};
};

TEST(Admission, CallsWithListsStartWhileTheRoutesOthersHang) {
  fake::World world(1);
  Admission admission(world.boot(NodeId(1)), [](auto /*number*/, auto /*verdict*/) {});
  auto next = [&, number = Admission::Number()](std::size_t argument_bytes) mutable {
    return admission.arrive({flow_of(PrincipalId(1), "risk", 0), kDeadline, argument_bytes}, ++number, kDeadline);
  };
  for (int call = 0; call < 1000; ++call) next(100);
  world.run_for(500ms);
  EXPECT_EQ(next(150), Admission::Verdict::refuse);
  EXPECT_EQ(next(1000), Admission::Verdict::start);
}

TEST(Admission, AFlowThatHasOnlyAStragglerIsNotForgotten) {
  fake::World world(1);
  world.limits().running_calls = 1;
  Admission admission(world.boot(NodeId(1)), [](auto /*number*/, auto /*verdict*/) {});
  const Admission::Key key(flow_of(PrincipalId(1), "risk", 0), kDeadline);
  admission.arrive(key, 1, kDeadline);
  world.run_for(300ms);
  admission.arrive(key, 2, kDeadline);
  admission.leave(key, 2, {.kind = Window::Ending::Kind::finished, .passed_every_queue = true});
  admission.review();
  admission.arrive({flow_of(PrincipalId(2), "risk", 0), kDeadline}, 3, kDeadline);
  admission.note_refusal(key);
  admission.leave(key, 1, {});
  EXPECT_TRUE(admission.is_refusing(key.flow));
}

TEST(Admission, CallsThatFindNoLineInAnOverloadKeepThePace) {
  fake::World world(1);
  Admission admission(world.boot(NodeId(1)), [](auto /*number*/, auto /*verdict*/) {});
  const Admission::Key key(flow_of(PrincipalId(1), "risk", 0), kDeadline);
  ASSERT_EQ(admission.arrive(key, 0, kDeadline), Admission::Verdict::start);
  for (int reviews = 0; reviews < 10; ++reviews) {
    world.run_for(10ms);
    admission.review();
  }
  admission.leave(key, 0, {Window::Ending::Kind::finished});
  admission.note_refusal(key);

  int started = 0;
  for (Admission::Number number = 1; number <= 60; ++number)
    started += admission.arrive(key, number, kDeadline) == Admission::Verdict::start ? 1 : 0;
  EXPECT_GT(started, 0);
  EXPECT_LT(started, 16) << "a window of 64 turns over in ten reviews";
}

TEST_P(AdmissionTest, NothingIsRefusedBelowTheCapacity) {
  run(0.2 * capacity_, 1s);
  EXPECT_EQ(run(0.9 * capacity_, 5s).refused, 0);
}

TEST_P(AdmissionTest, AnOverloadKeepsTheGoodputAndIsRefusedQuicklyUntilItEnds) {
  for (const double times : {1.5, 3.0, 10.0}) {
    SCOPED_TRACE(times);
    run(capacity_ / 3, 2s);
    const Tally storm = run(times * capacity_, 5s);
    EXPECT_GT(storm.on_time, 0.97 * 5 * capacity_);
    EXPECT_LT(storm.refused_late, storm.refused / 100);
    run(capacity_ / 3, 500ms);
    EXPECT_EQ(run(capacity_ / 3, 1s).refused, 0);
  }
}

TEST_P(AdmissionTest, BatchesAreServedAgainAfterAnOutage) {
  for (const auto& [calls, every] : {std::pair(20, 100ms), {20, 250ms}, {20, 500ms}, {60, 500ms}, {150, 900ms}}) {
    for (const double rate : {0, 20}) {
      SCOPED_TRACE(fmt::format("{} each {} ms, and {} a second", calls, every / 1ms, rate));
      world_.run_for(3s);
      ASSERT_EQ(run_batches(calls, every, 2s, rate).refused, 0);
      stall(20s);
      ASSERT_GT(run_batches(calls, every, 22s, rate).refused, 0);
      EXPECT_EQ(run_batches(calls, every, 3s, rate).refused, 0);
    }
  }
}

TEST_P(AdmissionTest, BatchesAreServedAgainAfterAStorm) {
  ASSERT_GT(run_batches(20, 500ms, 20s, 1.5 * capacity_).refused, 0);
  run_batches(20, 500ms, 2s);
  EXPECT_EQ(run_batches(20, 500ms, 3s).refused, 0);
}

TEST_P(AdmissionTest, AThinSteadyFlowIsServedAgainAfterAnOutage) {
  retries_early_ = true;
  stall(15s);
  ASSERT_GT(run(60, 16s).refused, 0);
  EXPECT_EQ(run(60, 10s).refused, 0);
}

TEST_P(AdmissionTest, AStormInBatchesStartsNoCallTooLate) {
  for (const Duration every : {200ms, 500ms, 900ms}) {
    SCOPED_TRACE(every / 1ms);
    run_batches(static_cast<int>(3 * capacity_ * every / 1s), every, 5s);
    world_.run_for(2s);
    const Tally storm = tallies_[PrincipalId(1)];
    EXPECT_GT(storm.on_time, 0.99 * (storm.offered - storm.refused));
  }
}

TEST_P(AdmissionTest, AStormOfRetriesLosesItsLineWithinASecond) {
  retries_early_ = true;
  run(capacity_ / 3, 2s);
  run(3 * capacity_, 1500ms);
  const Tally storm = run(3 * capacity_, 2s);
  EXPECT_GT(storm.on_time, 0.97 * 2 * capacity_);
  EXPECT_LT(storm.slowest / 1ms, 400);
}

TEST_P(AdmissionTest, ASpikeWaitsItsTurn) {
  run(0.6 * capacity_, 2s);
  EXPECT_EQ(run(1.8 * capacity_, 500ms).refused, 0);
  EXPECT_EQ(run(0.6 * capacity_, 2s).refused, 0);
}

TEST_P(AdmissionTest, AFailoverRefusesNothing) {
  run(capacity_ / 3, 2s);
  stall(450ms);
  EXPECT_EQ(run(capacity_ / 3, 2s).refused, 0);
}

TEST_P(AdmissionTest, NorDoesOneThatTakesNearlyAllOfTheDeadline) {
  run(capacity_ / 3, 2s);
  stall(620ms);
  EXPECT_EQ(run(capacity_ / 3, 2s).refused, 0);
}

TEST_P(AdmissionTest, NorDoesAStandInThatIsSlowForItsFirstSeconds) {
  run(0.7 * capacity_, 2s);
  for (Duration at{}; at < 2500ms; at += 10ms) world_.after(at, [this] { stall(4400us); });
  const Tally slow = run(0.7 * capacity_, 6s);
  EXPECT_EQ(slow.refused, 0);
  EXPECT_LT(slow.slowest, kDeadline);
}

TEST_P(AdmissionTest, AGreedyPrincipalLeavesAModestOneItsCalls) {
  run(capacity_ / 5, 2s);
  offer(5 * capacity_, 6s, PrincipalId(2));
  const Tally modest = run(capacity_ / 5, 6s);
  EXPECT_LE(modest.refused, modest.offered / 1000);
}

TEST_P(AdmissionTest, CallsThatWaitForAColdHostDoNotShutOutTheOthers) {
  for (const std::uint64_t percent : {50, 75}) {
    for (const Duration straggle : {500ms, 2000ms}) {
      SCOPED_TRACE(fmt::format("{}% wait for {} ms", percent, straggle / 1ms));
      straggling_percent_ = 0;
      run(capacity_ / 5, 3s);
      straggling_percent_ = percent;
      straggle_ = straggle;
      const Tally cold = run(capacity_ / 5, 4s);
      EXPECT_LE(cold.refused, cold.offered / 100);
    }
  }
}

TEST_P(AdmissionTest, StragglersDoNotOpenTheDoorToAStorm) {
  straggling_percent_ = 10;
  straggle_ = 2s;
  run(capacity_ / 3, 2s);
  EXPECT_GT(run(3 * capacity_, 4s).on_time, 0.85 * 4 * capacity_);
}

TEST_P(AdmissionTest, TheLinesAreBounded) {
  world_.limits().running_calls = 10;
  stall(1s);
  const Tally tally = run(100'000, 10ms);
  EXPECT_EQ(tally.offered - tally.refused, 64 + 10);
}

INSTANTIATE_TEST_SUITE_P(Seeds, AdmissionTest, testing::Range<std::uint64_t>(1, 21));

}  // namespace
}  // namespace th
