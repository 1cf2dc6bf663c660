// Old disks that remember too few of their group's members.

#include <gmock/gmock.h>

#include "cluster/testing/test_bed.h"

namespace th::cluster {
namespace {

constexpr std::uint32_t kPartitions = 3;

TEST(OldCopies, FromASmallerClusterWaitForTheSeeds) {
  for (const std::uint32_t replicas : {3U, 5U}) {
    TestBed bed;
    const std::uint32_t old = replicas / 2;
    ASSERT_TRUE(bed.start(old, kPartitions, replicas));
    std::map<std::uint32_t, fake::Disk::Image> copies;
    for (std::uint32_t id = 1; id <= old; ++id) copies[id] = bed.host(id).disk().copy();
    bed.boot(old + 1, replicas);
    ASSERT_TRUE(bed.eventually([&] { return bed.catalog().nodes.size() == replicas; }));
    ASSERT_TRUE(bed.settle());
    ASSERT_TRUE(bed.write_everywhere(1, "one"));

    for (const std::uint32_t id : bed.running()) bed.host(id).power_loss();
    for (const auto& [id, copy] : copies) bed.host(id).disk().restore(copy);
    bed.boot(1, old);
    EXPECT_FALSE(bed.eventually([&] { return bed.leader_of(kCatalogGroup) != 0; }, 30s));
    bed.boot(old + 1, replicas);
    ASSERT_TRUE(bed.settle());
    EXPECT_EQ(bed.copies_of("one"), replicas * kPartitions);
  }
}

TEST(OldCopies, FromAnOnlyNodeWithoutSeedsWaitForTheLaterNodes) {
  TestBed bed;
  bed.seeds = {1};
  ASSERT_TRUE(bed.start(1, kPartitions));
  const fake::Disk::Image copy = bed.host(1).disk().copy();
  bed.boot(2, 3);
  ASSERT_TRUE(bed.eventually([&] { return bed.catalog().nodes.size() == 3; }));
  ASSERT_TRUE(bed.settle());
  ASSERT_TRUE(bed.write_everywhere(1, "one"));

  for (const std::uint32_t id : bed.running()) bed.host(id).crash();
  bed.host(1).disk().restore(copy);
  for (int start = 0; start < 3; ++start) {
    if (start == 1) bed.host(1).crash();
    if (start == 2) bed.host(1).power_loss();
    bed.boot(1);
    EXPECT_FALSE(bed.eventually([&] { return bed.leader_of(kCatalogGroup) != 0; }, 30s));
  }
  bed.boot(2, 3);
  ASSERT_TRUE(bed.settle());
  EXPECT_EQ(bed.copies_of("one"), 3 * kPartitions);
}

TEST(OldCopies, OfAClusterThatNeverGrewAreServedOnTheOperatorsWord) {
  TestBed bed;
  bed.seeds = {1};
  ASSERT_TRUE(bed.start(1, kPartitions));
  const fake::Disk::Image copy = bed.host(1).disk().copy();
  ASSERT_TRUE(bed.change(1, ActivateService{"s"}));
  bed.host(1).crash();
  bed.host(1).disk().restore(copy);
  bed.boot(1);
  EXPECT_FALSE(bed.eventually([&] { return bed.led_by(1) != 0; }, 30s));
  EXPECT_TRUE(bed.problems(1).front().advice.contains("tallyhost folder vouch"));
  bed.cluster(1).vouch();
  EXPECT_TRUE(bed.settle());
  bed.host(1).crash();
  bed.boot(1);
  EXPECT_TRUE(bed.settle()) << "a restart with proof needs no word";
}

// They would make a second history as large as the true one.
TEST(OldCopies, FromAnOnlyNodeAdmitNoEmptyNodes) {
  TestBed bed;
  bed.seeds = {1};
  ASSERT_TRUE(bed.start(1, kPartitions));
  const fake::Disk::Image copy = bed.host(1).disk().copy();
  bed.boot(2, 3);
  ASSERT_TRUE(bed.eventually([&] { return bed.catalog().nodes.size() == 3; }));
  ASSERT_TRUE(bed.settle());
  ASSERT_TRUE(bed.write_everywhere(1, "one"));
  for (const std::uint32_t id : bed.running()) bed.host(id).power_loss();
  bed.host(1).disk().restore(copy);
  for (const std::uint32_t id : {1U, 4U, 5U}) bed.boot(id);
  EXPECT_FALSE(bed.eventually([&] { return bed.led_by(1) != 0 || bed.catalog(1).nodes.size() > 1; }, 60s));

  bed.boot(2, 3);
  ASSERT_TRUE(bed.eventually([&] { return bed.catalog().nodes.size() == 5; }));
  ASSERT_TRUE(bed.settle());
  EXPECT_EQ(bed.copies_of("one"), 3 * kPartitions);
  for (const std::uint32_t id : bed.running()) {
    for (const GroupId group : bed.replicas(id).groups()) EXPECT_FALSE(bed.replicas(id).status(group)->set_aside);
  }
}

TEST(OldCopies, OfGroupsWithOneOrTwoReplicasNeedNoWordWhileTheCatalogHasMore) {
  for (const std::uint32_t replicas : {1U, 2U}) {
    TestBed bed;
    ASSERT_TRUE(bed.start(3, kPartitions, replicas));
    for (const std::uint32_t id : bed.running()) bed.host(id).power_loss();
    bed.boot(1, 3);
    EXPECT_TRUE(bed.settle());
  }
}

TEST(OldCopies, FromASmallerClusterDoNotTrustAGatewayThatSleptSince) {
  TestBed bed;
  bed.gateways = {4};
  bed.seeds = {1};
  for (const std::uint32_t id : {1U, 4U}) bed.boot(id);
  ASSERT_TRUE(bed.form(1, {2, kPartitions, 3}));
  ASSERT_TRUE(bed.settle());
  const fake::Disk::Image copy = bed.host(1).disk().copy();
  bed.host(4).power_loss();
  bed.seeds = {1, 2, 3};
  bed.boot(2, 3);
  // The result groups need the gateway, so they cannot move yet.
  const auto has_grown = [&](GroupId group) {
    return kind_of(group) == GroupKind::results || bed.replicas(1).status(group)->members.voters.size() == 3;
  };
  ASSERT_TRUE(bed.eventually([&] { return std::ranges::all_of(bed.replicas(1).groups(), has_grown); }));
  ASSERT_TRUE(bed.write_everywhere(1, "one"));

  for (const std::uint32_t id : bed.running()) bed.host(id).power_loss();
  bed.host(1).disk().restore(copy);
  for (const std::uint32_t id : {1U, 4U}) bed.boot(id);
  EXPECT_FALSE(bed.eventually([&] { return bed.leader_of(kCatalogGroup) != 0; }, 30s));
  bed.boot(2, 3);
  ASSERT_TRUE(bed.settle());
  EXPECT_EQ(bed.copies_of("one"), 3 * kPartitions);
}

TEST(OldCopies, WaitForTheSuccessorsOfDisksThatWereDeclaredLost) {
  TestBed bed;
  bed.gateways = {4};
  ASSERT_TRUE(bed.start(4, kPartitions));
  const fake::Disk::Image copy = bed.host(1).disk().copy();
  for (const std::uint32_t id : {2U, 3U}) {
    bed.host(id).crash();
    bed.host(id).disk().wipe();
    ASSERT_TRUE(bed.change(1, DeclareLost{NodeId(id)}));
    bed.boot(id);
    ASSERT_TRUE(bed.settle());
  }
  bed.host(3).crash();
  ASSERT_TRUE(bed.write_everywhere(1, "one"));
  for (const std::uint32_t id : {1U, 2U}) bed.host(id).crash();
  bed.host(1).disk().restore(copy);
  bed.boot(1);
  bed.world.run_for(20s);
  bed.boot(3);
  EXPECT_FALSE(bed.eventually([&] { return bed.leader_of(group_of(PartitionId(0))) != 0; }, 30s));
  bed.boot(2);
  ASSERT_TRUE(bed.settle());
  EXPECT_EQ(bed.copies_of("one"), 3 * kPartitions);
}

}  // namespace
}  // namespace th::cluster
