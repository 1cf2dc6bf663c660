#include "cluster/testing/test_bed.h"

namespace th::cluster {
namespace {

struct Traffic {
  double mean_messages = 0;
  std::size_t most_messages = 0;  // From one node.
  std::size_t bytes = 0;
};

// Counts what the nodes send, Raft's own traffic aside, while `run` runs.
Traffic traffic_of(TestBed& bed, Task run) {
  Traffic traffic;
  std::map<NodeId, std::size_t> sent;
  bed.world.net().intercept([&](const fake::Packet& packet) {
    if (packet.lane != Lane::consensus) {
      traffic.most_messages = std::max(traffic.most_messages, ++sent[packet.from]);
      traffic.mean_messages += 1.0 / static_cast<double>(bed.catalog(1).nodes.size());
      traffic.bytes += packet.bytes.size();
    }
    return fake::Verdict::deliver;
  });
  run();
  bed.world.net().intercept(nullptr);
  return traffic;
}

class Scale : public testing::TestWithParam<std::uint32_t> {};

TEST_P(Scale, CatalogTrafficStaysFlatANode) {
  const std::uint32_t nodes = GetParam();
  TestBed bed;
  bed.zones = 3;
  ASSERT_TRUE(bed.start(nodes, 4 * nodes));
  const std::uint64_t version = bed.catalog().version;

  const Traffic idle = traffic_of(bed, [&] { bed.world.run_for(10s); });
  EXPECT_EQ(bed.catalog().version, version);
  EXPECT_LE(idle.mean_messages / 10, 2.1);
  EXPECT_LE(idle.most_messages / 10, 2 * 33) << "the leader may also be a relay";
  EXPECT_LE(idle.bytes / 10 / nodes, 200);

  const Traffic change = traffic_of(bed, [&] { EXPECT_TRUE(bed.change(nodes, ActivateService{"s"})); });
  EXPECT_LE(change.bytes / nodes, 1000);
  fmt::print(
      "{} nodes, a second: {:.2f} messages and {} bytes a node, {} messages at most; a change: {} bytes a node; "
      "the catalog: {} bytes\n",
      nodes, idle.mean_messages / 10, idle.bytes / 10 / nodes, idle.most_messages / 10, change.bytes / nodes,
      encode(bed.catalog()).size());
}

INSTANTIATE_TEST_SUITE_P(Nodes, Scale, testing::Values(12, 100));
INSTANTIATE_TEST_SUITE_P(DISABLED_Large, Scale, testing::Values(300, 1000));

}  // namespace
}  // namespace th::cluster
