#include <set>

#include "sim/test_script.h"

namespace th::sim {
namespace {

using fake::Packet;

bool to_relay(const Packet& packet) {
  const auto wave = read<Wave>(packet);
  return wave && std::ranges::any_of(wave->orders, [](const Order& order) { return !order.legs.empty(); });
}

// Few enough keys fit a call that top-K needs rounds.
class Relays : public Script {
 protected:
  Relays() {
    world.limits().relay_from_hosts = 3;
    world.limits().default_budget.call_bytes = 8_KiB;
  }

  void write_many() {
    std::vector<std::int64_t> accounts(600);
    for (std::int64_t& account : accounts) account = static_cast<std::int64_t>(bed.random().below(Stage::kAccounts));
    stage.writers.insert(accounts);
    ASSERT_TRUE(stage.finish_writes());
  }

  static bool between_hosts(const Packet& packet) {
    return packet.from != packet.to && !is_gateway(packet.from) && !is_gateway(packet.to);
  }
};

TEST_P(Relays, AWideCallCostsItsCoordinatorOneMessageACell) {
  write();
  std::size_t waves = 0;
  drop("count", [&](const Packet& it) {
    waves += is_gateway(it.from) && is<Wave>(it) && !read<Wave>(it)->orders.empty() ? 1 : 0;
    return false;
  });
  EXPECT_THAT(call(), HasStatus(200));
  EXPECT_EQ(waves, 2);
  lift("count");
}

TEST_P(Relays, AKilledOrPausedRelayCostsOnlyTime) {
  write_many();
  for (const bool killed : {true, false}) {
    const Match reply_to_relay = [](const Packet& it) { return is<Replies>(it) && between_hosts(it); };
    hold("replies", reply_to_relay);
    const Expected reply = send(stage.callers.prepare({}), kGateway, 800ms);
    ASSERT_TRUE(run_until_held(reply_to_relay));
    const NodeId relay = net.held().front().to;
    killed ? bed.host(relay).crash() : bed.host(relay).pause();
    lift("replies");
    net.release();
    EXPECT_THAT(await(reply), HasStatus(200));
    killed ? restart(relay) : bed.host(relay).resume();
    EXPECT_TRUE(bed.run_until_healthy(60s));
  }
}

TEST_P(Relays, TheLateReportOfARelayThatWasGivenUpCountsNothingTwice) {
  write_many();
  hold("order", to_relay);
  const Expected reply = send(stage.callers.prepare({}));
  ASSERT_TRUE(run_until_held(to_relay));
  const NodeId relay = net.held().front().to;
  hold("report", [&](const Packet& it) { return is<Replies>(it) && it.from == relay && is_gateway(it.to); });
  lift("order");
  net.release();
  const std::uint64_t lost = probe_counts()["relay.lost"];
  ASSERT_TRUE(world.run_until([&] { return probe_counts()["relay.lost"] > lost; }, 1s));
  lift("report");
  net.release();
  EXPECT_THAT(await(reply), HasStatus(200));
}

TEST_P(Relays, HostsThatARelayCannotReachAreAskedDirectly) {
  write_many();
  drop("cut", [](const Packet& it) { return is<Wave>(it) && between_hosts(it); });
  EXPECT_THAT(call({}, 800ms), HasStatus(200));
}

TEST_P(Relays, LosingAHostBehindARelayBetweenTopKRoundsKeepsTheAnswerExact) {
  write_many();
  const Match round = [](const Packet& it) {
    return is<Wave>(it) && between_hosts(it) && !read<Wave>(it)->questions.empty();
  };
  const std::uint64_t failures = probe_counts()["relay.question_failed"];
  hold("round", round);
  const Expected reply = send(stage.callers.prepare({.k = 3}));
  ASSERT_TRUE(run_until_held(round));
  bed.host(net.held().front().to).crash();
  lift("round");
  net.release();
  EXPECT_THAT(await(reply), HasStatus(200));
  EXPECT_GT(probe_counts()["relay.question_failed"], failures);
}

class RelaysWithKeptTallies : public Relays {
 protected:
  // Makes a top-K call, and gives how long after its answer the relays had released all that their hosts kept.
  Duration time_to_release() {
    write_many();
    std::set<KeptId> kept;
    drop("watch", [&](const Packet& it) {
      if (!between_hosts(it)) return false;
      for (const Report& report : read<Replies>(it).value_or(Replies()).reports) {
        if (report.kept) kept.insert(report.kept);
      }
      for (const KeptId id : read<Wave>(it).value_or(Wave()).releases) kept.erase(id);
      return false;
    });
    EXPECT_THAT(call({.k = 3}, 10s), HasStatus(200));
    const Duration answered = world.elapsed();
    EXPECT_FALSE(kept.empty());
    EXPECT_TRUE(world.run_until([&] { return kept.empty(); }, 1s));
    lift("watch");
    return world.elapsed() - answered;
  }
};

TEST_P(RelaysWithKeptTallies, ARelayWaitsAWhileForAWaveToCarryItsReleases) { EXPECT_GT(time_to_release(), 200ms); }

// The old leader hears nothing of consensus and its timers stand, so it scans as if it still led.
TEST_P(Relays, WitnessesExposeADeposedLeader) {
  const NodeId old = bed.leader(kGroup);
  drop("blind", [](const Packet& it) { return is<cluster::Leaders>(it) && is_gateway(it.to); });
  drop("deaf", [](const Packet& it) { return is<cluster::Sweep>(it) && is_gateway(it.to); });
  drop("strand", [old](const Packet& it) { return it.lane == Lane::consensus && (it.from == old || it.to == old); });
  bed.host(old).freeze_clock();
  ASSERT_TRUE(world.run_until([&] { return bed.leader(kGroup) && bed.leader(kGroup) != old; }));
  write(bed.leader(kGroup));
  const std::uint64_t failed = probe_counts()["witnesses.failed"];
  std::vector<Expected> replies(8);
  for (Expected& reply : replies) reply = send(stage.callers.prepare({}));
  world.run_for(600ms);
  lift("blind");
  for (const Expected& reply : replies) EXPECT_THAT(await(reply), HasStatus(200));
  EXPECT_GT(probe_counts()["witnesses.failed"], failed);
}

TEST_P(Relays, ALeadersSlowDiskHoldsUpNoCall) {
  write();
  const NodeId leader = bed.leader(kGroup);
  bed.host(leader).stall(Pool::log);
  stage.writers.insert({account_in(kPartition)});
  world.run_for(100ms);
  EXPECT_THAT(call({}, 100ms), HasStatus(200));
}

class NoRelays : public Script {};

TEST_P(NoRelays, AHostThatItsCoordinatorCannotReachIsAskedThroughAnother) {
  write();
  const NodeId host = bed.leader(kGroup);
  for (NodeId gateway = kGateway; is_gateway(gateway); gateway = gateway.next()) net.cut(gateway, host);
  for (int count = 0; count < 3; ++count) EXPECT_THAT(call({}, 800ms), HasStatus(200));
  EXPECT_EQ(bed.leader(kGroup), host);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Relays, kScriptSeeds);
INSTANTIATE_TEST_SUITE_P(Seeds, RelaysWithKeptTallies, kScriptSeeds);
INSTANTIATE_TEST_SUITE_P(Seeds, NoRelays, kScriptSeeds);

}  // namespace
}  // namespace th::sim
