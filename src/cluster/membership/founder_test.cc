#include <set>

#include "cluster/testing/test_bed.h"

namespace th::cluster {
namespace {

std::set<ClusterId> clusters_of(TestBed& bed) {
  std::set<ClusterId> ids;
  for (const std::uint32_t id : bed.running()) ids.insert(bed.catalog(id).cluster);
  return ids;
}

TEST(Formation, WorksForEverySmallSize) {
  for (const std::uint32_t nodes : {1, 2, 3, 5}) {
    TestBed bed;
    ASSERT_TRUE(bed.start(nodes, 10)) << nodes;
    EXPECT_TRUE(bed.write_everywhere(1, "x"));
    EXPECT_TRUE(bed.eventually([&] { return bed.copies_of("x") == 10 * std::min(nodes, 3U); }));
  }
}

TEST(Formation, WaitsForLateNodesAndRefusesAWrongCount) {
  TestBed bed;
  bed.boot(1, 3);
  EXPECT_EQ(bed.form(1, {4, 10}).error().detail, "only 3 of 4 nodes have reached the seeds: 1, 2, 3");
  EXPECT_EQ(bed.form(1, {2, 10}).error().reason, "too_many_nodes");
  EXPECT_EQ(bed.form(1, {3, 0}).error().code, Code::bad_request);
  bed.world.after(3s, [&] { bed.boot(4); });
  EXPECT_TRUE(bed.form(2, {4, 10}));
  EXPECT_TRUE(bed.form(4, {4, 10}));
  EXPECT_EQ(bed.form(3, {4, 11}).error().reason, "already_formed");
}

TEST(Formation, RivalsMakeOneCluster) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    TestBed bed(seed);
    bed.boot(1, 5);
    bed.world.run_for(1s);
    bed.world.net().conditions.reordering = 0.1;
    std::vector<bool> outcomes;
    for (std::uint32_t id = 1; id <= 5; ++id) {
      bed.cluster(id).form({5, id}, [&](const Result<>& formed) { outcomes.push_back(formed.has_value()); });
    }
    ASSERT_TRUE(bed.world.run_until([&] { return outcomes.size() == 5; }));
    EXPECT_EQ(std::ranges::count(outcomes, true), 1) << seed;
    EXPECT_EQ(clusters_of(bed).size(), 1) << seed;
  }
}

TEST(Formation, SurvivesPowerLossAtAnyMoment) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    TestBed bed(seed);
    bed.boot(1, 5);
    bed.world.run_for(1s);
    bed.cluster(4).form({5, 6}, [](const Result<>&) {});
    bed.world.run_for(Duration(seed * 200));
    for (std::uint32_t id = 1; id <= 5; ++id) {
      if (id == 4 || bed.world.random().chance(0.5)) bed.host(id).power_loss();
    }
    for (std::uint32_t id = 1; id <= 5; ++id) {
      if (!bed.host(id).up()) bed.boot(id);
    }
    ASSERT_TRUE(bed.form(2, {5, 6})) << seed;
    ASSERT_EQ(clusters_of(bed).size(), 1) << seed;
    ASSERT_TRUE(bed.settle()) << seed;
  }
}

TEST(Formation, AFounderWipedHalfWayJoinsAsANewDisk) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    TestBed bed(seed);
    bed.boot(1, 5);
    bed.world.run_for(1s);
    bed.cluster(1).form({5, 6}, [](const Result<>&) {});
    bed.world.run_for(Duration(seed * 200));
    bed.host(1).crash();
    bed.host(1).disk().wipe();
    bed.boot(1);
    ASSERT_TRUE(bed.form(3, {5, 6})) << seed;
    ASSERT_EQ(clusters_of(bed).size(), 1) << seed;
    ASSERT_TRUE(bed.settle()) << seed;
  }
}

}  // namespace
}  // namespace th::cluster
