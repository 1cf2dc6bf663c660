#include "shard/host/order_runner.h"

#include "fake/cpu.h"
#include "partial/protocol.h"
#include "sandbox/meter.h"
#include "shard/host/test_host.h"

namespace th {
namespace {

using namespace rig::shard;  // NOLINT(google-build-using-namespace)

constexpr std::uint32_t kRoutes = 5;
constexpr std::uint32_t kMixed = 4;
constexpr int kFilterKinds = 8;

std::string random_filter(Host& host, std::int64_t kind) {
  switch (kind) {
    case 0:
      return fmt::format(R"(,"least":{})", host.below(40) - 20);
    case 1:
      return fmt::format(R"(,"least":{},"most":{})", host.below(15) - 20, host.below(25) - 6);
    case 2:
      return fmt::format(R"(,"lowest_grade":{})", host.below(120) - 20);
    case 3:
      return fmt::format(R"(,"lightest":{})", static_cast<double>(host.below(16) - 10) / 4);
    case 4:
      return fmt::format(R"(,"label":"{}")", host.below(6));
    case 5:
      return fmt::format(R"(,"exact_grade":{})", host.below(2));
    case 6:
      return fmt::format(R"(,"label":"1","lowest_grade":{})", host.below(50));
    default:
      return "";
  }
}

std::string random_window(Host& host) {
  std::string text = fmt::format(R"("k":{})", host.random().chance(0.9) ? 2 : 40);
  if (host.random().chance(0.98)) text += fmt::format(R"(,"from":{})", host.clock() - kSpan / 2 - host.below(kSpan));
  if (host.random().chance(0.7)) text += fmt::format(R"(,"to":{})", host.clock() + 10 - host.below(30));
  return text;
}

std::uint64_t seeds_or(std::uint64_t usual) {
  const char* const seeds = std::getenv("TH_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  return seeds != nullptr ? std::stoull(seeds) : usual;
}

// So that three small partitions get a copy of their recent rows, with several layers.
void copy_recent_rows(Host& host) {
  Limits& limits = host.world().limits();
  limits.scan_slice = 60ms;
  limits.recent_rows_from_partitions = 2;
  limits.block_rows = host.random().one_of<std::uint32_t>({256, 256, 2048});
}

// Of the rows that matched, those that the function did not get.
std::uint64_t spared_rows(const OrderRun::Outcome& outcome) {
  std::uint64_t rows = 0;
  for (const CoveredDetail& detail : outcome.details) rows += detail.rows - std::min(detail.rows, detail.read_rows);
  return rows;
}

// Runs the job until it spares the function some rows, and says whether it came to that.
bool reaches_reuse(Host& host, const Job& job, int orders = 60) {
  for (int i = 0; i < orders; ++i) {
    if (spared_rows(host.expect_same_with_runner(job, host.versions())) > 0) return true;
    host.world().run_for(5ms);
  }
  return false;
}

TEST(OrderWithKeys, GivesWhatAFilterGivesWhileRowsChange) {
  for (std::uint64_t seed = 1; seed <= 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Host host(seed);
    for (int step = 0; step < 40; ++step) {
      for (std::int64_t i = host.below(60); i > 0; --i) host.insert(host.random().chance(0.2) ? host.below(kSpan) : 0);
      if (host.random().chance(0.4)) host.disturb();
      const std::string window = random_window(host);
      Job job = Host::job_for(seed % kRoutes, window + random_filter(host, host.below(2L * kFilterKinds)));
      if (host.random().chance(0.3)) job.budget.rows = 1 + host.below(400);
      std::set<std::int64_t> accounts;
      for (int i = host.random().one_of({1, 6, 40, 900}); i > 0; --i) accounts.insert(host.below(1 + host.below(900)));
      host.expect_same_with_keys(job, accounts);
    }
  }
  EXPECT_GT(probe_counter("partitions_joined"), 0);
}

// Cut down from seed 2019003 of the differential test. Each partition takes 100 ms.
class DearOrders : public testing::Test {
 protected:
  static constexpr Duration kCost = 100ms * kPartitions;

  void SetUp() override {
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
    GTEST_SKIP() << "the sanitizers do not follow the simulator's switches between stacks";
#endif
    guest_meter = [](std::string_view /*input*/, bool /*reads_rows*/) { fake::Cpu::spend(kCost / kPartitions); };
  }
  void TearDown() override {
    host_.world().run_for(1h);
    guest_meter = nullptr;
  }

  void order(Duration time_allowed) {
    host_.run_dear(job_, time_allowed, [this, due = host_.world().elapsed() + time_allowed](OrderRun::Outcome outcome) {
      on_time_ += outcome.disclosure && host_.world().elapsed() <= due ? 1 : 0;
    });
  }

  Host host_{1, /*cores=*/1};
  const Job job_ = Host::job_for(0, R"("k":2)");
  int on_time_ = 0;
};

TEST_F(DearOrders, StillFinishWhenMoreComeThanTheHostCanDo) {
  for (const Duration gap : {200ms, 100ms, 30ms}) {
    on_time_ = 0;
    for (Duration at{}; at < 100 * kCost; at += gap) {
      order(1s);
      host_.world().run_for(gap);
    }
    EXPECT_GE(on_time_, 90) << gap;
    host_.world().run_for(1min);
  }
}

TEST_F(DearOrders, AllRunWhileTheyHaveTime) {
  for (int round = 0; round < 3; ++round) {
    for (int count = 0; count < 20; ++count) order(21 * kCost);
    host_.world().run_for(1min);
  }
  EXPECT_EQ(on_time_, 60);
}

TEST(OrderRunner, GivesWhatAScanGivesWhileRowsChange) {
  const std::array probes{"recent.part_sorted",  "recent.part_summed", "recent.layers_merged",     "recent.top_opened",
                          "recent.begun_afresh", "recent.trimmed",     "timeline.history_replaced"};
  std::array<int, kRoutes> route_hits{};
  std::array<int, kFilterKinds> filter_hits{};
  for (std::uint64_t seed = 1; seed <= seeds_or(40) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Host host(seed);
    copy_recent_rows(host);
    if (host.random().chance(0.2)) host.world().limits().partial_cache_bytes = 1_MiB;
    const double lateness = host.random().one_of({0.05, 0.5});
    const double unrest = host.random().one_of({0.0, 0.01, 0.04});
    const auto route = static_cast<std::uint32_t>(seed % kRoutes);
    const std::array kinds{static_cast<std::int64_t>(seed % kFilterKinds), host.below(kFilterKinds)};
    const double churn = host.random().one_of({0.0, 0.05});
    std::optional<std::uint32_t> absent;
    std::vector<Versions> recent;
    for (int step = 0; step < 300; ++step) {
      for (std::int64_t i = host.below(host.random().chance(0.02) ? 300 : 8); i > 0; --i)
        host.insert(host.random().chance(lateness) ? host.below(kSpan) : 0);
      if (host.random().chance(unrest)) host.disturb();
      if (host.random().chance(0.02)) host.expire(host.clock() - 2 * kSpan);
      host.world().run_for(host.random().chance(0.1) ? 3s : 1ms);
      const std::int64_t kind = host.random().pick(kinds);
      const Job job = Host::job_for(route, random_window(host) + random_filter(host, kind));
      if (step % 100 == 30) host.keep_sums(Host::job_for(route, R"("k":2)"));
      if (host.random().chance(0.3)) recent.clear();
      if (host.random().chance(churn)) {
        absent = absent ? std::nullopt : std::optional(host.below(kPartitions));
        recent.clear();
      }
      recent.push_back(host.versions(absent));
      const OrderRun::Outcome outcome = host.expect_same_with_runner(job, recent.back());
      const int hit = spared_rows(outcome) > 0 ? 1 : 0;
      route_hits[route] += hit;
      filter_hits[kind] += hit;
      // Beside a copy that lacks a partition, old and new versions could mix.
      if (churn == 0 && host.random().chance(0.2)) host.expect_same_with_runner(job, recent.front(), recent);
    }
  }
  for (const int count : route_hits) EXPECT_GT(count, 60);
  for (const int count : filter_hits) EXPECT_GT(count, 60);
  for (const char* probe : probes) EXPECT_GT(probe_counter(probe), 0) << probe;
}

TEST(OrderRunner, GivesWhatAScanGivesAtTheEndsOfTheRangeAndWhileAColumnIsAdded) {
  constexpr std::array<std::int64_t, 6> kEnds{INT64_MIN, INT64_MIN + 1, -1, 0, INT64_MAX - 1, INT64_MAX};
  int hits = 0;
  for (std::uint64_t seed = 1; seed <= 30 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Host host(seed);
    copy_recent_rows(host);
    const auto end_or = [&](std::int64_t usual) {
      return host.random().chance(0.5) ? host.random().pick(kEnds) : usual;
    };
    for (std::uint32_t step = 0; step < 200; ++step) {
      for (std::int64_t i = host.below(4); i > 0; --i) {
        const std::int64_t order = end_or(host.clock());
        host.insert_with(order, seed % 2 == 0 ? end_or(7) : 7);
      }
      if (step % 40 == 39 && step / 40 < kPartitions) host.widen(step / 40);
      if (step == 180) host.expire(end_or(kSpan / 2));
      host.world().run_for(host.random().chance(0.1) ? 3s : 1ms);
      std::string arguments = R"("k":3)";
      for (const auto& [name, usual] : {std::pair("from", 500), {"to", 1500}, {"least", -5}, {"most", 10}}) {
        if (host.random().chance(0.5)) arguments += fmt::format(R"(,"{}":{})", name, end_or(usual));
      }
      const Job job = Host::job_for(seed % kRoutes, arguments);
      hits += host.expect_same_with_runner(job, host.versions()).reused ? 1 : 0;
      if (step % 10 == 0) host.expect_same_with_keys(job, {1, 2, 3, host.below(900)});
    }
  }
  EXPECT_GT(hits, 300);
}

TEST(OrderRunner, GivesWhatAScanGivesForTiesAndExtremes) {
  constexpr std::array<std::uint32_t, 4> kTested{0, 1, 2, kMixed};
  int reused = 0;
  for (std::uint64_t seed = 0; seed < seeds_or(kTested.size() * kTiedSizes.size()) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Host host(seed);
    copy_recent_rows(host);
    const std::int64_t size = kTiedSizes[seed / kTested.size() % kTiedSizes.size()];
    const double losses = host.random().one_of({0.0, 0.1, 0.5, 1.0});
    host.insert_ties(kSpan, size, losses);
    for (int step = 0; step < 40; ++step) {
      host.insert_ties(host.below(20), size, losses);
      if (host.random().chance(0.3)) host.erase(host.clock() - 1 - host.below(kSpan));
      host.world().run_for(host.random().chance(0.1) ? 3s : 1ms);
      const Job job = Host::job_for(kTested[seed % kTested.size()], random_window(host));
      reused += spared_rows(host.expect_same_with_runner(job, host.versions())) > 0 ? 1 : 0;
    }
  }
  EXPECT_GT(reused, 100);
}

// Rows share orders, change twice between two orders, go before any order has seen them, and come back.
TEST(OrderRunner, ReuseFollowsReplacesAndDeletes) {
  int orders = 0;
  int reused = 0;
  int on_partials = 0;
  for (std::uint64_t seed = 1; seed <= seeds_or(30) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Host host(seed);
    copy_recent_rows(host);
    const std::int64_t kind = host.below(kFilterKinds);
    for (int step = 0; step < 250; ++step) {
      for (std::int64_t i = host.below(12); i > 0; --i) host.insert(host.below(host.random().chance(0.1) ? kSpan : 3));
      const std::int64_t reach = host.random().one_of<std::int64_t>({4, 200, host.clock()});
      for (std::int64_t i = host.random().chance(0.15) ? 1 + host.below(4) : 0; i > 0; --i) {
        const std::int64_t id = host.clock() - 1 - host.below(reach);
        const std::int64_t way = host.below(10);
        if (way < 6) host.replace(id, way < 3 ? id : host.clock() + 5 - host.below(kSpan));
        if (way >= 6) way < 9 ? host.erase(id) : host.erase_account_of(id);
      }
      host.world().run_for(host.random().chance(0.1) ? 3s : 1ms);
      const std::int64_t to = host.clock() + 10 - host.below(host.random().chance(0.5) ? 20 : kSpan / 4);
      const Job job = Host::job_for(
          seed % kRoutes, fmt::format(R"("k":2,"from":{},"to":{}{})", to - kSpan / 2 - host.below(kSpan / 2), to,
                                      random_filter(host, kind)));
      const OrderRun::Outcome outcome = host.expect_same_with_runner(job, host.versions());
      ++orders;
      reused += outcome.reused ? 1 : 0;
      on_partials += spared_rows(outcome) > 0 ? 1 : 0;
    }
  }
  EXPECT_GT(reused, orders / 2);
  EXPECT_GT(on_partials, orders / 8);
  EXPECT_GT(probe_counter("recent.peak_in_doubt"), 0);
}

TEST(OrderRunner, AHostKeepsItsSumsWhenItGainsOrLosesAPartition) {
  Host host(1);
  host.world().limits().block_rows = 256;
  host.make_cold();
  const Job job = Host::job_for(kMixed, R"("k":5,"lowest_grade":20)");
  host.keep_sums(job);
  for (const std::optional<std::uint32_t> absent :
       {std::optional<std::uint32_t>(), std::optional(1U), std::optional(0U)}) {
    host.insert(5);
    EXPECT_GT(spared_rows(host.expect_same_with_runner(job, host.versions(absent))), kSpan / 4);
  }
}

TEST(OrderRunner, ABurstOnAColdHostBuildsOnItself) {
  int mostly_reused = 0;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    Host host(seed);
    copy_recent_rows(host);
    std::vector<Job> jobs;
    for (int i = 0; i < 200; ++i) {
      const std::string window = fmt::format(R"("k":2,"from":{})", host.below(kSpan / 16));
      jobs.push_back(Host::job_for(seed % kRoutes, window + random_filter(host, 0)));
    }
    const auto outcomes = host.expect_same_in_a_burst(jobs);
    mostly_reused +=
        std::ranges::count_if(outcomes, [](const auto& one) { return spared_rows(one) > 0; }) > 130 ? 1 : 0;
  }
  EXPECT_GT(mostly_reused, 15);
}

TEST(OrderRunner, TheCapsAreThoseOfEachPartition) {
  Host host(1);
  copy_recent_rows(host);
  Job job = Host::job_for(kMixed, R"("k":5)");
  ASSERT_TRUE(reaches_reuse(host, job));
  for (const std::uint64_t rows : {kSpan * 2 / 3, kSpan / 6}) {
    job.budget.rows = rows;
    EXPECT_FALSE(reaches_reuse(host, job, 10));
    EXPECT_EQ(host.expect_same_with_runner(job, host.versions()).disclosure.has_value(), rows > kSpan / 2);
  }
  job = Host::job_for(kMixed, R"("k":5)");
  job.budget.keys = 200;
  EXPECT_FALSE(reaches_reuse(host, job, 10));
  EXPECT_FALSE(host.expect_same_with_runner(job, host.versions()).disclosure);
}

TEST(OrderRunner, ACallThatAScanKeepsWithinItsCapOnKeysSucceeds) {
  for (const bool has_sums : {false, true}) {
    Host host(1);
    copy_recent_rows(host);
    host.make_cold();
    Job job = Host::job_for(1, R"("k":5)");
    if (has_sums) host.keep_sums(job);
    ASSERT_TRUE(reaches_reuse(host, job));
    job.budget.keys = 20;
    for (int i = 0; i < 5; ++i) EXPECT_TRUE(host.expect_same_with_runner(job, host.versions()).disclosure);
  }
}

TEST(OrderRunner, EveryShapeGivesTheSameBytesAndOnlyRowIsReused) {
  constexpr std::uint32_t kByRow = 7;
  constexpr std::uint32_t kByPartition = 9;
  int reused = 0;
  for (std::uint64_t seed = 1; seed <= 6 && !HasFailure(); ++seed) {
    Host host(seed, /*cores=*/0, Limits().row_cache_bytes, rig::shard::Placement::as_in_a_cluster);
    copy_recent_rows(host);
    for (int step = 0; step < 20; ++step) {
      host.insert(host.below(kSpan));
      if (step % 4 == 0) host.disturb();
      const std::string arguments = fmt::format(R"("k":3,"from":{})", host.below(kSpan / 2));
      host.keep_sums(Host::job_for(kByRow, arguments));
      const Bytes expected = host.plain_partial(Host::job_for(kByPartition, arguments));
      for (std::uint32_t route = kByRow; route <= kByPartition; ++route) {
        const Job job = Host::job_for(route, arguments);
        const OrderRun::Outcome outcome = host.expect_same_with_runner(job, host.versions());
        ASSERT_TRUE(outcome.disclosure) << outcome.disclosure.error().detail;
        ASSERT_TRUE(host.plain_partial(job) == expected) << route;
        EXPECT_TRUE(route == kByRow || !outcome.reused);
        reused += spared_rows(outcome) > 0 ? 1 : 0;
      }
    }
  }
  EXPECT_GT(reused, 30);
}

TEST(OrderRunner, AReceiptCountsEachPartition) {
  Host host(1);
  copy_recent_rows(host);
  Job job = Host::job_for(kMixed, R"("k":5)");
  ASSERT_TRUE(reaches_reuse(host, job));
  job.wants_receipt = true;
  const Versions versions = host.versions();
  const OrderRun::Outcome outcome = host.expect_same_with_runner(job, versions);
  for (std::size_t at = 0; at < versions.size(); ++at) {
    EXPECT_EQ(outcome.details[at].rows, versions[at]->stored_rows());
    EXPECT_EQ(outcome.details[at].index, versions[at]->index());
  }
}

}  // namespace
}  // namespace th
