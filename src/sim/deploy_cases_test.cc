#include "catalog/commands.h"
#include "sim/test_script.h"

namespace th::sim {
namespace {

using fake::Packet;
using testing::HasSubstr;

class Deploying : public Script {
 protected:
  static constexpr NodeId kEntry{5};

  // Keeps every version of the catalog from the node, which otherwise works as ever.
  void keep_in_the_dark(NodeId node) {
    for (const NodeId voter : bed.voters(kCatalogGroup)) {
      if (voter != node) move_leader(kCatalogGroup, voter);
    }
    drop("dark", [node](const Packet& it) {
      return (it.to == node && is<cluster::Sweep>(it)) || (it.from == node && is<cluster::FetchCatalog>(it));
    });
  }

  NodeId gateway_without_catalog_lead() { return bed.leader(kCatalogGroup) == kGateway ? NodeId(2) : kGateway; }

  HttpResponse redeploy(NodeId via) {
    const auto expected = std::make_shared<std::optional<Reply>>();
    stage.redeploy(guests().back(), via, [expected](const Reply& reply) { *expected = reply; });
    return await(expected);
  }

  HttpResponse fetch(NodeId via, HttpRequest request) {
    return bed.fetch(via, std::move(request)).value_or(HttpResponse{.status = 0});
  }

  std::string live_artifact(NodeId node) {
    return to_hex(bed.node(node)->cluster().catalog()->services.at("audit").versions.back().artifact);
  }

  void lead_all_results(NodeId node) {
    for (std::uint32_t ordinal = 0; ordinal < kResultGroups; ++ordinal) move_leader(result_group(ordinal), node);
  }
};

TEST_P(Deploying, ADisputedServiceTakesNoCallsUntilItIsDeployedAgain) {
  Node& leader = *bed.node(bed.leader(kCatalogGroup));
  ReplaceCatalog dispute{leader.cluster().catalog()->version, *leader.cluster().catalog()};
  ++dispute.catalog.version;
  dispute.catalog.lineage = {1};
  dispute.catalog.disputed_services = {"audit"};
  leader.replicas().propose(kCatalogGroup, encode(CatalogCommand(dispute)), [](const Result<Bytes>& /*outcome*/) {});
  world.run_for(5s);
  const HttpResponse refusal = await(send(stage.callers.prepare({}), kEntry));
  EXPECT_THAT(refusal, HasStatus(503));
  EXPECT_THAT(refusal.body, HasSubstr("disputed"));
  ASSERT_THAT(redeploy(kEntry), HasStatus(200));
  EXPECT_THAT(await(send(stage.callers.prepare({}), kEntry)), HasStatus(200));
}

TEST_P(Deploying, ACoordinatorThatMissedADeployRunsNothingUntilItHasHeard) {
  const NodeId dark = gateway_without_catalog_lead();
  keep_in_the_dark(dark);
  lead_all_results(dark);
  ASSERT_THAT(redeploy(kEntry), HasStatus(200));
  const HttpResponse early = await(send(stage.callers.prepare({}), kEntry, 800ms));
  if (early.status == 200) EXPECT_EQ(header_of(early, "tallyhost-artifact"), live_artifact(kEntry));

  const Expected later = send(stage.callers.prepare({}), kEntry, 800ms);
  lift("dark");
  const HttpResponse answer = await(later);
  EXPECT_THAT(answer, HasStatus(200));
  EXPECT_EQ(header_of(answer, "tallyhost-artifact"), live_artifact(kEntry));
}

TEST_P(Deploying, ADeployIsNotAcknowledgedWhileAResultGroupIsOutOfReach) {
  world.limits().catalog_change_deadline = 4s;
  drop("floors", [](const Packet& it) { return is<cluster::Propose>(it) && it.to == NodeId(2); });
  keep_in_the_dark(NodeId(2));
  lead_all_results(NodeId(2));
  const HttpResponse refusal = redeploy(kEntry);
  EXPECT_THAT(refusal, HasStatus(503));
  EXPECT_THAT(refusal.body, HasSubstr("not_everywhere"));
  lift("floors");
  lift("dark");
  EXPECT_THAT(redeploy(kEntry), HasStatus(200));
}

TEST_P(Deploying, ACallThatWasRunningAtADeployEndsOnItsOwnVersion) {
  const std::string before = live_artifact(kEntry);
  hold("replies", is<Replies>);
  const Expected running = send(stage.callers.prepare({}));
  ASSERT_TRUE(run_until_held(is<Replies>));
  ASSERT_THAT(redeploy(kEntry), HasStatus(200));
  lift("replies");
  net.release();
  const HttpResponse answer = await(running);
  EXPECT_THAT(answer, HasStatus(200));
  EXPECT_EQ(header_of(answer, "tallyhost-artifact"), before);
}

TEST_P(Deploying, AResultHandedOverFromBelowTheFloorIsMadeAgain) {
  const NodeId old = gateway_without_catalog_lead();
  lead_all_results(old);
  hold("replies", [old](const Packet& it) { return it.to == old && is<Replies>(it); });
  const Expected running = send(stage.callers.prepare({}), old);
  ASSERT_TRUE(run_until_held(is<Replies>));
  lead_all_results(NodeId(3));
  ASSERT_THAT(redeploy(kEntry), HasStatus(200));
  const std::uint64_t refused_before = probe_counts()["results: a publication from below the floor"];
  lift("replies");
  net.release();
  EXPECT_THAT(await(running), HasStatus(200));
  world.run_for(1s);
  EXPECT_EQ(probe_counts()["results: a publication from below the floor"], refused_before + kShape.replicas);
}

TEST_P(Deploying, ARemovedServiceAnswersNowhere) {
  const NodeId dark = gateway_without_catalog_lead();
  keep_in_the_dark(dark);
  lead_all_results(dark);
  ASSERT_THAT(fetch(kEntry, {"DELETE", "/v1/services/audit"}), HasStatus(200));
  EXPECT_NE(fetch(dark, ask({})).status, 200);
  lift("dark");
  EXPECT_THAT(fetch(dark, ask({})), HasStatus(404));
}

TEST_P(Deploying, AChangeOfRightsNamesTheNodesThatHaveNotHeard) {
  const HttpRequest put{"PUT", "/v1/principals/reader", {}, "{}"};
  EXPECT_EQ(fetch(kEntry, put).body, "{}\n");
  net.isolate(NodeId(9));
  EXPECT_EQ(fetch(kEntry, put).body, "{\"unheard\":[9]}\n");
  const HttpRequest removal{"DELETE", "/v1/principals/reader", {{"idempotency-key", "k"}}};
  const HttpResponse early = fetch(kEntry, removal);
  EXPECT_THAT(early, HasStatus(503));
  EXPECT_THAT(early.body, HasSubstr("nodes [9]"));
  world.run_for(world.limits().token_lease);
  EXPECT_EQ(fetch(kEntry, removal).body, "{\"unheard\":[9]}\n");
}

INSTANTIATE_TEST_SUITE_P(Seeds, Deploying, kScriptSeeds);

}  // namespace
}  // namespace th::sim
