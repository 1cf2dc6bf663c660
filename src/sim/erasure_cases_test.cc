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

INSTANTIATE_TEST_SUITE_P(Seeds, Erasure, kScriptSeeds);

}  // namespace
}  // namespace th::sim
