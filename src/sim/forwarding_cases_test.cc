#include "base/contains.h"
#include "sim/test_script.h"

namespace th::sim {
namespace {

class Forwarded : public Script {};

TEST_P(Forwarded, ACallWithoutAKeyThatIsSentAgainIsOrderedOnce) {
  const NodeId door(5);
  const PartitionId watched(bed.leader(kGroup) == door ? 1 : 0);
  ASSERT_NE(bed.leader(group_of(watched)), door);
  int orders = 0;
  int forwardings = 0;
  drop("watch", [&](const fake::Packet& packet) {
    forwardings += is<ToCoordinator>(packet) ? 1 : 0;
    for (const Order& order : read<Wave>(packet).value_or(Wave()).orders) {
      orders += order.legs.empty() && contains(order.targets.partitions, watched) ? 1 : 0;
    }
    return false;
  });
  for (const NodeId node : bed.nodes()) bed.host(node).stall(Pool::scan, !is_gateway(node));
  HttpRequest request = ask({});
  request.headers.emplace_back("tallyhost-deadline-ms", "10000");
  const auto reply = std::make_shared<std::optional<Reply>>();
  bed.send(door, std::move(request), 10s, [reply](const Reply& got) { *reply = got; });
  world.run_for(50ms);
  ASSERT_EQ(orders, 1);

  // Its node hears of a reset, and sends the call again.
  for (NodeId gateway(1); is_gateway(gateway); gateway = gateway.next()) net.reset(door, gateway);
  world.run_for(1s);
  for (const NodeId node : bed.nodes()) bed.host(node).stall(Pool::scan, false);
  EXPECT_THAT(await(reply), HasStatus(200));
  EXPECT_GT(forwardings, 1);
  EXPECT_EQ(orders, 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Forwarded, kScriptSeeds);

}  // namespace
}  // namespace th::sim
