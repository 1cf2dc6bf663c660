#include "cluster/membership/departures.h"

#include <gmock/gmock.h>

namespace th::cluster {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Nodes 1 to 3 keep the artifacts, and node 4 is draining.
class Departures : public testing::Test {
 protected:
  Departures() {
    for (std::uint32_t id = 1; id <= 4; ++id) {
      catalog.nodes[NodeId(id)].incarnation = Incarnation(1);
      beats.push_back({.member = {NodeId(id), Incarnation(1)}});
    }
    catalog.nodes[NodeId(4)].state = NodeState::draining;
    catalog.services["s"].versions = {{.artifact = wasm, .native = sha256("native")}};
  }

  std::vector<NodeId> drained() { return drained_nodes(catalog, catalog, beats); }

  const Digest wasm = sha256("wasm");
  Catalog catalog{.placement = {{NodeId(1), NodeId(2), NodeId(3)}}};
  std::vector<Beat> beats;
};

TEST_F(Departures, ANodeStaysUntilMostKeepersHaveItsFiles) {
  beats[0].stock.missing = {wasm};
  beats[1].stock.checked = false;
  EXPECT_THAT(drained(), IsEmpty());
  beats[1].stock.checked = true;
  EXPECT_THAT(drained(), ElementsAre(NodeId(4)));
}

TEST_F(Departures, AFileThatIsLostEverywhereHoldsUpNobody) {
  for (Beat& beat : beats) beat.stock.missing = {wasm};
  EXPECT_THAT(drained(), ElementsAre(NodeId(4)));
}

TEST_F(Departures, ASilentNodeMayHoldTheLastCopyUntilItIsDeclaredLost) {
  beats.pop_back();
  for (Beat& beat : beats) beat.stock.missing = {wasm};
  EXPECT_THAT(drained(), IsEmpty());
  catalog.lost = {{NodeId(4), Incarnation(1)}};
  EXPECT_THAT(drained(), ElementsAre(NodeId(4)));
}

}  // namespace
}  // namespace th::cluster
