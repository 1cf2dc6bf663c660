// Orders that no retry would get answered, if the host learnt nothing from the last.

#include "fake/cpu.h"
#include "sandbox/meter.h"
#include "shard/host/test_host.h"

namespace th {
namespace {

using namespace rig::shard;  // NOLINT(google-build-using-namespace)

constexpr std::uint32_t kSums = 1;
constexpr std::uint32_t kEndless = 6;

class SlowOrders : public testing::Test {
 protected:
  void SetUp() override {
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
    GTEST_SKIP() << "the sanitizers do not follow the simulator's switches between stacks";
#endif
    host_.world().limits().slice_rows = 32;
  }
  void TearDown() override {
    guest_meter = nullptr;
    host_.world().run_for(1h);
  }

  static void let_each_invocation_take(Duration time) {
    cost = time;
    guest_meter = [](std::string_view /*input*/, bool reads_rows) {
      if (reads_rows) fake::Cpu::spend(cost);
    };
  }
  OrderRun::Outcome run(const Job& job, Duration time_allowed, bool plain = false) {
    return host_.world().await<OrderRun::Outcome>([&](auto done) { host_.order(job, time_allowed, plain, done); });
  }
  static std::string verdict(const OrderRun::Outcome& outcome) {
    return outcome.disclosure ? "answered" : outcome.disclosure.error().reason;
  }

  static inline Duration cost;
  Host host_{1, /*cores=*/1, /*row_cache_bytes=*/1};
};

TEST_F(SlowOrders, AFamilyWhoseSlicesTakeTooLongGivesWayToThePlainRun) {
  const Job job = Host::job_for(kSums, R"("k":2)");
  // Each order would make the slices of many blocks by itself.
  host_.world().limits().slice_rows = 2048;
  host_.world().limits().block_rows = host_.world().limits().memory_table_rows = 64;
  for (int row = 0; row < 2000; ++row) host_.insert(0);
  let_each_invocation_take(100ms);
  ASSERT_FALSE(run(job, 1min).reused);
  for (int lost = 0; lost < 2; ++lost) ASSERT_EQ(verdict(run(job, 250ms)), "slow_partitions");
  for (int later = 0; later < 5; ++later) EXPECT_EQ(verdict(run(job, 250ms)), "answered");
}

// Scans would only fill the cores further.
TEST_F(SlowOrders, AFamilyThatIsLateFromWaitingInTheQueueKeepsItsSlices) {
  const Job job = Host::job_for(kSums, R"("k":2)");
  host_.world().limits().slice_rows = 2048;
  host_.world().limits().block_rows = host_.world().limits().memory_table_rows = 64;
  for (int row = 0; row < 2000; ++row) host_.insert(0);
  let_each_invocation_take(100ms);
  ASSERT_FALSE(run(job, 1min).reused);
  for (int lost = 0; lost < 2; ++lost) {
    const auto late = [&](auto done) { host_.order(job, 250ms, /*plain=*/false, done, /*queued=*/2s); };
    ASSERT_EQ(verdict(host_.world().await<OrderRun::Outcome>(late)), "slow_partitions");
  }
  EXPECT_TRUE(run(job, 1min).reused);
}

TEST_F(SlowOrders, AFewSlowSlicesCostNoCall) {
  const Job job = Host::job_for(kSums, R"("k":2)");
  let_each_invocation_take(100ms);
  for (int call = 0; call < 7; ++call) EXPECT_EQ(verdict(run(job, 250ms)), "answered");
}

TEST_F(SlowOrders, SlicesThatNobodyWantsAnyMoreHoldUpNoOthers) {
  const auto job_with = [](int k) {
    return Host::job_for(kSums, fmt::format(R"("k":{},"most":{})", k, 1'000'000 + k));  // A family of its own.
  };
  for (int row = 0; row < 10'000; ++row) host_.insert(0);
  let_each_invocation_take(1ms);
  for (int k = 2; k < 42; ++k) {
    for (int repeat = 0; repeat < 2; ++repeat) host_.order(job_with(k), 10s, false, [](const OrderRun::Outcome&) {});
  }
  host_.world().run_for(15s);
  ASSERT_GE(host_.count("slice_waits_total"), 80);
  EXPECT_TRUE(run(job_with(1), 10s).reused);
}

TEST_F(SlowOrders, AFunctionThatPassesItsCapOnColdBlocksIsToldSoInTheEnd) {
  Job job = Host::job_for(kEndless, R"("k":1,"lowest_grade":1,"lightest":-9)");
  job.budget.cpu_ms = 20;
  let_each_invocation_take(450ms);
  host_.world().limits().block_rows = host_.world().limits().memory_table_rows = 256;
  for (int row = 0; row < 3000; ++row) host_.insert(0);
  host_.make_cold();
  EXPECT_EQ(verdict(run(job, 800ms, /*plain=*/true)), "slow_partitions");
  for (int later = 0; later < 2; ++later) EXPECT_EQ(verdict(run(job, 800ms, /*plain=*/true)), "cpu");
}

TEST(Families, WithLongListsAreForgottenBeforeTheyFillTheMemory) {
  for (const std::size_t length : {10, 50'000}) {
    Host host(1);
    host.world().limits().slice_rows = 1024;
    const auto ask = [&](const Job& job) {
      host.world().run_for(1ms);
      return host.world().await<OrderRun::Outcome>([&](auto done) { host.order(job, 1min, false, done); });
    };
    const Job first = Host::job_for(kSums, R"("k":2)");
    for (int repeat = 0; repeat < 3; ++repeat) ask(first);
    for (std::int64_t list = 0; list < 40; ++list) {
      std::vector<std::int64_t> amounts(length);
      std::iota(amounts.begin(), amounts.end(), list);
      Job job = first;
      job.inputs[0].filters.push_back({ColumnId(4), abi::Compare::in, std::move(amounts)});
      for (int repeat = 0; repeat < 2; ++repeat) ask(job);
    }
    EXPECT_EQ(ask(first).cached_rows > 0, length == 10);
  }
}

}  // namespace
}  // namespace th
