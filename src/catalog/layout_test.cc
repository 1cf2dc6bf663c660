#include "catalog/layout.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <ranges>
#include <set>

#include "catalog/placement.h"

namespace th {
namespace {

using Peers = std::map<NodeId, std::set<NodeId>>;
using ZoneOf = std::function<std::uint32_t(std::uint32_t id)>;

Catalog unplaced(std::uint32_t hosts, std::uint32_t partitions, std::uint32_t replicas, const ZoneOf& zone_of) {
  Catalog catalog{.cluster = ClusterId(1), .version = 1, .partitions = partitions, .replicas = replicas};
  for (std::uint32_t id = 1; id <= hosts; ++id)
    catalog.nodes[NodeId(id)] = {Incarnation(1), {.zone = std::to_string(zone_of(id))}};
  return catalog;
}

Catalog formed(Catalog catalog) {
  catalog.placement = plan_placement(catalog, {});
  return catalog;
}

// As an earlier release formed it.
Catalog formed_as_a_ring(Catalog catalog) {
  const auto ids = catalog.nodes | std::views::keys;
  catalog.placement.resize(kFirstPartitionGroup + catalog.partitions);
  lay_out_in_a_ring(catalog, {ids.begin(), ids.end()}, std::span(catalog.placement).subspan(kFirstPartitionGroup));
  return formed(std::move(catalog));
}

auto partitions_of(const Catalog& catalog) { return std::span(catalog.placement).subspan(kFirstPartitionGroup); }

Peers peers_in(const Catalog& catalog) {
  Peers peers;
  for (const auto& group : partitions_of(catalog)) {
    for (const NodeId id : group) peers[id].insert(group.begin(), group.end());
  }
  for (auto& [id, others] : peers) others.erase(id);
  return peers;
}

double mean_peers(const Catalog& catalog) {
  double sum = 0;
  for (const auto& [id, others] : peers_in(catalog)) sum += static_cast<double>(others.size());
  return sum / static_cast<double>(catalog.nodes.size());
}

// The least difference of ids between two members of a group.
std::uint32_t least_gap(const std::vector<NodeId>& group) {
  const std::set<NodeId> sorted(group.begin(), group.end());
  std::uint32_t least = UINT32_MAX;
  for (auto id = std::next(sorted.begin()); id != sorted.end(); ++id)
    least = std::min(least, id->value - std::prev(id)->value);
  return least;
}

const ZoneOf kThreeInTurn = [](std::uint32_t id) { return id % 3; };

TEST(Layout, EveryHostHasSixPeersAllOverTheFleetAndLeadsWithEach) {
  const ZoneOf one = [](std::uint32_t) { return 0; };
  const ZoneOf five = [](std::uint32_t id) { return id % 5; };
  const ZoneOf own = [](std::uint32_t id) { return 1000 + id; };
  for (const std::uint32_t hosts : {30, 60, 105, 210, 300, 990}) {
    for (const ZoneOf& zone_of : {one, kThreeInTurn, five, own}) {
      const Catalog catalog = unplaced(hosts, 4 * hosts, 3, zone_of);
      Catalog with_gateway = catalog;
      with_gateway.nodes[NodeId(hosts + 1)] = {Incarnation(1), {.role = NodeRole::gateway}};
      with_gateway = formed(with_gateway);
      Peers followers;
      for (const auto& group : partitions_of(with_gateway)) followers[group[0]].insert(group.begin() + 1, group.end());
      ASSERT_EQ(followers, peers_in(with_gateway)) << hosts;
      for (const auto& [id, others] : followers) {
        ASSERT_EQ(others.size(), 6) << hosts;
        std::vector all(others.begin(), others.end());
        all.push_back(id);
        ASSERT_GE(least_gap(all), hosts / 20) << hosts;
      }
    }
  }
}

TEST(Layout, FiveReplicasKeepEightPeersThatAreNoNeighbours) {
  const Catalog catalog = formed(unplaced(300, 1200, 5, kThreeInTurn));
  EXPECT_EQ(mean_peers(catalog), 8);
  for (const auto& group : partitions_of(catalog)) EXPECT_GE(least_gap(group), 10);
}

TEST(Layout, AnyShapeIsAsEvenAndAsWellZonedAsARingWithAFewMorePeers) {
  for (std::uint64_t seed = 1; seed <= 150; ++seed) {
    std::mt19937_64 random(seed);
    const auto between = [&](std::uint32_t least, std::uint32_t most) {
      return static_cast<std::uint32_t>(least + random() % (most - least + 1));
    };
    const std::uint32_t hosts = between(1, 50);
    const std::uint32_t zones = between(1, 6);
    const ZoneOf zone_of = std::array<ZoneOf, 4>{
        [&](std::uint32_t id) { return id % zones; }, [&](std::uint32_t id) { return (id - 1) * zones / hosts; },
        [&](std::uint32_t) { return between(1, zones); },
        [&](std::uint32_t) { return std::min(between(1, zones), between(1, zones)); }}[seed % 4];
    const Catalog empty = unplaced(hosts, between(1, 8 * hosts), std::array{1U, 3U, 3U, 3U, 5U}[seed % 5], zone_of);
    const Catalog catalog = formed(empty);
    const Catalog ring = formed_as_a_ring(empty);
    SCOPED_TRACE(testing::Message() << "seed " << seed << ": " << hosts << " hosts, " << empty.partitions);

    const auto ids = catalog.nodes | std::views::keys;
    const std::size_t most_in_zone = catalog.zone_share({ids.begin(), ids.end()}, catalog.replicas);
    for (const auto& group : partitions_of(catalog)) {
      ASSERT_EQ(std::set(group.begin(), group.end()).size(), std::min(hosts, catalog.replicas));
      std::map<std::string, std::size_t> in_zone;
      for (const NodeId id : group) ASSERT_LE(++in_zone[catalog.nodes.at(id).profile.zone], most_in_zone);
    }
    const auto most_of_first = [](const Catalog& of, std::size_t members) {
      std::map<NodeId, int> counts;
      for (const auto& group : partitions_of(of)) {
        for (const NodeId id : group | std::views::take(members)) ++counts[id];
      }
      return std::ranges::max(counts | std::views::values);
    };
    EXPECT_LE(most_of_first(catalog, 1), most_of_first(ring, 1));
    EXPECT_LE(most_of_first(catalog, 5), most_of_first(ring, 5));
    EXPECT_LE(mean_peers(catalog), mean_peers(ring) + 3.5);
    EXPECT_EQ(plan_placement(catalog, {}), catalog.placement);
  }
}

TEST(Layout, AClusterThatWasFormedAsARingStaysOne) {
  const Catalog catalog = formed_as_a_ring(unplaced(300, 1200, 3, kThreeInTurn));
  EXPECT_EQ(mean_peers(catalog), 4);
  EXPECT_EQ(plan_placement(catalog, {}), catalog.placement);
}

TEST(Layout, OutlastsTheTradesOfAnUnevenLedgerAndTheRepairsOfDeadHosts) {
  Catalog catalog = formed(unplaced(300, 1200, 3, kThreeInTurn));
  const Peers at_first = peers_in(catalog);
  for (const std::uint32_t id : {1, 77, 78, 200}) {
    for (const NodeState state : {NodeState::dead, NodeState::active}) {
      catalog.nodes[NodeId(id)].state = state;
      catalog = formed(catalog);
    }
  }
  EXPECT_EQ(peers_in(catalog), at_first);

  PlanOptions options;
  for (std::uint64_t rank = 1; rank <= 1200; ++rank) options.size_bytes.push_back(600_MiB + 7_GiB / rank);
  std::ranges::shuffle(options.size_bytes, std::mt19937_64(1));
  catalog.placement = plan_placement(catalog, options);
  EXPECT_LE(mean_peers(catalog), 7);
  EXPECT_LE(std::ranges::count_if(partitions_of(catalog), [](const auto& group) { return least_gap(group) < 5; }), 12);
}

}  // namespace
}  // namespace th
