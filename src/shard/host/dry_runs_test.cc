#include "shard/host/dry_runs.h"

#include <gtest/gtest.h>

#include "fake/world.h"

namespace th {
namespace {

using Partitions = std::vector<PartitionId>;
using Runs = std::vector<std::pair<Bytes, Partitions>>;

constexpr Duration kWork = 10ms;

class DryRunsTest : public testing::Test {
 protected:
  DryRuns& boot(NodeId node) {
    Env& env = world_.boot(node);
    auto run = [this, &env](const Bytes& job, const Partitions& partitions, Fn<void(Duration)> done) {
      runs_.emplace_back(job, partitions);
      env.loop.start_timer(kWork, [done = std::move(done)]() mutable { done(kWork); });
    };
    return world_.host(node).make<DryRuns>(env, world_.host(node).make<Bus>(env), run);
  }

  // As the sweeps would. Returns how long the change had to wait.
  Duration give_notice(DryRuns& host, const Partitions& partitions, NodeId teacher = {}) {
    Duration waited{};
    for (; host.prepare(partitions, teacher) && waited < 1min; waited += 1ms) world_.run_for(1ms);
    return waited;
  }

  fake::World world_;
  Runs runs_;
  DryRuns& old_ = boot(NodeId(1));
  DryRuns& new_ = boot(NodeId(2));
  const Partitions some_{PartitionId(1), PartitionId(4)};
  const Partitions others_{PartitionId(4)};
};

TEST_F(DryRunsTest, AChangeWaitsUntilEachJobHasRunOverTheNextPartitions) {
  old_.note("a");
  old_.note("b");
  EXPECT_GE(give_notice(old_, some_), 4 * kWork) << "with a rest between the two";
  give_notice(old_, others_);
  EXPECT_EQ(runs_, (Runs{{"a", some_}, {"b", some_}, {"a", others_}, {"b", others_}}));
}

TEST_F(DryRunsTest, ANodeThatHasLedNothingRunsTheJobsOfALeader) {
  old_.note("a");
  give_notice(new_, some_, NodeId(1));
  EXPECT_EQ(runs_, (Runs{{"a", some_}}));
}

TEST_F(DryRunsTest, NothingWaitsForASilentTeacherOrForOldJobs) {
  old_.note("a");
  world_.net().cut(NodeId(1), NodeId(2));
  EXPECT_LT(give_notice(new_, some_, NodeId(1)), 1s);
  world_.run_for(2min);
  EXPECT_EQ(give_notice(old_, some_), 0ms);
  EXPECT_EQ(runs_, Runs());
}

TEST_F(DryRunsTest, TheyGoOnDuringTheNoticeAndEndAfterIt) {
  old_.note("a");
  give_notice(old_, some_);
  world_.run_for(3s);
  const std::size_t count = runs_.size();
  EXPECT_GT(count, 1);
  world_.run_for(10s);
  EXPECT_EQ(runs_.size(), count);
  EXPECT_GT(give_notice(old_, some_), 0ms) << "a later notice begins anew";
}

}  // namespace
}  // namespace th
