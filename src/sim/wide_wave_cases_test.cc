// Waves that reach many hosts without relays. They carry the fence, and small writes.

#include <set>

#include "sim/test_script.h"

namespace th::sim {
namespace {

using fake::Packet;

class WideWaves : public Script {
 protected:
  WideWaves() { world.limits().wave_gap = 20ms; }

  void keep_calling(Duration time) {
    for (const Duration end = world.elapsed() + time; world.elapsed() < end; world.run_for(20ms)) {
      for (int call = 0; call < 8; ++call) replies.push_back(send(stage.callers.prepare({})));
    }
  }

  void expect_all_answered() {
    for (const Expected& reply : replies) EXPECT_THAT(await(reply), HasStatus(200));
  }

  std::vector<Expected> replies;
};

TEST_P(WideWaves, ACallNeedsNoMessageBetweenHosts) {
  write();
  ASSERT_THAT(call(), HasStatus(200));
  const Match between_hosts = [](const Packet& it) {
    return it.from != it.to && !is_gateway(it.from) && !is_gateway(it.to);
  };
  hold("hosts", between_hosts);
  EXPECT_THAT(call({}, 150ms), HasStatus(200));
  lift("hosts");
  net.release();
}

// The old leader hears nothing of consensus and its timers stand, so it scans as if it still led.
TEST_P(WideWaves, WitnessesExposeADeposedLeader) {
  const NodeId old = bed.leader(kGroup);
  drop("blind", [](const Packet& it) { return is<cluster::Leaders>(it) && is_gateway(it.to); });
  drop("deaf", [](const Packet& it) { return is<cluster::Sweep>(it) && is_gateway(it.to); });
  drop("strand", [old](const Packet& it) { return it.lane == Lane::consensus && (it.from == old || it.to == old); });
  bed.host(old).freeze_clock();
  ASSERT_TRUE(world.run_until([&] { return bed.leader(kGroup) && bed.leader(kGroup) != old; }));
  write(bed.leader(kGroup));
  const std::uint64_t failed = probe_counts()["witnesses.failed"];
  keep_calling(20ms);
  world.run_for(600ms);
  lift("blind");
  expect_all_answered();
  EXPECT_GT(probe_counts()["witnesses.failed"], failed);
}

TEST_P(WideWaves, WitnessesThatAreNotHeardDelayOnlyTheFirstCalls) {
  const auto placement = bed.node(kGateway)->cluster().catalog()->placement;
  std::set<NodeId> followers(placement[kGroup.value].begin(), placement[kGroup.value].end());
  followers.erase(bed.leader(kGroup));
  for (PartitionId each; each.value < kShape.partitions; each = each.next()) {
    const GroupId group = group_of(each);
    const auto is_heard = [&](NodeId node) { return !followers.contains(node); };
    if (!is_heard(bed.leader(group))) move_leader(group, *std::ranges::find_if(placement[group.value], is_heard));
  }
  write();
  drop("mute", [&](const Packet& it) { return is<Replies>(it) && followers.contains(it.from); });
  const std::uint64_t failed_before = probe_counts()["witnesses.failed"];
  keep_calling(1s);
  const std::uint64_t failed = probe_counts()["witnesses.failed"];
  EXPECT_GT(failed, failed_before);
  keep_calling(500ms);
  expect_all_answered();
  EXPECT_EQ(probe_counts()["witnesses.failed"], failed);
  lift("mute");
}

TEST_P(WideWaves, ASmallWriteTravelsWithCallsAndOutlastsThem) {
  write(kGateway);
  keep_calling(200ms);
  std::set<Lane> lanes;
  drop("watch", [&](const Packet& it) {
    if (it.from == it.to) return false;
    const auto outcomes = read<cluster::Proposed>(it);  // One without entries tells the host's time.
    if (is<cluster::Propose>(it) || (outcomes && !outcomes->entries.empty())) lanes.insert(it.lane);
    return false;
  });
  stage.writers.insert({account_in(kPartition)}, kGateway);
  keep_calling(600ms);
  lift("watch");
  EXPECT_EQ(lanes, std::set{Lane::calls});
  write(kGateway);
  expect_all_answered();
}

INSTANTIATE_TEST_SUITE_P(Seeds, WideWaves, kScriptSeeds);

}  // namespace
}  // namespace th::sim
