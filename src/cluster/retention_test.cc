#include "catalog/commands.h"
#include "cluster/testing/test_bed.h"
#include "partition/commands.h"

namespace th::cluster {
namespace {

constexpr std::uint32_t kPartitions = 14;

class Expiry : public testing::Test {
 protected:
  void SetUp() override {
    bed.world.limits().expire_rows_interval = 2s;
    ASSERT_TRUE(bed.start(7, kPartitions));
    began_us = bed.catalog().principals.at("admin").tokens[0].created_us;
    const Schema schema{.columns = {{ColumnId(1), "id"}, {ColumnId(2), "at", ColumnType::timestamp}},
                        .partition_by = ColumnId(1),
                        .order_by = ColumnId(2),
                        .primary_key = {ColumnId(1)},
                        .retention_s = 1};
    ASSERT_TRUE(bed.change(1, DefineTable{"t", schema}));
    while (contains(bed.catalog().placement[kCatalogGroup.value], NodeId(other))) ++other;
  }

  void expect_expiry_to_go_on() {
    bed.world.run_for(60s);
    for (PartitionId id; id.value < kPartitions; id = id.next()) expect_recent_expiry(id);
  }

  void expect_recent_expiry(PartitionId id) {
    const auto machine = bed.replicas(bed.leader_of(group_of(id))).machine(group_of(id));
    const Bytes& last = static_cast<EchoMachine&>(*machine).commands.back();
    EXPECT_GT(std::get<ExpireRows>(decode<PartitionCommand>(last).value()).before,
              began_us + (bed.world.elapsed() - 15s).count());
  }

  TestBed bed;
  std::int64_t began_us = 0;
  std::uint32_t other = 1;  // It holds no replica of the catalog.
};

TEST_F(Expiry, GoesOnWhereTheClockIsBehind) {
  bed.host(other).step_wall_clock(-100h);
  expect_expiry_to_go_on();
}

// The partition fails between the look at its leader and the alteration's entry.
TEST_F(Expiry, GoesOnBesideAnAlterationThatWaitsForOnePartition) {
  const Catalog catalog = bed.catalog();
  const auto apart = std::ranges::find_if(catalog.placement.rbegin(), catalog.placement.rend(), [&](const auto& group) {
    return !contains(catalog.placement[0], group[0]) && !contains(catalog.placement[0], group[1]);
  });
  for (const NodeId id : std::span(*apart).first(2)) bed.host(id.value).crash();
  Schema wider = catalog.tables.at("t").schema;
  wider.columns.push_back({.id = ColumnId(3), .name = "fee", .nullable = true});
  const RequestChange request{1, catalog.version, DefineTable{"t", wider}};
  ASSERT_TRUE(bed.submit(bed.leader_of(kCatalogGroup), {{kCatalogGroup, encode(CatalogCommand(request))}})[0]);
  bed.world.run_for(30s);
  ASSERT_TRUE(bed.catalog().table_jobs.contains("t"));
  PartitionId served;
  while (bed.leader_of(group_of(served)) == 0) served = served.next();
  expect_recent_expiry(served);
}

TEST_F(Expiry, GoesOnWhereTheCatalogsLeaderIsCutOff) {
  bed.world.run_for(3s);
  const std::uint32_t leader = bed.leader_of(kCatalogGroup);
  // If they shared a group, the cut could move its leadership away.
  const auto shared = [&](const std::vector<NodeId>& nodes) {
    return contains(nodes, NodeId(leader)) && contains(nodes, NodeId(other));
  };
  for (other = 1; std::ranges::any_of(bed.catalog().placement, shared);) ++other;
  bed.world.net().cut(NodeId(leader), NodeId(other));
  expect_expiry_to_go_on();
  EXPECT_GT(bed.led_by(other), 0);
  EXPECT_EQ(bed.leader_of(kCatalogGroup), leader);
}

}  // namespace
}  // namespace th::cluster
