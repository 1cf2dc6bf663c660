#include "sim/test_script.h"

namespace th::sim {
namespace {

using fake::Packet;

class Publication : public Script {
 protected:
  // Sends the call and holds the hosts' replies to it. Gives its result group.
  GroupId start_and_hold(CallNumber number, NodeId via, Duration deadline) {
    GroupId group;
    hold("replies", is<Replies>);
    drop("watch", [&group](const Packet& packet) {
      if (const auto message = read<ToCoordinator>(packet)) group = message->group;
      return false;
    });
    first_reply = send(number, via, deadline);
    EXPECT_TRUE(run_until_held(is<Replies>));
    lift("watch");
    return group;
  }

  Expected first_reply;
};

TEST_P(Publication, K1_RetriesThatRaceAcrossALeaderChangeGetOneResult) {
  const CallNumber number = stage.callers.prepare({});
  const GroupId group = start_and_hold(number, NodeId(5), 10s);
  const std::vector<NodeId> voters = bed.voters(group);
  move_leader(group, voters[1]);
  write();
  const Expected second_reply = send(number, NodeId(6));
  ASSERT_TRUE(run_until_held([&](const Packet& it) { return it.to == voters[1]; }));
  lift("replies");
  net.release([&](const Packet& it) { return it.to == voters[GetParam() % 2]; });
  world.run_for(bed.random().between(0ms, 3ms));
  net.release();
  const HttpResponse first = await(first_reply);
  EXPECT_THAT(first, HasStatus(200));
  EXPECT_EQ(first.body, await(second_reply).body);
}

TEST_P(Publication, K2_AResultThatWasProposedAndLostDoesNotBlockItsRetry) {
  const CallNumber number = stage.callers.prepare({});
  const GroupId group = start_and_hold(number, NodeId(5), 150ms);
  const NodeId old = bed.leader(group);
  drop("proposal", [old](const Packet& it) { return it.from == old && it.lane != Lane::calls; });
  lift("replies");
  net.release();
  const HttpResponse refusal = await(first_reply);
  EXPECT_THAT(refusal.body, testing::HasSubstr("storing the result"));
  ASSERT_TRUE(world.run_until([&] { return bed.leader(group) && bed.leader(group) != old; }));
  const HttpResponse retried = await(send(number, NodeId(6), 800ms));
  EXPECT_THAT(retried, HasStatus(200));
  EXPECT_EQ(header_of(retried, "idempotent-replayed"), "");

  lift("proposal");
  EXPECT_TRUE(bed.run_until_healthy(10s));
  move_leader(group, old);
  EXPECT_EQ(await(send(number, old)).body, retried.body);
}

TEST_P(Publication, K3_LateRepliesToARefusedAttemptFillNoSlotOfTheNext) {
  const CallNumber number = stage.callers.prepare({});
  start_and_hold(number, kGateway, 80ms);
  EXPECT_THAT(await(first_reply), HasStatus(504));
  const std::size_t stale = net.held().size();
  write();
  stage.callers.amend(number, {.k = 2});
  const Expected reply = send(number);
  world.run_for(20ms);
  net.release([stale, seen = std::size_t{0}](const Packet&) mutable { return seen++ < stale; });
  world.run_for(20ms);
  EXPECT_FALSE(reply->has_value());
  lift("replies");
  net.release();
  EXPECT_THAT(await(reply), HasStatus(200));
}

TEST_P(Publication, ARetryGetsItsResultWhileAnotherRequestMisusesItsKey) {
  const CallNumber number = stage.callers.prepare({});
  const GroupId group = start_and_hold(number, NodeId(5), 10s);
  const NodeId next = bed.voters(group)[1];
  bed.host(next).stall(Pool::apply);  // So its look-ups miss the result.
  lift("replies");
  net.release();
  ASSERT_THAT(await(first_reply), HasStatus(200));
  move_leader(group, next);

  hold("replies", is<Replies>);
  HttpRequest intruder = ask({.k = 1});
  intruder.headers.emplace_back("idempotency-key", fmt::format("call-{}", number));
  bed.send(next, intruder, 10s, [](const Reply& /*reply*/) {});
  ASSERT_TRUE(run_until_held(is<Replies>));
  bed.host(next).stall(Pool::apply, false);
  EXPECT_THAT(await(send(number, next)), HasStatus(200));
}

class Expiry : public Publication {
 protected:
  Expiry() { world.limits().result_retention = 4s; }
};

TEST_P(Expiry, K4_AReplicaThatWasDownAcrossAnExpiryRefusesTheRetryToo) {
  const CallNumber number = stage.callers.prepare({});
  const HttpResponse result = await(send(number));
  ASSERT_THAT(result, HasStatus(200));
  const GroupId group = parse_call_id(header_of(result, "tallyhost-call-id")).value().group;
  const std::vector<NodeId> voters = bed.voters(group);
  const NodeId away = voters[GetParam() % 2];
  GetParam() % 4 < 2 ? bed.host(away).crash() : bed.host(away).power_loss();
  world.run_for(8s);
  restart(away);
  ASSERT_TRUE(bed.run_until_healthy(30s));
  for (const NodeId voter : voters) {
    move_leader(group, voter);
    EXPECT_THAT(await(send(number, voter)), HasStatus(410));
  }
}

using Tables = Script;

TEST_P(Tables, U5_NoWriteIsAcknowledgedIntoADroppedTable) {
  const std::vector<NodeId> informed = bed.voters(kCatalogGroup);
  NodeId behind(kShape.nodes);
  while (std::ranges::count(informed, behind) > 0) behind = NodeId(behind.value - 1);
  const std::shared_ptr<const Catalog>& copy = bed.node(behind)->cluster().catalog();
  const TableId dead = copy->tables.at(std::string(kTable)).id;
  drop("news", [behind](const Packet& it) { return is<cluster::FetchCatalog>(it) && it.from == behind; });
  for (const HttpRequest& change : {drop_table(kTable), create_table()}) {
    ASSERT_EQ(bed.fetch(informed[0], change).value().status / 100, 2);
  }
  ASSERT_EQ(copy->tables.at(std::string(kTable)).id, dead);

  const HttpRequest insert = put_rows({{.account = account_in(kPartition), .row = 1000, .mark = 5}}, false);
  const auto rows_counted = [&] {
    return parse_answer(bed.fetch(informed[0], ask({})).value().body).value().words.size();
  };
  const Reply blind = bed.fetch(behind, insert);
  EXPECT_TRUE(is_retryable(blind)) << describe(blind);
  lift("news");
  world.run_for(3s);
  EXPECT_EQ(rows_counted(), 0);
  EXPECT_THAT(bed.fetch(behind, insert).value(), HasStatus(200));
  EXPECT_EQ(rows_counted(), 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Publication, kScriptSeeds);
INSTANTIATE_TEST_SUITE_P(Seeds, Expiry, kScriptSeeds);
INSTANTIATE_TEST_SUITE_P(Seeds, Tables, kScriptSeeds);

}  // namespace
}  // namespace th::sim
