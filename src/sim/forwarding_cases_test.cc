#include "base/contains.h"
#include "sim/publications.h"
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

TEST_P(Forwarded, ACallWithoutAKeyThatMeetsTwoCoordinatorsStoresOneResult) {
  const NodeId door(5);
  std::optional<GroupId> group;
  std::set<NodeId> coordinators;
  drop("watch", [&](const fake::Packet& packet) {
    if (const auto message = read<ToCoordinator>(packet)) group = message->group;
    if (is<Wave>(packet) && is_gateway(packet.from)) coordinators.insert(packet.from);
    return false;
  });
  for (const NodeId node : bed.nodes()) bed.host(node).stall(Pool::scan, !is_gateway(node));
  HttpRequest request = ask({});
  request.headers.emplace_back("tallyhost-deadline-ms", "10000");
  const auto reply = std::make_shared<std::optional<Reply>>();
  bed.send(door, std::move(request), 10s, [reply](const Reply& got) { *reply = got; });
  world.run_for(50ms);
  ASSERT_TRUE(group);

  const NodeId successor(bed.leader(*group).value % kShape.gateways + 1);
  move_leader(*group, successor);
  ASSERT_TRUE(world.run_until([&] { return coordinators.size() == 2; }, 5s));
  for (const NodeId node : bed.nodes()) bed.host(node).stall(Pool::scan, false);
  const HttpResponse answer = await(reply);
  EXPECT_THAT(answer, HasStatus(200));
  EXPECT_EQ(header_of(answer, "idempotent-replayed"), "");
  world.run_for(1s);

  const auto is_result = [prefix = results::Keys(*group).results_begin()](const auto& pair) {
    return pair.first.starts_with(prefix);
  };
  EXPECT_EQ(std::ranges::count_if(bed.host(successor).disk().copy().pairs, is_result), 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Forwarded, kScriptSeeds);

}  // namespace
}  // namespace th::sim
