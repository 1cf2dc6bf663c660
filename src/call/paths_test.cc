#include "call/paths.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

namespace th {
namespace {

constexpr NodeId kSelf{5000};

// Partition p is led by host p % hosts + 1, and has the one key 10 * p.
class PathsTest : public testing::Test {
 protected:
  void form(std::uint32_t hosts) {
    for (std::uint32_t id = 1; id <= hosts; ++id) catalog.nodes[NodeId(id)].profile.zone = fmt::format("z{}", id % 2);
    catalog.nodes[kSelf].profile.role = NodeRole::gateway;
    paths.follow(catalog);
    std::vector<std::int64_t> keys;
    for (std::uint32_t p = 0; p < 4 * hosts; ++p) {
      targets.partitions.emplace_back(p);
      keys.push_back(std::int64_t{10} * p);
      targets.key_ends.push_back(p + 1);
      wanted.push_back({p, NodeId(p % hosts + 1)});
    }
    targets.keys = std::move(keys);
  }

  // Checks that each wanted partition reaches its host once, with its key, and gives the node that each host is asked
  // through.
  std::map<NodeId, NodeId> split(Paths::Prefer prefer = Paths::Prefer::relays) {
    std::map<NodeId, NodeId> via;
    std::map<std::uint32_t, NodeId> reached;
    Paths::Split all = paths.split(targets, wanted, prefer, now);
    for (Paths::Share& share : all.shares) {
      const Targets chosen = targets.select(all.positions_of(share));
      const auto& partitions = chosen.partitions;
      if (share.legs.empty()) share.legs = {{share.node, static_cast<std::uint32_t>(partitions.size())}};
      for (std::size_t leg = 0; leg < share.legs.size(); ++leg) {
        via[share.legs[leg].host] = share.node;
        for (std::uint32_t i = leg_begin(share.legs, leg); i < share.legs[leg].end; ++i) {
          EXPECT_TRUE(reached.emplace(partitions[i].value, share.legs[leg].host).second);
          EXPECT_EQ(std::get<std::vector<std::int64_t>>(*chosen.keys)[i], 10 * partitions[i].value);
        }
      }
    }
    if (ends_wave) paths.on_wave_sent();
    EXPECT_EQ(reached.size(), wanted.size());
    for (const Paths::Wanted& one : wanted) EXPECT_EQ(reached[one.position], one.host);
    return via;
  }

  static std::set<NodeId> receivers(const std::map<NodeId, NodeId>& via) {
    std::set<NodeId> nodes;
    for (const auto& [host, node] : via) nodes.insert(node);
    return nodes;
  }

  Catalog catalog;
  Limits limits{.relay_from_hosts = 48};
  Paths paths{limits, kSelf, 7};
  Targets targets;
  std::vector<Paths::Wanted> wanted;
  Instant now{1h};
  bool ends_wave = true;
};

TEST_F(PathsTest, AStandInGetsWhatItInheritsFromEachHostApart) {
  for (const std::uint32_t hosts : {12U, 100U}) {
    targets = {};
    wanted.clear();
    form(hosts);
    for (Paths::Wanted& one : wanted) {
      if (one.host.value <= 2) one.in_place_of = std::exchange(one.host, NodeId(3));
    }
    split();
    std::set<std::vector<std::uint32_t>> runs;
    const Paths::Split all = paths.split(targets, wanted, Paths::Prefer::relays, now);
    for (const Paths::Share& share : all.shares) {
      const std::vector<Leg> whole{{share.node, share.end - share.begin}};
      std::uint32_t at = 0;
      for (const Leg& leg : share.legs.empty() ? whole : share.legs) {
        std::vector<std::uint32_t> run;
        for (; at < leg.end; ++at) run.push_back(targets.partitions[all.positions_of(share)[at]].value);
        runs.insert(run);
      }
    }
    EXPECT_EQ(all.hosts, hosts);
    for (std::uint32_t first = 0; first < hosts; ++first)
      EXPECT_TRUE(runs.contains({first, first + hosts, first + 2 * hosts, first + 3 * hosts})) << first;
  }
}

TEST_F(PathsTest, ASmallClusterIsAskedDirectly) {
  form(12);
  EXPECT_EQ(receivers(split()).size(), 12);
}

TEST_F(PathsTest, ByDefaultRelaysBeginAtFourHundredHosts) {
  limits = Limits();
  form(399);
  EXPECT_EQ(receivers(split()).size(), 399);
  targets = {};
  wanted.clear();
  form(400);
  EXPECT_EQ(receivers(split()).size(), 20);
}

TEST_F(PathsTest, ALateWavePollsThroughHostsThatLed) {
  form(100);
  for (Paths::Wanted& one : wanted) one.host = NodeId((one.host.value - 1) / 3 * 3 + 1);  // The others are dead.
  ends_wave = false;
  split();
  const auto stops = paths.tour(100, now + 2 * limits.heartbeat_interval);
  ASSERT_FALSE(stops.empty());
  for (const auto& [relay, members] : stops) EXPECT_EQ(relay.value % 3, 1) << relay.value;
}

TEST_F(PathsTest, ALargeClusterIsAskedThroughOneRelayACellInItsZone) {
  form(900);
  const auto via = split();
  EXPECT_EQ(receivers(via).size(), 30);
  for (const auto& [host, relay] : via) EXPECT_EQ(host.value % 2, relay.value % 2);
  EXPECT_EQ(receivers(split(Paths::Prefer::direct)).size(), 900);
}

TEST_F(PathsTest, AFewHostsOfALargeClusterAreAskedDirectly) {
  form(900);
  wanted.resize(10);
  for (const auto& [host, node] : split()) EXPECT_EQ(host, node);
}

TEST_F(PathsTest, EveryHostTakesATurn) {
  form(100);
  std::set<NodeId> relays;
  for (int turn = 0; turn < 10; ++turn, now += 10ms) relays.merge(receivers(split()));
  EXPECT_EQ(relays.size(), 100);
}

TEST_F(PathsTest, AWaveHasOneRelayACellHoweverLongItGathers) {
  form(100);
  ends_wave = false;
  const std::set<NodeId> first = receivers(split());
  now += 30ms;
  EXPECT_EQ(receivers(split()), first);
  paths.on_wave_sent();
  for (const NodeId relay : receivers(split())) EXPECT_FALSE(first.contains(relay));
}

TEST_F(PathsTest, AHostThatHasLostItsPartitionsIsNoRelay) {
  ends_wave = false;  // So that the first relays would keep their turn.
  form(100);
  split();
  for (Paths::Wanted& one : wanted) one.host = NodeId((one.host.value + 3) / 4 * 4);
  for (int step = 0; step < 50; ++step) {
    now += 100ms;
    for (const NodeId relay : receivers(split())) EXPECT_EQ(relay.value % 4, 0);
  }
}

TEST_F(PathsTest, AShunnedHostIsReachedThroughAnotherForAWhile) {
  form(4);
  paths.shun(NodeId(2), now);
  for (const auto& [host, node] : split(Paths::Prefer::direct)) EXPECT_EQ(host == node, host != NodeId(2));
  now += 1min;
  EXPECT_EQ(split().at(NodeId(2)), NodeId(2));
}

TEST_F(PathsTest, AShunnedHostIsReachedThroughItsFollowerForAsLongAsTheRouterNamesOne) {
  form(6);
  for (Paths::Wanted& one : wanted) one.via = one.host == NodeId(2) ? NodeId(5) : NodeId();
  EXPECT_EQ(split().at(NodeId(2)), NodeId(2));
  paths.shun(NodeId(2), now);
  for (int turn = 0; turn < 8; ++turn, now += 1s) EXPECT_EQ(split().at(NodeId(2)), NodeId(5));
  paths.shun(NodeId(5), now);
  EXPECT_NE(split().at(NodeId(2)), NodeId(5));
  for (Paths::Wanted& one : wanted) one.via = {};
  now += 2s;
  EXPECT_EQ(split().at(NodeId(2)), NodeId(2));
}

TEST_F(PathsTest, AnAbsentHostIsReachedThroughARelayButIsNone) {
  form(4);
  catalog.nodes[NodeId(2)].state = NodeState::absent;
  paths.follow(catalog);
  for (int turn = 0; turn < 8; ++turn, now += 10ms) {
    paths.shun(NodeId(2), now);
    EXPECT_NE(split().at(NodeId(2)), NodeId(2));
    paths.shun(NodeId(3), now + 1min);
    EXPECT_NE(split().at(NodeId(3)), NodeId(2));
  }
}

TEST_F(PathsTest, WithoutAUsableRelayOrACellHostsAreAskedDirectly) {
  form(100);
  wanted[0].host = NodeId(777);
  EXPECT_EQ(split().at(NodeId(777)), NodeId(777));
  for (std::uint32_t id = 1; id <= 100; ++id) paths.shun(NodeId(id), now);
  EXPECT_EQ(receivers(split()).size(), 101);
}

}  // namespace
}  // namespace th
