#include "call/admission.h"

#include <gmock/gmock.h>

#include <cmath>

#include "base/metrics.h"
#include "call/repeats.h"
#include "fake/world.h"

namespace th {
namespace {

constexpr Duration kDeadline = 800ms;
constexpr PrincipalId kAnn{1};

// One principal's calls to one route.
struct Source {
  auto operator<=>(const Source&) const = default;

  PrincipalId principal = kAnn;
  std::uint32_t route = 0;
  int weight = 1;      // Each takes as long as this many usual calls.
  bool hangs = false;  // Outside the queue, until its deadline.
  Duration deadline = kDeadline;
  Duration fails_after{};
  Duration detour{};  // Outside the queue.
};

// One door in front of one queue, which serves `capacity` usual calls a second after a round trip. The seed draws both.
// The queue heeds no priorities, as a full loop or a host of 0.8.0 does not.
class AdmissionTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  struct Tally {
    double offered = 0;
    double on_time = 0;
    double refused = 0;
    double refused_early = 0;  // Before the deadline.
    double repeats_started = 0;
    Duration slowest{};
  };

  AdmissionTest() {
    world_.limits().http_connections = 1'000'000;
    review();
  }

  void offer(double rate, Duration length, Source source = {}) {
    for (double at_s = 0;;) {
      at_s -= std::log(static_cast<double>(world_.random().between(1, 1'000'000)) / 1e6) / rate;
      if (at_s >= std::chrono::duration<double>(length).count()) return;
      world_.after(Duration(std::llround(at_s * 1e6)), [this, source] { arrive(source); });
    }
  }

  Tally run(double rate, Duration length) {
    tallies_.clear();
    offer(rate, length);
    world_.run_for(length);
    return tallies_[{}];
  }

  // Counts what becomes of these calls, and of no earlier ones.
  Tally run_out(double rate, Duration length) {
    first_counted_ = calls_.size();
    run(rate, length);
    world_.run_for(kDeadline);
    first_counted_ = 0;
    return tallies_[{}];
  }

  // As a dashboard's panels do, beside `rate` single calls a second.
  Tally run_batches(int calls, Duration every, Duration length, double rate = 0) {
    tallies_.clear();
    if (rate > 0) offer(rate, length);
    for (Duration at{}; at < length; at += every) {
      for (int call = 0; call < calls; ++call) arrive({});
      world_.run_for(every);
    }
    return tallies_[{}];
  }

  void stall(Duration length) { free_at_ = std::max(free_at_, world_.elapsed()) + length; }

  fake::World world_{GetParam()};
  const double capacity_ = static_cast<double>(world_.random().between(1000, 10'000));
  const Duration round_trip_ = world_.random().between(2ms, 60ms);
  std::map<Source, Tally> tallies_;
  std::uint64_t straggling_percent_ = 0;  // These calls wait for `straggle_` more, outside the queue.
  Duration straggle_{};
  std::uint64_t unlucky_hosts_ = 0;     // Each 200 ms, another of so many holds up the calls by 100 to 300 ms.
  bool queue_is_one_hosts_ = false;     // Of hundreds.
  bool repeats_refused_calls_ = false;  // Once, under the same key.
  bool repeats_are_known_ = true;       // They are not if they come through a door that has not been told.

 private:
  using Ending = Admission::Ending;
  struct Call {
    Source source;
    Duration due;
    std::uint32_t lot = 0;
    bool is_repeat = false;
    bool is_waiting = true;
  };

  void review() {
    admission_.review();
    world_.after(10ms, [this] { review(); });
  }

  Tally& tally_of(Admission::Number number) {
    return number >= first_counted_ ? tallies_[calls_[number].source] : uncounted_;
  }

  void arrive(Source source) { send({source, world_.elapsed(), static_cast<std::uint32_t>(world_.random().next())}); }

  void send(const Call& call) {
    const Admission::Number number = calls_.size();
    calls_.push_back(call);
    tally_of(number).offered += call.is_repeat ? 0 : 1;
    const Source& source = call.source;
    admission_.arrive({flow_of(source.principal, "risk", source.route), source.deadline}, number, source.deadline,
                      repeats_.is_repeat(call.lot) ? Admission::kLotOfARepeat : call.lot);
    if (!calls_[number].is_waiting) return;
    if (repeats_refused_calls_ && repeats_are_known_) repeats_.note_waiting(call.lot);
    world_.after(source.deadline, [this, number] { follow(number, std::nullopt); });
  }

  void follow(Admission::Number number, std::optional<Priority> priority) {
    if (!std::exchange(calls_[number].is_waiting, false)) return;
    priority ? start(number) : refuse(number);
  }

  void refuse(Admission::Number number) {
    const Call call = calls_[number];
    admission_.leave(number, {});
    if (call.is_repeat) return;
    ++tally_of(number).refused;
    tally_of(number).refused_early += world_.elapsed() < call.due + call.source.deadline ? 1 : 0;
    if (repeats_refused_calls_) send({call.source, world_.elapsed(), call.lot, /*is_repeat=*/true});
  }

  void start(Admission::Number number) {
    const Call call = calls_[number];
    const Duration work(std::llround(call.source.weight * 1e6 / capacity_));
    const Duration time_left = call.due + call.source.deadline - world_.elapsed();
    tally_of(number).repeats_started += call.is_repeat ? 1 : 0;
    const auto time_out = [this, number] { admission_.leave(number, {Ending::Kind::timed_out}); };
    if (call.source.fails_after != 0us)
      return world_.after(call.source.fails_after,
                          [this, number] { admission_.leave(number, {Ending::Kind::failed}); });
    if (call.source.hangs) return world_.after(time_left, time_out);
    stall(work);
    const Duration queue = free_at_ - world_.elapsed();
    Duration takes = queue + round_trip_ + call.source.detour;
    if (straggling_percent_ > 0 && world_.random().between(1, 100) <= straggling_percent_) {
      takes += straggle_;
      if (takes > time_left) return world_.after(time_left, time_out);
    }
    Ending ending{Ending::Kind::finished, work, true, std::max(work - 100us, 0us), queue - work};
    if (queue_is_one_hosts_) std::tie(ending.last_host, ending.lag) = std::pair(NodeId(1), queue - work);
    if (unlucky_hosts_ > 0) {
      const Duration lag = world_.random().between(100ms, 300ms);
      ending.last_host = NodeId(static_cast<std::uint32_t>(world_.elapsed() / 200ms % unlucky_hosts_ + 1));
      takes += ending.lag = lag;
    }
    world_.after(takes, [this, call, number, ending] {
      Tally& tally = tally_of(number);
      tally.on_time += !call.is_repeat && world_.elapsed() - call.due <= call.source.deadline ? 1 : 0;
      tally.slowest = std::max(tally.slowest, world_.elapsed() - call.due);
      admission_.leave(number, ending);
    });
  }

  Env& env_ = world_.boot(NodeId(1));
  Admission admission_{env_, std::bind_front(&AdmissionTest::follow, this)};
  Repeats repeats_{env_.loop, [](const std::vector<Repeats::Mark>& /*marks*/) {}};
  std::vector<Call> calls_;
  Admission::Number first_counted_ = 0;
  Tally uncounted_;
  Duration free_at_{};
};

// A door whose calls end when the test says so.
class Door : public testing::Test {
 protected:
  using Number = Admission::Number;

  Number send(Admission::Key key, Duration time_left = kDeadline) {
    admission_.arrive(key, ++last_, time_left, 0);
    return last_;
  }
  void finish(Number number, Duration cpu = 900us, Duration host_queue = {}) {
    admission_.leave(number, {Admission::Ending::Kind::finished, cpu, true, cpu, host_queue});
  }
  void pass(Duration time) {
    for (Duration at{}; at < time; at += 10ms) {
      world_.run_for(10ms);
      admission_.review();
    }
  }
  // Of 60 that come at once, and find no line.
  std::size_t started_in_an_overload_of_calls_that_take(Duration time) {
    for (int call = 0; call < 65; ++call) send(key_);
    admission_.leave(last_, {});
    pass(time);
    for (Number number = 1; number < last_; ++number) finish(number);
    pass(10ms);
    started_.clear();
    for (int call = 0; call < 60; ++call) send(key_);
    return started_.size();
  }

  const Admission::Key key_{flow_of(kAnn, "risk", 0), kDeadline};
  fake::World world_{1};
  std::map<Number, Priority> started_;
  std::vector<Number> shed_;
  Env& env_ = world_.boot(NodeId(1));
  Admission admission_{env_, [this](Number number, std::optional<Priority> priority) {
                         if (priority) return void(started_[number] = *priority);
                         shed_.push_back(number);
                         admission_.leave(number, {});
                       }};
  Number last_ = 0;
};

TEST_F(Door, CallsWithListsStartWhileTheRoutesOthersHang) {
  for (int call = 0; call < 1000; ++call) send({key_.flow, kDeadline, 100});
  pass(500ms);
  EXPECT_FALSE(started_.contains(send({key_.flow, kDeadline, 150})));
  EXPECT_TRUE(started_.contains(send({key_.flow, kDeadline, 1000})));
}

TEST_F(Door, ManyPrincipalsGetNoLargerBurstThanOne) {
  for (std::uint32_t call = 0; call < 1000; ++call) send({flow_of(PrincipalId(call % 50), "risk", call), kDeadline});
  EXPECT_EQ(started_.size(), 64);
}

TEST_F(Door, ABurstOfExpensiveCallsIsAsLongAsOneTarget) {
  finish(send(key_), 50ms);
  pass(2s);
  started_.clear();
  for (int call = 0; call < 100; ++call) send(key_);
  EXPECT_EQ(started_.size(), 5);
}

TEST_F(Door, AKindThatHasOnlyAStragglerIsNotForgotten) {
  world_.limits().running_calls = 1;
  const Number straggler = send(key_);
  world_.run_for(300ms);
  finish(send(key_));
  pass(10ms);
  for (std::uint32_t route = 1; route < 10; ++route) finish(send({flow_of(kAnn, "risk", route), kDeadline}));
  admission_.leave(straggler, {});
  EXPECT_EQ(started_.at(send(key_)).cost_us, 1000);
}

TEST_F(Door, ACallThatPassedAHostsQueueMakesNoStragglers) {
  for (const Duration host_queue : {200ms, 0ms}) {
    send(key_);
    world_.run_for(200ms);
    finish(send(key_), 900us, host_queue);
    pass(10ms);
    const double stragglers = env_.metrics.counter("straggling_calls_total", "").Value();
    EXPECT_EQ(stragglers, host_queue == 0ms ? 2 : 0);
  }
}

TEST_F(Door, CallsThatFindNoLineInAnOverloadKeepThePace) {
  EXPECT_THAT(started_in_an_overload_of_calls_that_take(130ms), testing::AllOf(testing::Gt(0), testing::Lt(16)))
      << "a window of 64 turns over in 13 reviews";
}

TEST_F(Door, QuickCallsPassThatPaceByHalfAWindow) { EXPECT_EQ(started_in_an_overload_of_calls_that_take(100ms), 32); }

TEST_F(Door, AModestPrincipalAndACheapCallAreDueSooner) {
  const Admission::Key other(flow_of(PrincipalId(2), "risk", 0), kDeadline);
  const Admission::Key expensive(flow_of(PrincipalId(3), "risk", 0), kDeadline);
  finish(send(expensive), 30ms);
  for (int call = 0; call < 50; ++call) send(key_);
  const Priority greedy = started_.at(last_);
  const Priority modest = started_.at(send(other));
  EXPECT_GT(modest.lead_us, greedy.lead_us + 40'000);
  EXPECT_GT(modest.lead_us, started_.at(send(expensive)).lead_us + 120'000);
}

TEST_F(Door, OneColdCallIsSoonForgotten) {
  finish(send(key_), 500ms);
  for (int call = 0; call < 3; ++call) finish(send(key_));
  EXPECT_LT(started_.at(send(key_)).cost_us, 5000);
}

TEST_F(Door, ScansOfAMinuteKeepNoOtherPrincipalWaiting) {
  const auto analyst = [](std::uint32_t number) {
    return Admission::Key(flow_of(PrincipalId(10 + number), "sql", 0), 60s, 0, /*query=*/true);
  };
  for (int call = 0; call < 100; ++call) send(analyst(0), 60s);
  pass(1s);
  EXPECT_LE(started_.size(), 10);
  for (std::uint32_t number = 1; number < 50; ++number) EXPECT_TRUE(started_.contains(send(analyst(number), 60s)));
  for (int call = 0; call < 60; ++call) EXPECT_TRUE(started_.contains(send(key_)));
}

TEST_F(Door, ThePrincipalWithTheMostWaitingGivesUpItsOldestConnection) {
  world_.limits().http_connections = 40;
  const Admission::Key other(flow_of(PrincipalId(2), "risk", 0), kDeadline);
  for (int call = 0; call < 64; ++call) send(key_);
  for (int call = 0; call < 5; ++call) send(other);
  const Number oldest = last_ + 1;
  for (int call = 0; call < 30; ++call) send(key_);
  admission_.free_a_connection();
  EXPECT_TRUE(shed_.empty()) << "none has waited long";
  world_.run_for(400ms);
  send(other);
  admission_.free_a_connection();
  EXPECT_EQ(shed_, std::vector({oldest, oldest + 1}));
}

TEST_P(AdmissionTest, NothingIsRefusedBelowTheCapacity) {
  run(0.2 * capacity_, 1s);
  EXPECT_EQ(run(0.9 * capacity_, 5s).refused, 0);
}

TEST_P(AdmissionTest, AnOverloadKeepsTheGoodputAndItsRefusalsAreHeld) {
  for (const double times : {1.5, 3.0, 10.0}) {
    SCOPED_TRACE(times);
    run(capacity_ / 3, 2s);
    const Tally storm = run(times * capacity_, 5s);
    EXPECT_GT(storm.on_time, 0.97 * 5 * capacity_);
    EXPECT_EQ(storm.refused_early, 0);
    run(capacity_ / 3, 500ms);
    EXPECT_EQ(run_out(capacity_ / 3, 1s).refused, 0);
  }
}

TEST_P(AdmissionTest, BatchesAreServedAgainAfterAnOutage) {
  for (const auto& [calls, every] : {std::pair(20, 100ms),
                                     {20, 120ms},
                                     {60, 120ms},
                                     {20, 130ms},
                                     {20, 250ms},
                                     {20, 500ms},
                                     {60, 500ms},
                                     {150, 900ms}}) {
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
  repeats_refused_calls_ = true;
  stall(15s);
  ASSERT_GT(run(60, 16s).refused, 0);
  EXPECT_EQ(run(60, 10s).refused, 0);
}

TEST_P(AdmissionTest, AStormInBatchesStartsNoCallTooLate) {
  for (const Duration every : {200ms, 500ms, 900ms}) {
    SCOPED_TRACE(every / 1ms);
    run_batches(static_cast<int>(3 * capacity_ * every / 1s), every, 5s);
    world_.run_for(2s);
    const Tally storm = tallies_[{}];
    EXPECT_GT(storm.on_time, 0.99 * (storm.offered - storm.refused));
  }
}

TEST_P(AdmissionTest, AStormOfRetriesLosesItsLineWithinASecond) {
  repeats_refused_calls_ = true;
  run(capacity_ / 3, 2s);
  run(3 * capacity_, 1500ms);
  const Tally storm = run(3 * capacity_, 2s);
  EXPECT_GT(storm.on_time, 0.97 * 2 * capacity_);
  EXPECT_LT(storm.slowest / 1ms, 400);
}

TEST_P(AdmissionTest, RepeatsThatAreNotKnownTakeLittleOfTheHostsTime) {
  repeats_refused_calls_ = true;
  repeats_are_known_ = false;
  run(capacity_ / 3, 2s);
  run(3 * capacity_, 4s);
  const Tally storm = run(3 * capacity_, 2s);
  EXPECT_GT(storm.on_time, 0.95 * 2 * capacity_);
  EXPECT_LT(storm.repeats_started, 0.05 * storm.on_time);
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

TEST_P(AdmissionTest, TheWindowIsBackAtOnceAfterAHostsSpellThoughCallsAreNeverQuick) {
  const Source far{.detour = 150ms - round_trip_};
  offer(capacity_ / 3, 10s, far);
  world_.run_for(4s);
  for (Duration at{}; at < 1500ms; at += 10ms) world_.after(at, [this] { stall(9ms); });
  world_.run_for(2s + kDeadline);
  const double refused = tallies_[far].refused;
  world_.run_for(4s);
  EXPECT_GT(refused, 0);
  EXPECT_EQ(tallies_[far].refused, refused);
}

TEST_P(AdmissionTest, AGreedyPrincipalLeavesAModestOneItsCalls) {
  run(capacity_ / 5, 2s);
  offer(5 * capacity_, 6s, {PrincipalId(2)});
  const Tally modest = run_out(capacity_ / 5, 6s);
  EXPECT_GE(modest.on_time, 0.999 * modest.offered);
}

TEST_P(AdmissionTest, FiftyPrincipalsWithExpensiveCallsKeepTheGoodputAndLeaveAModestOneItsCalls) {
  const int weight = static_cast<int>(capacity_ / 20);
  const auto offer_each = [&](double rate, Duration length) {
    for (std::uint32_t each = 2; each < 52; ++each) offer(rate / 50, length, {PrincipalId(each), 0, weight});
  };
  offer_each(10, 30s);
  run(10, 30s);
  offer_each(200, 10s);
  const Tally modest = run_out(10, 10s);
  EXPECT_EQ(modest.on_time, modest.offered);
  double on_time = -modest.on_time;
  for (const auto& [source, tally] : tallies_) on_time += tally.on_time;
  EXPECT_GT(on_time, 0.95 * 10 * 20);
}

TEST_P(AdmissionTest, CallsThatTakeHalfOfTheirDeadlineKeepTheGoodput) {
  const Source slow{kAnn, 1, static_cast<int>(0.4 * capacity_)};
  // The first calls are let in on a guess, and this queue, unlike a host's, does not drop those that are overdue.
  offer(25, 30s, slow);
  world_.run_for(15s);
  tallies_.clear();
  world_.run_for(15s);
  EXPECT_GT(tallies_[slow].on_time, 0.9 * 15s / (400ms + round_trip_)) << "they run one at a time";
}

TEST_P(AdmissionTest, PrincipalsGetEqualSharesOfCpuWhateverTheirCallsCostAndHoweverManyRoutesTheyUse) {
  const Source heavy{PrincipalId(2), 0, 20};
  offer(capacity_ / 10, 6s, heavy);
  for (std::uint32_t route = 1; route < 10; ++route) offer(capacity_ / 5, 6s, {kAnn, route});
  run(capacity_ / 5, 2s);
  run(capacity_ / 5, 4s);
  EXPECT_NEAR(20 * tallies_[heavy].on_time / (4 * capacity_), 0.5, 0.1);
}

TEST_P(AdmissionTest, APrincipalsExpensiveCallsAreShedFirst) {
  const Source heavy{kAnn, 1, 20};
  offer(capacity_ / 100, 2s, heavy);
  run(capacity_ / 2, 2s);
  offer(capacity_ / 4, 5s, heavy);
  const Tally cheap = run_out(capacity_ / 2, 5s);
  EXPECT_GE(cheap.on_time, 0.999 * cheap.offered);
  EXPECT_GT(20 * tallies_[heavy].on_time, 0.45 * 5 * capacity_);
}

TEST_P(AdmissionTest, CallsThatHangShutOutNoOtherKind) {
  for (const Duration deadline : {1ms, 800ms, 5000ms}) {
    SCOPED_TRACE(deadline / 1ms);
    run(capacity_ / 3, 2s);
    offer(capacity_, 5s, {.route = 1, .hangs = true, .deadline = deadline});
    const Tally others = run_out(capacity_ / 3, 5s);
    EXPECT_EQ(others.on_time, others.offered);
  }
}

TEST_P(AdmissionTest, NorOneThatIsNotQuick) {
  const Source slow{.route = 2, .detour = 130ms};
  for (const PrincipalId principal : {kAnn, PrincipalId(2)}) {
    for (const Duration fails_after : {0ms, 500ms}) {
      for (const double rate : {3, 200}) {
        SCOPED_TRACE(fmt::format("{} a second, beside failures after {} ms", rate, fails_after / 1ms));
        offer(500, 12s, {.principal = principal, .route = 1, .hangs = true, .fails_after = fails_after});
        offer(rate, 12s, slow);
        world_.run_for(3s);
        tallies_.clear();
        world_.run_for(12s);
        EXPECT_EQ(tallies_[slow].refused, 0);
        EXPECT_LE(tallies_[slow].slowest, kDeadline);
      }
    }
  }
}

TEST_P(AdmissionTest, AKindThatWasStuckInAnOutageLeavesThoseThatStaySo) {
  offer(500, 20s, {.route = 1, .hangs = true});
  straggling_percent_ = 100;
  straggle_ = 1h;
  ASSERT_GT(run(capacity_ / 3, 10s).refused, 0);
  straggling_percent_ = 0;
  run(capacity_ / 3, 3s);
  EXPECT_EQ(run_out(capacity_ / 3, 2s).refused, 0);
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

TEST_P(AdmissionTest, BadMomentsOfEverOtherHostsAreNoOverload) {
  unlucky_hosts_ = 300;
  run(capacity_ / 3, 8s);
  const Tally peak = run_out(capacity_ / 3, 2s);
  EXPECT_EQ(peak.on_time, peak.offered);
  run(2 * capacity_, 3s);
  EXPECT_GT(run(2 * capacity_, 1s).on_time, 0.9 * capacity_) << "a true one keeps the goodput";
}

TEST_P(AdmissionTest, NorAreThoseOfOneHostWhileNoMoreCallsComeThanBefore) {
  const Source far{.detour = 120ms - round_trip_};
  offer(capacity_ / 3, 9s, far);
  world_.run_for(3s);
  unlucky_hosts_ = 1;
  world_.run_for(2s);
  tallies_.clear();
  world_.run_for(5s);
  EXPECT_GT(tallies_[far].offered, 0);
  EXPECT_EQ(tallies_[far].refused, 0);
  EXPECT_LT(tallies_[far].slowest, kDeadline);
}

TEST_P(AdmissionTest, TheQueueOfOneHostIs) {
  queue_is_one_hosts_ = true;
  run(capacity_ / 3, 2s);
  run(2 * capacity_, 2s);
  const Tally storm = run(2 * capacity_, 1s);
  EXPECT_GT(storm.on_time, 0.97 * capacity_);
  EXPECT_LT(storm.slowest, 400ms);
}

TEST_P(AdmissionTest, StragglersDoNotOpenTheDoorToAStorm) {
  straggling_percent_ = 10;
  straggle_ = 2s;
  run(capacity_ / 3, 2s);
  EXPECT_GT(run(3 * capacity_, 4s).on_time, 0.85 * 4 * capacity_);
}

INSTANTIATE_TEST_SUITE_P(Seeds, AdmissionTest, testing::Range<std::uint64_t>(1, 21));

}  // namespace
}  // namespace th
