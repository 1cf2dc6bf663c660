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

}  // namespace
}  // namespace th
