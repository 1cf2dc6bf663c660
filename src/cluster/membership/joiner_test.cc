#include "cluster/testing/test_bed.h"

namespace th::cluster {
namespace {

void restart_empty(TestBed& bed, std::uint32_t id) {
  bed.host(id).crash();
  bed.host(id).disk().wipe();
  bed.boot(id);
}

TEST(Joining, OneNodeGrowsToFive) {
  TestBed bed;
  ASSERT_TRUE(bed.start(1, 20));
  ASSERT_TRUE(bed.write_everywhere(1, "x"));
  bed.boot(2, 5);
  ASSERT_TRUE(bed.settle());
  EXPECT_EQ(bed.copies_of("x"), 60);
  EXPECT_TRUE(bed.problems(5).empty());
}

TEST(Joining, EachNodeInTurnComesBackEmpty) {
  TestBed bed;
  bed.seeds = {1};
  ASSERT_TRUE(bed.start(3, 20));
  ASSERT_TRUE(bed.write_everywhere(1, "x"));
  for (std::uint32_t id = 1; id <= 3; ++id) {
    restart_empty(bed, id);
    ASSERT_TRUE(bed.settle()) << id;
    EXPECT_EQ(bed.copies_of("x"), 60);
  }
}

TEST(Joining, AReplacedDiskIsNotAwaitedAfterAPowerLoss) {
  TestBed bed;
  ASSERT_TRUE(bed.start(3, 5));
  restart_empty(bed, 2);
  ASSERT_TRUE(bed.settle());
  for (std::uint32_t id = 1; id <= 3; ++id) bed.host(id).power_loss();
  bed.boot(1, 3);
  EXPECT_TRUE(bed.settle());
}

TEST(Joining, AnOldDiskBringsBackAnEarlierIncarnation) {
  TestBed bed;
  ASSERT_TRUE(bed.start(4, 20));
  const Member first = bed.replicas(2).self();
  const auto old_disk = bed.host(2).disk().copy();
  restart_empty(bed, 2);
  ASSERT_TRUE(bed.settle());
  ASSERT_TRUE(bed.write_everywhere(1, "x"));
  bed.host(2).crash();
  bed.host(2).disk().restore(old_disk);
  bed.boot(2);
  ASSERT_TRUE(bed.settle());
  EXPECT_TRUE(bed.catalog().names(first));
  EXPECT_EQ(bed.copies_of("x"), 60);
}

TEST(Joining, DamagedCopiesOfTheCatalogAreReplaced) {
  for (const std::uint32_t nodes : {1, 5}) {
    TestBed bed;
    ASSERT_TRUE(bed.start(nodes, 5));
    ASSERT_TRUE(bed.change(1, ActivateService{"s"}));
    bed.host(nodes).crash();
    bed.host(nodes).disk().flip_bit("cluster/catalog", 40);
    bed.host(nodes).disk().flip_bit("cluster/genesis", 40);
    bed.boot(nodes);
    ASSERT_TRUE(bed.settle()) << nodes;
    EXPECT_TRUE(bed.catalog(nodes).services.contains("s"));
  }
}

TEST(Joining, BootAndWritesDoNotWaitForTheCatalog) {
  TestBed bed;
  ASSERT_TRUE(bed.start(12, 24));
  const Catalog catalog = bed.catalog();
  const std::vector<NodeId> down{catalog.placement[0][0], catalog.placement[0][1]};
  for (const NodeId id : down) bed.host(id.value).crash();
  const std::uint32_t writer = bed.running().back();
  bed.host(writer).crash();
  bed.boot(writer);
  EXPECT_EQ(bed.catalog(writer).version, catalog.version);
  for (GroupId group(1); group.value < catalog.placement.size(); group = group.next()) {
    const std::vector<NodeId>& placed = catalog.placement[group.value];
    if (contains(placed, down[0]) && contains(placed, down[1])) continue;
    EXPECT_TRUE(bed.submit(writer, {{group, "x"}})[0]) << group.value;
  }
  EXPECT_TRUE(bed.change(writer, ActivateService{"s"}).error().retryable());
}

TEST(Joining, DeclaringANodeLostFreesACatalogThatWaitsForIt) {
  for (const bool back_empty : {false, true}) {
    TestBed bed;
    ASSERT_TRUE(bed.start(3, 10));
    ASSERT_TRUE(bed.write_everywhere(1, "x"));
    for (std::uint32_t id = 1; id <= 3; ++id) bed.host(id).power_loss();
    bed.host(3).disk().wipe();
    bed.boot(1, back_empty ? 3 : 2);
    bed.world.run_for(5s);
    ASSERT_EQ(bed.leader_of(kCatalogGroup), 0);
    EXPECT_TRUE(bed.problems(1).front().advice.ends_with("tallyhost declare-lost 3 --secret-file FILE"))
        << bed.problems(1).front().advice;

    ASSERT_TRUE(bed.change(1, DeclareLost{NodeId(3)}));
    EXPECT_TRUE(bed.write_everywhere(2, "y"));
    if (!back_empty) bed.boot(3);
    ASSERT_TRUE(bed.settle());
    EXPECT_EQ(bed.copies_of("x"), 30);
  }
}

}  // namespace
}  // namespace th::cluster
