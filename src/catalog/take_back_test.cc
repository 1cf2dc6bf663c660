#include <gmock/gmock.h>

#include "catalog/placement.h"

namespace th {
namespace {

TEST(TakeBack, LetsAMoveBetweenTwoDrainingNodesEnd) {
  const NodeId one(1), two(2), source(3), destination(4);
  Catalog catalog{.replicas = 3};
  for (const NodeId id : {one, two, source, destination}) catalog.nodes[id] = {};
  catalog.placement = {{one, two, destination}};
  catalog.moving[kCatalogGroup] = {one, two, source};
  const Moves voters = catalog.moving;

  catalog.nodes[destination].state = NodeState::draining;
  EXPECT_EQ(moves_to_take_back(catalog, voters), voters);
  catalog.nodes[source].state = NodeState::draining;
  EXPECT_THAT(moves_to_take_back(catalog, voters), testing::IsEmpty());
  catalog.nodes[destination].silent_us = 1;
  EXPECT_EQ(moves_to_take_back(catalog, voters), voters);
}

TEST(TakeBack, KeepsTheVoterOfTheZoneThatLosesItsNewcomer) {
  Catalog catalog{.replicas = 3};
  for (std::uint32_t id = 1; id <= 6; ++id) catalog.nodes[NodeId(id)].profile.zone = std::to_string(id % 3);
  catalog.placement = {{NodeId(1), NodeId(5), NodeId(6)}};
  catalog.moving[kCatalogGroup] = {NodeId(1), NodeId(2), NodeId(3)};
  catalog.nodes[NodeId(6)].state = NodeState::draining;
  EXPECT_THAT(moves_to_take_back(catalog, catalog.moving).at(kCatalogGroup),
              testing::ElementsAre(NodeId(1), NodeId(5), NodeId(3)));
}

}  // namespace
}  // namespace th
