#include "base/contains.h"
#include "base/metrics.h"
#include "sim/publications.h"
#include "sim/test_script.h"

namespace th::sim {
namespace {

class Forwarded : public Script {
 protected:
  // Ends each node that `victim_of` names, up to so many, and starts it again a second later. Returns how many. The
  // next only loses its connections, if `then_resets`.
  int end_nodes(const Expected& reply, int most, const std::function<NodeId(const fake::Packet&)>& victim_of,
                bool then_resets = false) {
    int deaths = 0;
    NodeId last;
    std::set<NodeId> down;
    drop("poison", [&](const fake::Packet& packet) {
      const NodeId victim = victim_of(packet);
      if (!victim || down.contains(victim)) return static_cast<bool>(victim);
      if (deaths == most) {
        if (victim == last || !std::exchange(then_resets, false)) return false;
        world.after(5ms, [this, victim] {
          for (const NodeId other : bed.nodes()) {
            if (other != victim) net.reset(other, victim);
          }
        });
        return true;
      }
      ++deaths;
      last = victim;
      down.insert(victim);
      world.after(5ms, [this, victim] { bed.host(victim).crash(); });
      world.after(1s, [this, &down, victim] {
        EXPECT_TRUE(bed.start(victim));
        down.erase(victim);
      });
      return true;
    });
    EXPECT_TRUE(world.run_until([&] { return reply->has_value() && down.empty(); }, 60s));
    lift("poison");
    EXPECT_FALSE(then_resets);
    return deaths;
  }

  static NodeId coordinator_of(const fake::Packet& packet) {
    const bool has_orders = !read<Wave>(packet).value_or(Wave()).orders.empty();
    return has_orders && is_gateway(packet.from) ? packet.from : NodeId();
  }
  static NodeId host_of(const fake::Packet& packet) {
    const std::vector<Order> orders = read<Wave>(packet).value_or(Wave()).orders;
    return !orders.empty() && orders[0].legs.empty() ? packet.to : NodeId();
  }

  Expected count_one_account(NodeId door) {
    const std::string sql = fmt::format("select count(*) from marks where account = {}", account_in(kPartition));
    return send(query(sql), door, 20s);
  }
};

TEST_P(Forwarded, AStatementThatEndsEachCoordinatorStopsAfterTheSecond) {
  const Expected reply = count_one_account(NodeId(5));
  EXPECT_EQ(end_nodes(reply, 10, coordinator_of), 2);
  EXPECT_THAT(await(reply), HasStatus(503));
  EXPECT_THAT(await(reply).body, testing::HasSubstr("nodes_lost"));
}

TEST_P(Forwarded, AStatementThatEndsEachHostStopsAfterTheSecond) {
  const Expected reply = count_one_account(kGateway);
  EXPECT_EQ(end_nodes(reply, 10, host_of), 2);
  EXPECT_THAT(await(reply), HasStatus(503));
  EXPECT_THAT(await(reply).body, testing::HasSubstr("nodes_lost"));
}

TEST_P(Forwarded, AStatementOutlastsOneCoordinator) {
  const Expected reply = count_one_account(NodeId(5));
  EXPECT_EQ(end_nodes(reply, 1, coordinator_of), 1);
  EXPECT_THAT(await(reply), HasStatus(200));
}

TEST_P(Forwarded, AStatementOutlastsOneHost) {
  const Expected reply = count_one_account(kGateway);
  EXPECT_EQ(end_nodes(reply, 1, host_of), 1);
  EXPECT_THAT(await(reply), HasStatus(200));
}

TEST_P(Forwarded, ACoordinatorThatOnlyLosesItsConnectionsIsNotLost) {
  const Expected reply = count_one_account(NodeId(5));
  EXPECT_EQ(end_nodes(reply, 1, coordinator_of, /*then_resets=*/true), 1);
  EXPECT_THAT(await(reply), HasStatus(200));
}

TEST_P(Forwarded, AHostThatOnlyLosesItsConnectionsIsNotLost) {
  const Expected reply = count_one_account(kGateway);
  EXPECT_EQ(end_nodes(reply, 1, host_of, /*then_resets=*/true), 1);
  EXPECT_THAT(await(reply), HasStatus(200));
}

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

TEST_P(Forwarded, ACallWithoutAKeyOutlastsTheLostAnswersToItsProbes) {
  const NodeId door(5);
  restart(door);
  ASSERT_TRUE(world.run_until([&] { return bed.node(door)->cluster().ready(); }, 30s));
  drop("probes", [&](const fake::Packet& packet) { return packet.from == door && is<ToCoordinator>(packet); });
  const Expected reply = send(ask({}), door, 2s);
  world.run_for(50ms);
  lift("probes");
  EXPECT_THAT(await(reply), HasStatus(200));
}

// Its hosts' scans are stalled until a node is lost.
class Orphaned : public Script {
 protected:
  Expected start_a_call() {
    drop("watch", [this](const fake::Packet& packet) {
      const bool has_orders = !read<Wave>(packet).value_or(Wave()).orders.empty();
      if (has_orders && is_gateway(packet.from)) coordinator = packet.from;
      return false;
    });
    stall_scans(true);
    Expected reply = send(query("select count(*) from marks where account % 2 = 0"), door, 30s);
    EXPECT_TRUE(world.run_until([this] { return static_cast<bool>(coordinator); }, 1s));
    world.run_for(50ms);
    lift("watch");
    return reply;
  }
  void stall_scans(bool stalls) {
    for (const NodeId node : bed.nodes()) {
      if (!is_gateway(node) && bed.node(node) != nullptr) bed.host(node).stall(Pool::scan, stalls);
    }
  }
  double scanned_rows() {
    double rows = 0;
    for (const NodeId node : bed.nodes())
      rows += bed.node(node) != nullptr ? bed.metrics(node).counter("shard_rows_total", "").Value() : 0;
    return rows;
  }
  // From a second after now on.
  double later_rows() {
    world.run_for(1s);
    const double before = scanned_rows();
    stall_scans(false);
    world.run_for(2s);
    return scanned_rows() - before;
  }

  NodeId door{5};
  NodeId coordinator;
};

TEST_P(Orphaned, ACallGoesOnWhileItsNodesLive) {
  const Expected reply = start_a_call();
  EXPECT_GT(later_rows(), 0);
  EXPECT_THAT(await(reply), HasStatus(200));
}

TEST_P(Orphaned, ACallStopsOnceItsDoorHasDied) {
  start_a_call();
  bed.host(door).crash();
  EXPECT_EQ(later_rows(), 0);
}

TEST_P(Orphaned, ACallStopsOnceItsDoorAndCoordinatorHaveDied) {
  door = kGateway;
  start_a_call();
  ASSERT_EQ(coordinator, door);
  bed.host(door).crash();
  EXPECT_EQ(later_rows(), 0);
}

TEST_P(Orphaned, ACallOutlastsTheBreakOfAllItsConnections) {
  const Expected reply = start_a_call();
  for (const NodeId node : bed.nodes()) {
    if (node != coordinator) net.reset(node, coordinator);
  }
  EXPECT_GT(later_rows(), 0);
  EXPECT_THAT(await(reply), HasStatus(200));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Orphaned, kScriptSeeds);
INSTANTIATE_TEST_SUITE_P(Seeds, Forwarded, kScriptSeeds);

}  // namespace
}  // namespace th::sim
