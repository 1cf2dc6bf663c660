// Calls and writes while a change that takes two entries is left half done.

#include "sim/test_script.h"

namespace th::sim {
namespace {

using fake::Packet;

class Switching : public Script {
 protected:
  static constexpr NodeId kEntry{5};

  // Returns the order in which calls ran the old version and the new one.
  std::string redeploy_and_call() {
    const std::string old = header_of(call(), "tallyhost-artifact");
    std::string order;
    const auto call_in_turn = [&] {
      const HttpResponse answer = await(send(stage.callers.prepare({}), kEntry, 800ms));
      if (answer.status == 200) order += header_of(answer, "tallyhost-artifact") == old ? 'o' : 'N';
    };
    const auto deployed = std::make_shared<std::optional<Reply>>();
    stage.redeploy(guests().back(), kEntry, [deployed](const Reply& reply) { *deployed = reply; });
    while (!*deployed) {
      call_in_turn();
      world.run_for(50ms);
    }
    for (int count = 0; count < 30; ++count) call_in_turn();
    return order;
  }

  NodeId gateway_without_catalog_lead() { return bed.leader(kCatalogGroup) == NodeId(2) ? NodeId(3) : NodeId(2); }
};

TEST_P(Switching, NoCallRunsTheOldVersionAfterOneRanTheNewThoughTheDeployFails) {
  world.limits().catalog_change_deadline = 4s;
  drop("dark", [dark = gateway_without_catalog_lead()](const Packet& it) {
    return (it.to == dark && (is<cluster::Sweep>(it) || is<cluster::Propose>(it))) ||
           (it.from == dark && is<cluster::FetchCatalog>(it));
  });
  const std::string order = redeploy_and_call();
  EXPECT_GT(order.size(), 10);
  EXPECT_FALSE(order.contains("No")) << order;
}

TEST_P(Switching, NoCallRunsTheOldVersionAfterOneRanTheNewThoughACoordinatorHearsNoSweep) {
  drop("sweeps",
       [deaf = gateway_without_catalog_lead()](const Packet& it) { return it.to == deaf && is<cluster::Sweep>(it); });
  const std::string order = redeploy_and_call();
  EXPECT_TRUE(order.ends_with("NNN")) << order;
  EXPECT_FALSE(order.contains("No")) << order;
}

TEST_P(Switching, ATableTakesNoWritesWhileItsDropMayStillCommit) {
  Cluster& cluster = bed.node(kEntry)->cluster();
  const std::string table = cluster.catalog()->tables.begin()->first;
  cluster.change(RemoveTable{table}, [](const Result<Unheard>& /*outcome*/) {});
  ASSERT_TRUE(world.run_until([&] { return cluster.catalog()->is_closing(table); }));
  drop("second entry", [](const Packet& it) { return it.from == kEntry && is<cluster::Propose>(it); });
  const auto refusal =
      bed.fetch(kEntry, {"POST", "/v1/tables/" + table + "/rows", {{"content-type", "application/json"}}, "[]"});
  ASSERT_TRUE(refusal);
  EXPECT_THAT(*refusal, HasStatus(503));
  EXPECT_THAT(refusal->body, testing::HasSubstr("table_closing"));
  world.run_for(2 * world.limits().catalog_change_deadline);
  lift("second entry");
  write(kEntry);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Switching, kScriptSeeds);

}  // namespace
}  // namespace th::sim
