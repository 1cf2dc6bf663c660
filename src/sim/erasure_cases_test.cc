#include "sim/test_script.h"

namespace th::sim {
namespace {

class Erasure : public Script {
 protected:
  Expected queue(NodeId via, HttpRequest request) {
    auto expected = std::make_shared<std::optional<Reply>>();
    bed.send(via, std::move(request), 10s, [expected](const Reply& reply) { *expected = reply; });
    return expected;
  }
};

TEST_P(Erasure, ANewLeaderThatHasNotAppliedItYetDoesNotReplayTheResult) {
  HttpRequest keyed = ask({});
  keyed.headers.emplace_back("idempotency-key", "to-be-erased");
  keyed.headers.emplace_back("tallyhost-deadline-ms", "5000");
  const HttpResponse result = await(queue(kGateway, keyed));
  ASSERT_THAT(result, HasStatus(200));
  const std::string id(header_of(result, "tallyhost-call-id"));
  const GroupId group = parse_call_id(id).value().group;
  world.run_for(2s);

  std::vector<NodeId> followers = bed.voters(group);
  std::erase(followers, bed.leader(group));
  const NodeId next = followers[0];
  bed.host(next).stall(Pool::apply);
  ASSERT_THAT(await(queue(followers[1], {"DELETE", "/v1/calls/" + id})), HasStatus(200));
  move_leader(group, next);
  const Expected retried = queue(next, keyed);
  world.run_for(200ms);
  bed.host(next).stall(Pool::apply, false);
  EXPECT_THAT(await(retried), HasStatus(410));
}

TEST_P(Erasure, ARetryThatJoinsTheCallOfADeposedCoordinatorDoesNotGetTheResult) {
  HttpRequest keyed = ask({});
  keyed.headers.emplace_back("idempotency-key", "to-be-erased");
  keyed.headers.emplace_back("tallyhost-deadline-ms", "10000");
  GroupId group;
  hold("replies", is<Replies>);
  drop("watch", [&group](const fake::Packet& packet) {
    if (const auto message = read<ToCoordinator>(packet)) group = message->group;
    return false;
  });
  queue(NodeId(5), keyed);
  ASSERT_TRUE(run_until_held(is<Replies>));
  lift("watch");
  const NodeId old = bed.leader(group);
  const NodeId stale = bed.voters(group)[2];
  const NodeId next = bed.voters(group)[1];
  ASSERT_EQ(old, bed.voters(group)[0]);

  bed.host(old).stall(Pool::apply);  // So it does not hear that it has published.
  lift("replies");
  net.release();
  world.run_for(50ms);
  drop("news", [stale](const fake::Packet& it) { return it.to == stale; });
  move_leader(group, next);
  const HttpResponse result = await(queue(next, keyed));
  ASSERT_THAT(result, HasStatus(200));
  const std::string id(header_of(result, "tallyhost-call-id"));
  ASSERT_THAT(await(queue(next, {"DELETE", "/v1/calls/" + id})), HasStatus(200));

  const Expected retried = queue(stale, keyed);
  world.run_for(5ms);
  lift("news");
  bed.host(old).stall(Pool::apply, false);
  EXPECT_THAT(await(retried), HasStatus(410));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Erasure, kScriptSeeds);

}  // namespace
}  // namespace th::sim
