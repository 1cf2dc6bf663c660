#include "shard/run/reuse_comparison.h"

#include "shard/host/test_host.h"

namespace th {
namespace {

using namespace rig::shard;  // NOLINT(google-build-using-namespace)

TEST(ReuseComparison, S1_ACacheThatLosesRowsIsCountedUnlessItsVersionsAreNewer) {
  Host host(1);
  ReuseComparison comparison(host.env(), host.scheduler());
  const Job job = Host::job_for(0, R"("k":3)");
  // Returns the comparisons and the differences so far.
  const auto answer_from = [&](const Versions& cached, bool newer) {
    OrderRun::Outcome outcome = host.run_plainly(job, cached);
    outcome.reused = true;
    outcome.newer = newer;
    bool answered = false;
    comparison.watch(host.setup_for(job, host.versions()), [&](const auto&) { answered = true; })(std::move(outcome));
    EXPECT_TRUE(answered);
    host.world().run_for(1s);
    return std::pair(host.count("reuse_comparisons_total"), host.count("reuse_differences_total"));
  };
  const Versions stale = host.versions();
  host.insert(0);
  EXPECT_EQ(answer_from(stale, /*newer=*/false), std::pair(0.0, 0.0));
  host.world().limits().compare_reuse_one_in = 1;
  EXPECT_EQ(answer_from(host.versions(), /*newer=*/false), std::pair(1.0, 0.0));
  EXPECT_EQ(answer_from(stale, /*newer=*/true), std::pair(1.0, 0.0));
  EXPECT_EQ(answer_from(stale, /*newer=*/false), std::pair(2.0, 1.0));
}

}  // namespace
}  // namespace th
