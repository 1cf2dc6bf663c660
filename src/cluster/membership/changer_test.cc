#include "cluster/testing/test_bed.h"
#include "partition/commands.h"

namespace th::cluster {
namespace {

Schema timed_schema(std::int64_t retention_s = 0) {
  return {.columns = {{ColumnId(1), "id"}, {ColumnId(2), "at", ColumnType::timestamp}},
          .partition_by = ColumnId(1),
          .order_by = ColumnId(2),
          .primary_key = {ColumnId(1)},
          .retention_s = retention_s};
}

Bytes put_table(TableId table) { return encode(PartitionCommand(PutTable{table, 1, timed_schema()})); }

TEST(Changes, ReachEveryNodesDiskBeforeTheyAreAcknowledged) {
  TestBed bed;
  ASSERT_TRUE(bed.start(50, 50));
  bed.host(9).pause();  // A relay.
  ASSERT_TRUE(bed.change(20, ActivateService{"s"}));
  for (const std::uint32_t id : bed.running()) {
    bed.host(id).power_loss();
    bed.boot(id);
    EXPECT_TRUE(bed.catalog(id).services.contains("s")) << id;
  }
}

TEST(Changes, ADrainIsNotRefusedForGoodWhileAnotherNodeIsAbsent) {
  TestBed bed;
  ASSERT_TRUE(bed.start(4, 4));
  const auto drain = [&](std::uint8_t node) {
    return bed.world.await<Result<Unheard>>(
        [&](auto done) { bed.cluster(1).change(DrainNode{NodeId(node)}, done, {.key = ChangeKey{{node}}}); });
  };
  bed.host(3).crash();
  ASSERT_TRUE(bed.eventually([&] { return bed.catalog(1).find(NodeId(3))->state == NodeState::absent; }));
  const Result<Unheard> early = drain(4);
  ASSERT_FALSE(early);
  EXPECT_TRUE(early.error().retryable());
  bed.boot(3);
  ASSERT_TRUE(bed.settle());
  EXPECT_TRUE(drain(4));
  const Result<Unheard> too_many = drain(2);
  ASSERT_FALSE(too_many);
  EXPECT_EQ(too_many.error().reason, "too_few_nodes");
}

TEST(Changes, ApplyOnceAcrossACrashOfTheCatalogsLeader) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    TestBed bed(seed);
    ASSERT_TRUE(bed.start(4, 4));
    const std::uint32_t leader = bed.leader_of(kCatalogGroup);
    bed.world.after(Duration(seed * 200), [&] { bed.host(leader).crash(); });
    ASSERT_TRUE(bed.change(leader % 4 + 1, ActivateService{"s"}));
    EXPECT_EQ(bed.catalog(leader % 4 + 1).services.at("s").versions.size(), 1);
  }
}

TEST(Changes, ReachANodeThatOnlyTheCatalogsLeaderCannotReach) {
  TestBed bed;
  ASSERT_TRUE(bed.start(9, 9));
  const std::uint32_t leader = bed.leader_of(kCatalogGroup);
  std::uint32_t apart = 1;
  while (contains(bed.catalog().placement[kCatalogGroup.value], NodeId(apart))) ++apart;
  bed.world.net().isolate(NodeId(apart));
  bed.world.run_for(2 * bed.world.limits().absent_after);
  ASSERT_EQ(bed.catalog(leader).find(NodeId(apart))->state, NodeState::absent);
  bed.world.net().heal();
  bed.world.net().cut(NodeId(leader), NodeId(apart));
  ASSERT_TRUE(bed.change(leader, ActivateService{"s"}));
  EXPECT_TRUE(bed.catalog(apart).services.contains("s"));
}

TEST(Changes, ARefreshSeesWhatANodeMissed) {
  TestBed bed;
  ASSERT_TRUE(bed.start(5, 5));
  bed.world.net().isolate(NodeId(5));
  ASSERT_TRUE(bed.change(1, ActivateService{"s"}));
  EXPECT_FALSE(bed.world.await<Result<>>([&](auto done) { bed.cluster(5).refresh(1s, done); }));
  bed.world.net().heal();
  EXPECT_TRUE(bed.world.await<Result<>>([&](auto done) { bed.cluster(5).refresh(3s, done); }));
  EXPECT_TRUE(bed.catalog(5).services.contains("s"));
}

TEST(Tables, AreNotAlteredWhileAPartitionIsDown) {
  TestBed bed;
  ASSERT_TRUE(bed.start(12, 24));
  ASSERT_TRUE(bed.change(1, DefineTable{"t", timed_schema()}));
  const Catalog catalog = bed.catalog();
  const auto apart = std::ranges::find_if(catalog.placement.rbegin(), catalog.placement.rend(), [&](const auto& group) {
    return std::ranges::find_first_of(group, catalog.placement[0]) == group.end();
  });
  for (const NodeId id : *apart) bed.host(id.value).crash();
  const std::uint32_t leader = bed.leader_of(kCatalogGroup);
  Schema wider = timed_schema();
  wider.columns.push_back({.id = ColumnId(3), .name = "fee", .nullable = true});
  EXPECT_EQ(bed.change(leader, DefineTable{"t", wider}).error().reason, "not_everywhere");
  EXPECT_TRUE(bed.catalog(leader).table_jobs.empty());
  EXPECT_TRUE(bed.change(leader, DefineTable{"t", timed_schema()}));
}

TEST(Tables, StayHiddenWhileAPartitionIsDownAndAreFinishedByTheNextLeader) {
  TestBed bed;
  ASSERT_TRUE(bed.start(12, 24));
  const Catalog catalog = bed.catalog();
  const auto apart = std::ranges::find_if(catalog.placement.rbegin(), catalog.placement.rend(), [&](const auto& group) {
    return std::ranges::find_first_of(group, catalog.placement[0]) == group.end();
  });
  for (const NodeId id : *apart) bed.host(id.value).crash();
  const std::uint32_t leader = bed.leader_of(kCatalogGroup);
  EXPECT_TRUE(bed.change(leader, DefineTable{"t", timed_schema()}).error().retryable());
  EXPECT_FALSE(bed.catalog(leader).tables.contains("t"));

  bed.host(leader).crash();
  for (const NodeId id : *apart) bed.boot(id.value);
  ASSERT_TRUE(bed.eventually([&] { return bed.catalog().tables.contains("t"); }));
  bed.boot(leader);
  ASSERT_TRUE(bed.settle());
  EXPECT_EQ(bed.copies_of(put_table(bed.catalog().tables.at("t").id)), 72);
}

TEST(Tables, ADropIsInEveryLogWhenItIsAcknowledged) {
  TestBed bed;
  ASSERT_TRUE(bed.start(1, 24));
  ASSERT_TRUE(bed.change(1, DefineTable{"t", timed_schema()}));
  const TableId table = bed.catalog().tables.at("t").id;
  EXPECT_EQ(bed.copies_of(put_table(table)), 24);
  ASSERT_TRUE(bed.change(1, RemoveTable{"t"}));
  EXPECT_EQ(bed.copies_of(encode(PartitionCommand(DropTable{table}))), 24);
}

TEST(Tables, AClockThatRunsAheadExpiresNoRowEarly) {
  TestBed bed;
  bed.world.limits().expire_rows_interval = 2s;
  ASSERT_TRUE(bed.start(3, 6));
  const std::int64_t start_us = bed.catalog().principals.at("admin").tokens[0].created_us;
  bed.host(bed.leader_of(kCatalogGroup)).step_wall_clock(100h);
  ASSERT_TRUE(bed.change(1, DefineTable{"t", timed_schema(3600)}));
  bed.world.run_for(10s);
  for (std::uint32_t id = 0; id < 6; ++id) {
    const auto machine = std::static_pointer_cast<EchoMachine>(bed.replicas(1).machine(group_of(PartitionId(id))));
    const auto expire = std::get<ExpireRows>(decode<PartitionCommand>(machine->commands.back()).value());
    EXPECT_GT(expire.before, start_us - Duration(1h).count());
    EXPECT_LT(expire.before, start_us - Duration(59min).count());
  }
}

}  // namespace
}  // namespace th::cluster
