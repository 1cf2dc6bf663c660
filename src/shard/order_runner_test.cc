#include "shard/order_runner.h"

#include "shard/test_host.h"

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

// Runs the job until it is served from slices, and says whether it came to that.
bool reaches_slices(Host& host, const Job& job) {
  for (int i = 0; i < 5; ++i) {
    if (host.expect_same_with_runner(job, host.versions()).cached_rows > 0) return true;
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

TEST(OrderRunner, GivesWhatAScanGivesUnderEveryKindOfFilterWhileRowsChange) {
  std::array<int, kRoutes> route_hits{};
  std::array<int, kFilterKinds> filter_hits{};
  for (std::uint64_t seed = 1; seed <= 80 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Host host(seed);
    Limits& limits = host.world().limits();
    limits.slice_rows = host.random().one_of<std::uint32_t>({256, 1024, 4096});
    if (host.random().chance(0.2)) limits.partial_cache_bytes = 256_KiB;
    const double lateness = host.random().one_of({0.05, 0.5});
    const double unrest = host.random().one_of({0.0, 0.01, 0.04});
    const auto route = static_cast<std::uint32_t>(seed % kRoutes);
    const std::array kinds{static_cast<std::int64_t>(seed % kFilterKinds), host.below(kFilterKinds)};
    std::vector<Versions> recent;
    for (int step = 0; step < 300; ++step) {
      for (std::int64_t i = host.below(host.random().chance(0.02) ? 300 : 8); i > 0; --i)
        host.insert(host.random().chance(lateness) ? host.below(kSpan) : 0);
      if (host.random().chance(unrest)) host.disturb();
      if (host.random().chance(0.02)) host.expire(host.clock() - 2 * kSpan);
      host.world().run_for(host.random().chance(0.1) ? 3s : 1ms);
      const std::int64_t kind = host.random().pick(kinds);
      const Job job = Host::job_for(route, random_window(host) + random_filter(host, kind));
      if (host.random().chance(0.3)) recent.clear();
      recent.push_back(host.versions());
      const int hit = host.expect_same_with_runner(job, recent.back()).cached_rows > 0 ? 1 : 0;
      route_hits[route] += hit;
      filter_hits[kind] += hit;
      if (host.random().chance(0.2)) host.expect_same_with_runner(job, recent.front(), recent);
    }
  }
  for (const int count : route_hits) EXPECT_GT(count, 200);
  // Two bounds that both keep changing share little.
  for (int kind = 0; kind < kFilterKinds; ++kind) EXPECT_GT(filter_hits[kind], kind == 1 ? 50 : 200) << kind;
}

TEST(OrderRunner, GivesWhatAScanGivesAtTheEndsOfTheRangeAndWhileAColumnIsAdded) {
  constexpr std::array<std::int64_t, 6> kEnds{INT64_MIN, INT64_MIN + 1, -1, 0, INT64_MAX - 1, INT64_MAX};
  int hits = 0;
  for (std::uint64_t seed = 1; seed <= 30 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Host host(seed);
    host.world().limits().slice_rows = host.random().one_of<std::uint32_t>({256, 4096});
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
      hits += host.expect_same_with_runner(job, host.versions()).cached_rows > 0 ? 1 : 0;
      if (step % 10 == 0) host.expect_same_with_keys(job, {1, 2, 3, host.below(900)});
    }
  }
  EXPECT_GT(hits, 300);
}

TEST(OrderRunner, ABurstOnAColdHostBuildsOnItself) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    Host host(seed);
    host.world().limits().slice_rows = 4096;
    std::vector<Job> jobs;
    for (int i = 0; i < 200; ++i) {
      const std::string window = fmt::format(R"("k":2,"from":{})", host.below(kSpan / 16));
      jobs.push_back(Host::job_for(seed % kRoutes, window + random_filter(host, 0)));
    }
    const auto outcomes = host.expect_same_in_a_burst(jobs);
    EXPECT_GT(std::ranges::count_if(outcomes, [](const auto& one) { return one.cached_rows > 0; }), 130);
  }
}

TEST(OrderRunner, AReceiptCountsEachPartition) {
  Host host(1);
  host.world().limits().slice_rows = 256;
  Job job = Host::job_for(kMixed, R"("k":5)");
  job.wants_receipt = true;
  ASSERT_TRUE(reaches_slices(host, job));
  const Versions versions = host.versions();
  const OrderRun::Outcome outcome = host.expect_same_with_runner(job, versions);
  for (std::size_t at = 0; at < versions.size(); ++at) {
    EXPECT_EQ(outcome.details[at].rows, versions[at]->stored_rows());
    EXPECT_EQ(outcome.details[at].index, versions[at]->index());
  }
}

}  // namespace
}  // namespace th
