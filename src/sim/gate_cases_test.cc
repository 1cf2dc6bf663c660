#include "replica/protocol.h"
#include "sim/test_script.h"

namespace th::sim {
namespace {

using fake::Packet;
using testing::HasSubstr;

bool covers(const Packet& packet, PartitionId partition) {
  const auto replies = read<Replies>(packet);
  return replies && std::ranges::any_of(replies->reports, [&](const Report& report) {
           return std::ranges::count(report.covered, partition, &Covered::partition) > 0;
         });
}

class Gate : public Script {
 protected:
  // Keeps coordinators from hearing of new leaders and members.
  void blind_gateways() {
    drop("blind", [](const Packet& packet) {
      const bool news = is<cluster::Leaders>(packet) || is<cluster::Sweep>(packet);
      return (news && is_gateway(packet.to)) || (is<cluster::FetchCatalog>(packet) && is_gateway(packet.from));
    });
  }

  // The node hears nothing of consensus, and its timers stand, so it goes on believing that it leads.
  void strand(NodeId node) {
    bed.host(node).freeze_clock();
    drop("strand",
         [node](const Packet& it) { return it.lane == Lane::consensus && (it.from == node || it.to == node); });
  }

  NodeId await_other_leader(NodeId old) {
    EXPECT_TRUE(world.run_until([&] { return bed.leader(kGroup) && bed.leader(kGroup) != old; }));
    return bed.leader(kGroup);
  }

  // Calls through blind gateways. `deposed` must be asked and give no partial, and the answer must be fresh.
  void call_deposed_leader(NodeId deposed, const std::function<void()>& once_asked = [] {}) {
    ASSERT_TRUE(bed.node(deposed)->replicas().leads(kGroup));
    bool asked = false;
    drop("watch", [&](const Packet& packet) {
      asked = asked || (packet.to == deposed && is<Wave>(packet));
      EXPECT_FALSE(packet.from == deposed && covers(packet, kPartition) && asked);
      return false;
    });
    const Expected reply = send(stage.callers.prepare({{{account_in(kPartition)}}}));
    EXPECT_TRUE(world.run_until([&] { return asked; }, 1s));
    world.run_for(2ms);
    once_asked();
    world.run_for(600ms);
    lift("blind");
    EXPECT_THAT(await(reply), HasStatus(200));
    lift("watch");
  }

  // An account of a partition that has a majority without these nodes.
  std::int64_t account_spared_by(const std::vector<NodeId>& nodes) {
    for (PartitionId partition; partition.value < kShape.partitions; partition = partition.next()) {
      const auto hit = [&](NodeId voter) { return std::ranges::count(nodes, voter) > 0; };
      if (std::ranges::count_if(bed.voters(group_of(partition)), hit) <= 1) return account_in(partition);
    }
    ADD_FAILURE() << "every partition is on these nodes";
    return 0;
  }
};

TEST_P(Gate, G1_RepliesOfTheOldAndTheNewLeaderCountOnce) {
  for (const bool old_first : {true, false}) {
    const std::vector<NodeId> voters = bed.voters(kGroup);
    write();
    hold("replies",
         [&](const Packet& it) { return is<Replies>(it) && (it.from == voters[0] || it.from == voters[1]); });
    const Expected reply = send(stage.callers.prepare({}));
    ASSERT_TRUE(run_until_held([&](const Packet& it) { return covers(it, kPartition); }));
    move_leader(kGroup, voters[1]);
    ASSERT_TRUE(run_until_held([&](const Packet& it) { return it.from == voters[1] && covers(it, kPartition); }));
    lift("replies");
    net.release([&](const Packet& it) { return it.from == voters[old_first ? 0 : 1]; });
    net.release();
    EXPECT_THAT(await(reply), HasStatus(200));
  }
}

class GateWithShortLogs : public Gate {
 protected:
  GateWithShortLogs() {
    world.limits().log_segment_bytes = 2_KiB;
    world.limits().log_keep_bytes = 4_KiB;
  }
};

TEST_P(GateWithShortLogs, G2_AReplicaThatIsInstallingItsSnapshotGivesNoPartial) {
  for (int count = 0; count < 200; ++count) write();
  world.run_for(3s);
  const std::vector<NodeId> voters = bed.voters(kGroup);
  const Match fetch = [&](const Packet& it) { return it.from == voters[2] && is<replica::ReadSnapshot>(it); };
  hold("snapshot", fetch);
  bed.host(voters[2]).crash();
  bed.host(voters[2]).disk().wipe();
  restart(voters[2]);
  ASSERT_TRUE(run_until_held(fetch));
  EXPECT_THAT(call(), HasStatus(200));

  bed.host(voters[0]).crash();
  bed.host(voters[1]).crash();
  EXPECT_THAT(call({}, 2s), HasStatus(503));
  restart(voters[0]);
  restart(voters[1]);
  lift("snapshot");
  EXPECT_TRUE(bed.run_until_healthy(60s)) << bed.ailment().value_or("");
  move_leader(kGroup, voters[2]);
  EXPECT_THAT(call(), HasStatus(200));
}

TEST_P(Gate, G3_NothingIsPublishedWhileOnePartitionsErrorIsLate) {
  const std::vector<NodeId> voters = bed.voters(kGroup);
  std::vector accounts{account_in(kPartition), account_spared_by(voters)};
  std::ranges::sort(accounts);
  bed.host(voters[1]).pause();
  bed.host(voters[2]).pause();
  hold("error", [&](const Packet& it) { return is<Replies>(it) && it.from == voters[0]; });
  const CallNumber number = stage.callers.prepare({accounts});
  const Expected reply = send(number, kGateway, 3s);
  world.run_for(2s);
  EXPECT_FALSE(reply->has_value());
  lift("error");
  net.release();
  EXPECT_THAT(await(reply), HasStatus(503));

  bed.host(voters[1]).resume();
  bed.host(voters[2]).resume();
  const HttpResponse retried = await(send(number));
  EXPECT_THAT(retried, HasStatus(200));
  EXPECT_EQ(header_of(retried, "idempotent-replayed"), "");
}

TEST_P(Gate, G4_APartitionWithoutReplicasIsNamedAndOthersServe) {
  const std::vector<NodeId> voters = bed.voters(kGroup);
  const std::int64_t spared = account_spared_by(voters);
  for (const NodeId voter : voters) bed.host(voter).crash();
  for (NodeId gateway = kGateway; is_gateway(gateway); gateway = gateway.next()) restart(gateway);
  world.run_for(2s);
  const HttpResponse refusal = call({}, 800ms);
  EXPECT_THAT(refusal, HasStatus(503));
  EXPECT_THAT(refusal.body, HasSubstr(R"("code":"unavailable")"));
  EXPECT_THAT(refusal.body, testing::ContainsRegex("partitions? 0[^0-9]"));
  EXPECT_THAT(call({{{spared}}}, 800ms), HasStatus(200));
}

TEST_P(Gate, G5_HeldFenceRepliesConfirmNoLaterCall) {
  const NodeId old = bed.leader(kGroup);
  blind_gateways();
  hold("fence", [old](const Packet& it) { return it.lane == Lane::consensus && it.to == old; });
  bed.host(old).freeze_clock();
  EXPECT_THAT(call({{{account_in(kPartition)}}}, 60ms), HasStatus(504));
  ASSERT_FALSE(net.held().empty());
  lift("fence");
  strand(old);
  bed.host(old).pause();
  write(await_other_leader(old));
  bed.host(old).resume();
  net.reset(old, kGateway);
  // The first call's fence may now pass. Its reply must fill no slot of the second.
  const Expected reply = send(stage.callers.prepare({{{account_in(kPartition)}}}));
  world.run_for(20ms);
  net.release();
  world.run_for(600ms);
  lift("blind");
  EXPECT_THAT(await(reply), HasStatus(200));
}

TEST_P(Gate, G6_ALeaderThatHandedOverGivesNoPartial) {
  const std::vector<NodeId> voters = bed.voters(kGroup);
  Replicas& successor = bed.node(voters[1])->replicas();
  const Term term = successor.hint(kGroup).term;
  blind_gateways();
  hold("news", [&](const Packet& it) { return it.lane == Lane::consensus && it.to == voters[0]; });
  bed.node(voters[0])->replicas().transfer(kGroup, voters[1]);
  ASSERT_TRUE(world.run_until([&] { return successor.hint(kGroup).term > term; }, 200ms));
  strand(voters[0]);
  write(await_other_leader(voters[0]));
  call_deposed_leader(voters[0]);
}

TEST_P(Gate, G7_ACoordinatorWithAnOldMemberListGetsNoStalePartial) {
  const std::vector<NodeId> voters = bed.voters(kGroup);
  blind_gateways();
  strand(voters[0]);
  const NodeId leader = await_other_leader(voters[0]);
  world.run_for(300ms);  // The new leader first compares its members with the catalog's, and would undo the change.
  std::vector<Member> members{bed.node(leader)->replicas().self()};
  for (const NodeId node : bed.nodes()) {
    const bool outsider = !is_gateway(node) && std::ranges::count(voters, node) == 0;
    if (outsider && members.size() < kShape.replicas) members.push_back(bed.node(node)->replicas().self());
  }
  const auto replaced = [&] {
    return std::ranges::is_permutation(bed.node(leader)->replicas().status(kGroup)->members.voters, members);
  };
  for (int attempt = 0; attempt < 100 && !replaced(); ++attempt) {
    bed.node(leader)->replicas().reconfigure(kGroup, members);
    world.run_until(replaced, 50ms);
  }
  ASSERT_TRUE(replaced());
  write(leader);
  // The old leader can now reach the voter that was dropped beside it: a majority of the list that both remember.
  const NodeId dropped = leader == voters[1] ? voters[2] : voters[1];
  call_deposed_leader(voters[0], [&] {
    drop("strand", [&](const Packet& it) {
      const bool between = (it.from == voters[0] && it.to == dropped) || (it.from == dropped && it.to == voters[0]);
      return it.lane == Lane::consensus && (it.from == voters[0] || it.to == voters[0]) && !between;
    });
  });
}

class GateWithSmallCalls : public Gate {
 protected:
  GateWithSmallCalls() { world.limits().default_budget.call_bytes = 8_KiB; }
};

TEST_P(GateWithSmallCalls, G8_LosingAHostBetweenTopKRoundsKeepsTheAnswerExact) {
  std::vector<std::int64_t> accounts(600);
  for (std::int64_t& account : accounts) account = static_cast<std::int64_t>(bed.random().below(Stage::kAccounts));
  stage.writers.insert(accounts);
  ASSERT_TRUE(stage.finish_writes());
  const Match round = [](const Packet& it) { return is<Wave>(it) && !read<Wave>(it)->questions.empty(); };
  for (const bool returns : {true, false}) {
    const std::uint64_t evictions = probe_counts()["reply_evicted"];
    hold("round", round);
    // The second call ranks more keys than the first one's forecast covers, so it too needs a round.
    const Expected reply = send(stage.callers.prepare({.k = returns ? 3U : 4U}));
    ASSERT_TRUE(run_until_held(round));
    const NodeId host = net.held().front().to;
    bed.host(host).crash();
    if (returns) restart(host);
    lift("round");
    net.release();
    EXPECT_THAT(await(reply), HasStatus(200));
    EXPECT_GT(probe_counts()["reply_evicted"], evictions);
  }
}

class GateWithShortRetention : public Gate {
 protected:
  GateWithShortRetention() { world.limits().result_retention = 10min; }
};

TEST_P(GateWithShortRetention, G9_SteppedAndFrozenClocksCostOnlyTime) {
  const CallNumber first = stage.callers.prepare({});
  EXPECT_THAT(await(send(first)), HasStatus(200));
  for (const Duration step : {5h, -11h, 48h}) {
    for (const NodeId node : bed.nodes()) bed.host(node).step_wall_clock(node.value % 4 == 0 ? -step : step);
    fake::Host& frozen = bed.host(step < 0h ? bed.leader(result_group(0)) : bed.leader(kGroup));
    frozen.freeze_clock();
    stage.writers.insert({account_in(kPartition)});
    stage.callers.persist(stage.callers.prepare({}), 5);
    world.run_for(12s);
    frozen.freeze_clock(false);
    write();
    EXPECT_THAT(call(), HasStatus(200));
    EXPECT_THAT(await(send(first)), HasStatus(200));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, Gate, kScriptSeeds);
INSTANTIATE_TEST_SUITE_P(Seeds, GateWithShortLogs, kScriptSeeds);
INSTANTIATE_TEST_SUITE_P(Seeds, GateWithSmallCalls, kScriptSeeds);
INSTANTIATE_TEST_SUITE_P(Seeds, GateWithShortRetention, kScriptSeeds);

}  // namespace
}  // namespace th::sim
