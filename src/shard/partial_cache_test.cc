#include "shard/partial_cache.h"

#include "shard/test_host.h"

namespace th {
namespace {

using namespace rig::shard;  // NOLINT(google-build-using-namespace)

constexpr std::uint32_t kRoutes = 4;

std::string random_arguments(Host& host) {
  std::string text = fmt::format(R"("k":{})", host.random().chance(0.8) ? 2 : 40);
  if (host.random().chance(0.9))
    text += fmt::format(R"(,"from":{})", host.clock() / 100 * 100 - kSpan + host.below(150));
  if (host.random().chance(0.7)) text += fmt::format(R"(,"to":{})", host.clock() + 10 - host.below(30));
  if (host.random().chance(0.1)) text += R"(,"least":5)";
  return text;
}

TEST(PartialCache, GivesWhatAScanGivesWhileRowsChange) {
  std::array<int, kRoutes> hits{};
  int fall_backs = 0;
  for (std::uint64_t seed = 1; seed <= 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Host host(seed);
    const double lateness = host.random().one_of({0.05, 0.5});
    const auto route = static_cast<std::uint32_t>(seed % kRoutes);
    Versions older = host.versions();
    for (int step = 0; step < 200; ++step) {
      for (std::int64_t i = host.below(6); i > 0; --i)
        host.insert(host.random().chance(lateness) ? host.below(kSpan) : 0);
      const Job job = Host::job_for(route, random_arguments(host));
      if (host.random().chance(0.1)) host.expect_same_with_cache(job, older);
      if (host.random().chance(0.3)) older = host.versions();
      if (host.random().chance(0.05)) {
        host.disturb();
        older = host.versions();
      }
      hits[route] += host.expect_same_with_cache(job, host.versions()) ? 1 : 0;
    }
    fall_backs += host.fall_backs;
  }
  for (const int count : hits) EXPECT_GT(count, 200);
  EXPECT_GT(fall_backs, 20);
}

TEST(PartialCache, CachedRowsCountAgainstTheCap) {
  Host host(1);
  Job job = Host::job_for(0, R"("k":5)");
  job.budget.rows = std::ranges::max(host.versions(), {}, &PartitionVersion::stored_rows)->stored_rows() + 3;
  host.warm(job);
  EXPECT_TRUE(host.expect_same_with_cache(job, host.versions()));
  for (int i = 0; i < 60; ++i) host.insert(0);
  EXPECT_TRUE(host.expect_same_with_cache(job, host.versions()));
}

TEST(PartialCache, ADeepTopDoesNotBreakTheCapOnKeys) {
  Host host(1);
  Job job = Host::job_for(1, R"("k":5)");
  job.budget.keys = 20;
  host.warm(job);
  EXPECT_GT(host.fall_backs, 0);
}

TEST(PartialCache, HoldsNothingWhenIdleOrTurnedOff) {
  Host host(1);
  const Job job = Host::job_for(0, R"("k":5)");
  host.warm(job);
  EXPECT_TRUE(host.expect_same_with_cache(job, host.versions()));
  host.world().run_for(21s);
  EXPECT_FALSE(host.expect_same_with_cache(job, host.versions()));
  for (const std::uint64_t bytes : {0, 1000}) {
    host.world().limits().partial_cache_bytes = bytes;
    host.warm(job);
    EXPECT_FALSE(host.expect_same_with_cache(job, host.versions()));
  }
}

}  // namespace
}  // namespace th
