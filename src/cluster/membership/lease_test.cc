#include "cluster/testing/test_bed.h"

namespace th::cluster {
namespace {

// Repeats the removal of the principal until it is acknowledged, as the commands do.
bool remove(TestBed& bed, std::uint32_t at, const std::string& name) {
  return bed.eventually([&] {
    const Result<> outcome = bed.change(at, RemovePrincipal{name});
    return outcome || outcome.error().code == Code::not_found;
  });
}

class Leases : public testing::Test {
 protected:
  void start() {
    ASSERT_TRUE(bed.start(6, 6));
    ASSERT_TRUE(bed.change(1, PutPrincipal{"guest"}));
    for (const std::uint32_t id : bed.running()) {
      if (!contains(bed.catalog().placement[kCatalogGroup.value], NodeId(id))) others.push_back(id);
    }
  }

  TestBed bed;
  std::vector<std::uint32_t> others;  // They hold no replica of the catalog.
};

TEST_F(Leases, ARevocationWaitsOutTheProcessThatANewDiskHasReplaced) {
  start();
  bed.host(others[0]).crash();
  const Duration replaced = bed.world.elapsed();
  bed.host(others[0]).disk().wipe();
  bed.boot(others[0]);
  ASSERT_TRUE(bed.settle());
  ASSERT_TRUE(remove(bed, others[1], "guest"));
  EXPECT_GE(bed.world.elapsed() - replaced, bed.world.limits().token_lease);
}

TEST_F(Leases, ANodeThatLeftLongAgoHoldsUpNothingAfterARestart) {
  start();
  ASSERT_TRUE(bed.change(1, DrainNode{NodeId(others[0])}));
  ASSERT_TRUE(bed.settle());
  bed.host(others[0]).power_loss();
  bed.world.run_for(bed.world.limits().token_lease + 5s);
  bed.host(others[1]).crash();
  bed.boot(others[1]);
  bed.world.run_for(2s);
  EXPECT_TRUE(bed.change(others[1], RemovePrincipal{"guest"}));
}

TEST_F(Leases, NodesThatHaveLeftAreNotNeededToVouchForAToken) {
  start();
  for (const std::uint32_t id : others) ASSERT_TRUE(bed.change(1, DrainNode{NodeId(id)}));
  ASSERT_TRUE(bed.settle());
  // They are still on record as nodes that may hold a lease, as all that ever left are after an upgrade.
  for (const std::uint32_t id : others) ASSERT_NE(bed.catalog().find(NodeId(id))->dismissed_at, 0);
  const std::vector<NodeId> left = bed.catalog().placement[kCatalogGroup.value];
  for (const std::uint32_t id : bed.running()) bed.host(id).power_loss();
  for (const NodeId id : {left[0], left[1]}) bed.boot(id.value);
  bed.world.run_for(1s);
  EXPECT_TRUE(bed.world.await<bool>([&](auto done) { bed.cluster(left[0].value).consult(done); }));
  bed.host(left[1].value).power_loss();
  EXPECT_FALSE(bed.world.await<bool>([&](auto done) { bed.cluster(left[0].value).consult(done); }));
}

// All simulated nodes share their limits, so the one that is cut off is given the longer lease only when it is asked.
TEST_F(Leases, NoneOutlastsARevocationThoughTheLimitIsLowered) {
  const Duration longer = bed.world.limits().token_lease;
  start();
  bed.world.net().isolate(NodeId(others[0]));
  bed.world.limits().token_lease = 5s;
  ASSERT_TRUE(remove(bed, others[1], "guest"));
  bed.world.limits().token_lease = longer;
  EXPECT_FALSE(bed.cluster(others[0]).holds_lease());
}

TEST_F(Leases, NoneOutlastsARevocationThoughTheLimitIsRaised) {
  start();
  bed.world.net().isolate(NodeId(others[0]));
  ASSERT_TRUE(remove(bed, others[1], "guest"));
  bed.world.limits().token_lease = 5min;
  EXPECT_FALSE(bed.cluster(others[0]).holds_lease());

  // The longer term holds once every node has it.
  bed.world.net().heal();
  bed.world.run_for(10s);
  bed.world.net().isolate(NodeId(others[0]));
  bed.world.run_for(2min);
  EXPECT_TRUE(bed.cluster(others[0]).holds_lease());
}

// One replica of the catalog that had missed some changes survives, beside an old copy of another.
class Rescue : public testing::TestWithParam<bool> {};

TEST_P(Rescue, TheCatalogGoesPastACopyThatIsAheadOfItsReplicas) {
  const bool gateway_is_away = GetParam();
  TestBed bed;
  bed.gateways = {4};
  bed.world.limits().token_lease = 5s;
  ASSERT_TRUE(bed.start(4, 4));
  for (const char* name : {"early", "late"}) ASSERT_TRUE(bed.change(1, PutPrincipal{name}));
  const auto copy = bed.host(2).disk().copy();
  bed.host(1).crash();
  ASSERT_TRUE(remove(bed, 4, "early"));
  for (int i = 0; i < 40; ++i) ASSERT_TRUE(bed.change(4, PutPrincipal{"other"}));
  for (const std::uint32_t id : {2, 3}) bed.host(id).power_loss();
  if (gateway_is_away) bed.host(4).crash();
  bed.host(2).disk().restore(copy);
  bed.host(3).disk().wipe();
  bed.boot(1, 2);
  bed.world.run_for(3s);
  ASSERT_TRUE(bed.eventually([&] { return bed.change(1, DeclareLost{NodeId(3)}).has_value(); }));
  bed.boot(3);
  bed.world.run_for(15s);
  ASSERT_TRUE(remove(bed, 1, "late"));
  if (gateway_is_away) bed.boot(4);
  ASSERT_TRUE(bed.settle());
  for (const std::uint32_t id : bed.running()) {
    EXPECT_FALSE(bed.catalog(id).principals.contains("late")) << id;
    if (!gateway_is_away) EXPECT_FALSE(bed.catalog(id).principals.contains("early")) << id;
    EXPECT_EQ(encode(bed.catalog(id).principals), encode(bed.catalog(1).principals)) << id;
  }
}

INSTANTIATE_TEST_SUITE_P(GatewayAway, Rescue, testing::Bool());

}  // namespace
}  // namespace th::cluster
