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

TEST_F(SlowOrders, AFunctionThatIsTooSlowForItsEdgesCostsNoCall) {
  const Job job = Host::job_for(kSums, R"("k":2)");
  host_.keep_sums(job);
  let_each_invocation_take(100ms);
  for (int call = 0; call < 7; ++call) EXPECT_EQ(verdict(run(job, 250ms)), "answered");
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

TEST_F(SlowOrders, AFirstScanRestsWhileNobodyWaitsAndRetriesFinishIt) {
  host_.world().limits().block_rows = host_.world().limits().memory_table_rows = 256;
  for (int row = 0; row < 3000; ++row) host_.insert(0);
  Job job = Host::job_for(kSums, R"("k":1)");
  job.ranks.clear();
  job.orderings = {{.keep = 3, .ascending = true}};
  static int turns;
  turns = 0;
  guest_meter = [](std::string_view /*input*/, bool reads_rows) {
    turns += reads_rows ? 1 : 0;
    if (reads_rows) fake::Cpu::spend(150ms);
  };
  bool is_answered = false;
  int tries = 0;
  for (; !is_answered; ++tries) {
    ASSERT_LT(tries, 10);
    host_.order(job, 100ms, /*plain=*/false,
                [&](const OrderRun::Outcome& outcome) { is_answered |= outcome.reused && outcome.disclosure; });
    host_.world().run_for(100ms + 1s);
    const int turns_by_then = turns;
    host_.world().run_for(3s);
    ASSERT_EQ(turns, turns_by_then) << "try " << tries;
  }
  EXPECT_GT(tries, 2);
}

}  // namespace
}  // namespace th
