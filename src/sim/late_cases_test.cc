// Writes that a leader logged in time, and could not commit before their deadline. The ledger judges every read.

#include "sim/test_script.h"

namespace th::sim {
namespace {

class Late : public Script {
 protected:
  void SetUp() override {
    Script::SetUp();
    write(kGateway);
    voters = bed.voters(kGroup);
  }

  void stall_followers(bool stalled) {
    for (const NodeId node : std::span(voters).subspan(1)) bed.host(node).stall(Pool::log, stalled);
  }

  void write_in_vain() {
    stall_followers(true);
    stage.writers.insert_once(account, 200ms, kGateway, [] {});
    world.run_for(400ms);
    ASSERT_EQ(stage.counts["write.given_up"], 1);
  }

  void read() {
    stage.callers.read(account, kGateway);
    world.run_for(300ms);
  }

  void recover_and_read() {
    stall_followers(false);
    ASSERT_TRUE(bed.run_until_healthy(30s));
    world.run_for(1s);
    const std::uint64_t before = stage.counts["read.checked"];
    read();
    EXPECT_GT(stage.counts["read.checked"], before);
    EXPECT_THAT(call(), HasStatus(200));
  }

  const std::int64_t account = account_in(kPartition);
  std::vector<NodeId> voters;
};

TEST_P(Late, NoKeyReadMissesAWriteThatMayYetCommit) {
  write_in_vain();
  read();
  recover_and_read();
}

TEST_P(Late, NoCallMissesAWriteThatMayYetCommit) {
  write_in_vain();
  call({.accounts = std::vector{account}}, 300ms);
  recover_and_read();
}

TEST_P(Late, NoWitnessedCallMissesAWriteThatMayYetCommit) {
  world.limits().relay_from_hosts = 3;
  for (const NodeId node : bed.nodes()) restart(node);
  ASSERT_TRUE(bed.run_until_healthy(60s));
  write(kGateway);
  const std::uint64_t before = probe_counts()["witnesses.passed"];
  for (int round = 0; round < 3; ++round) ASSERT_THAT(call(), HasStatus(200));
  ASSERT_GT(probe_counts()["witnesses.passed"], before);
  voters = bed.voters(kGroup);
  write_in_vain();
  call({}, 800ms);
  recover_and_read();
}

TEST_P(Late, ALaterLeaderThatHoldsTheWriteShowsItAtOnce) {
  write_in_vain();
  read();
  bed.host(voters.front()).crash();
  read();
  stall_followers(false);
  read();
  ASSERT_TRUE(bed.start(voters.front()));
  recover_and_read();
}

TEST_P(Late, AWriteThatALaterLeaderLacksNeverComesBack) {
  const NodeId old = voters.front();
  drop("entries", [old](const fake::Packet& it) { return it.from == old && it.to != old && !is_gateway(it.to); });
  stage.writers.insert_once(account, 50ms, kGateway, [] {});
  ASSERT_TRUE(world.run_until([&] { return bed.leader(kGroup) && bed.leader(kGroup) != old; }));
  read();
  lift("entries");
  world.run_for(1s);
  move_leader(kGroup, old);
  recover_and_read();
}

TEST_P(Late, AReadDoesNotWaitForAWriteThatStillHasTime) {
  stall_followers(true);
  stage.writers.insert_once(account, 10s, kGateway, [] {});
  world.run_for(50ms);
  stage.callers.read(account, kGateway);
  EXPECT_TRUE(world.run_until([&] { return stage.counts["read.checked"] == 1; }, 700ms));
  recover_and_read();
}

INSTANTIATE_TEST_SUITE_P(Seeds, Late, kScriptSeeds);

}  // namespace
}  // namespace th::sim
