#include "cluster/testing/test_bed.h"

namespace th::cluster {
namespace {

// Stands in for calls: each host has a queue, which the partitions that it leads fill and its core drains.
class Lending : public testing::Test {
 protected:
  static constexpr std::uint32_t kNodes = 12;
  static constexpr std::uint32_t kSlow = 7;
  static constexpr GroupId kHot = group_of(PartitionId(0));

  void start(std::uint32_t partitions = 4 * kNodes) {
    partitions_ = partitions;
    bed.zones = 3;
    for (std::uint32_t id = 1; id <= kNodes; ++id) bed.host(id).pace.cores = 1;
    ASSERT_TRUE(bed.start(kNodes, partitions));
    for (std::uint32_t id = 1; id <= kNodes; ++id) {
      Host& host = hosts[id];
      bed.cluster(id).meter().watch({.busy_with_calls = [&host] { return host.busy; },
                                     .queueing_delay = [&host] { return std::max(host.queue, host.least_queue); },
                                     .disk_delay = [&host] { return host.disk_delay; }});
    }
    work();
    bed.world.run_for(3s);
  }

  std::size_t partitions_led_by(std::uint32_t node) {
    const auto is_led = [&](GroupId group) {
      return kind_of(group) == GroupKind::partition && bed.replicas(node).leads(group);
    };
    return std::ranges::count_if(bed.replicas(node).groups(), is_led);
  }

  std::uint64_t hand_overs_in(Duration time) {
    const auto terms = [this] {
      std::uint64_t sum = 0;
      for (PartitionId id; id.value < partitions_; id = id.next()) {
        Term latest;
        for (std::uint32_t node = 1; node <= kNodes; ++node) {
          if (bed.host(node).up()) latest = std::max(latest, bed.replicas(node).hint(group_of(id)).term);
        }
        sum += latest.value;
      }
      return sum;
    };
    const std::uint64_t before = terms();
    bed.world.run_for(time);
    return terms() - before;
  }

  Duration longest_queue() {
    Duration longest{};
    for (const std::uint32_t id : bed.running()) longest = std::max(longest, hosts[id].queue);
    return longest;
  }

  void stop_slow_host(Duration time) {
    bed.host(kSlow).pause();
    bed.world.run_for(time);
    bed.host(kSlow).resume();
  }

  // From now on it is stopped for a third of the time.
  void starve(std::uint32_t id) {
    bed.host(id).pause();
    bed.world.after(bed.world.random().between(1ms, 200ms), [this, id] {
      bed.host(id).resume();
      bed.world.after(bed.world.random().between(1ms, 400ms), [this, id] { starve(id); });
    });
  }

  std::uint32_t await_borrower() {
    hosts[kSlow].slowness = 3;
    bed.world.run_for(2s);
    std::uint32_t borrower = 1;
    while (partitions_led_by(borrower) <= 4) ++borrower;
    return borrower;
  }

  // The slow host's next neighbour.
  void let_only_one_borrow() {
    for (std::uint32_t id = 1; id <= kNodes; ++id)
      bed.cluster(id).on_warmth([id](PartitionId) { return id == kSlow + 1; });
  }

  struct Host {
    double slowness = 1;
    Duration queue{};
    Duration least_queue{};
    Duration busy{};
    Duration disk_delay{};
  };
  std::map<std::uint32_t, Host> hosts;
  double usual_busy = 0.5;
  double hotness = 1;
  TestBed bed;

 private:
  static constexpr Duration kStep = 10ms;
  static constexpr Duration kLongestQueue = 250ms;  // Admission sees to that.

  void work() {
    const double each = usual_busy * kNodes / partitions_;
    for (const std::uint32_t id : bed.running()) {
      Host& host = hosts[id];
      for (const GroupId group : bed.replicas(id).groups()) {
        if (kind_of(group) != GroupKind::partition || !bed.replicas(id).leads(group)) continue;
        const auto took =
            std::chrono::duration_cast<Duration>(kStep * each * host.slowness * (group == kHot ? hotness : 1));
        bed.cluster(id).meter().record(partition_of(group), took.count(), /*is_steady=*/true);
        host.queue += took;
      }
      const Duration done = std::min(host.queue, kStep);
      host.busy += done;
      host.queue = std::min(host.queue - done, kLongestQueue);
    }
    bed.world.after(kStep, [this] { work(); });
  }

  std::uint32_t partitions_ = 0;
};

TEST_F(Lending, ASlowHostKeepsWhatItCanBearAndGetsTheRestBackOnceItIsWell) {
  start();
  const Placement homes = bed.catalog().placement;
  hosts[kSlow].slowness = 3;
  bed.world.run_for(1200ms);
  EXPECT_LE(partitions_led_by(kSlow), 2);
  bed.world.run_for(45s);
  EXPECT_EQ(hand_overs_in(1min), 0);
  EXPECT_GE(partitions_led_by(kSlow), 1);
  EXPECT_EQ(longest_queue(), 0us);

  hosts[kSlow].slowness = 1;
  bed.world.run_for(20s);
  EXPECT_EQ(partitions_led_by(kSlow), 4);
  EXPECT_EQ(bed.catalog().placement, homes);
}

TEST_F(Lending, ASlowHostLendsWhileAZoneIsAway) {
  usual_busy = 0.3;
  start();
  const auto zone_of = [this](std::uint32_t id) { return bed.catalog().nodes.at(NodeId(id)).profile.zone; };
  const auto away = zone_of(kSlow + 1);
  ASSERT_NE(away, zone_of(kSlow));
  std::vector<std::uint32_t> lost;
  std::ranges::copy_if(bed.running(), std::back_inserter(lost), [&](std::uint32_t id) { return zone_of(id) == away; });
  for (const std::uint32_t id : lost) bed.host(id).crash();
  bed.world.run_for(7s);
  const std::size_t before = partitions_led_by(kSlow);
  hosts[kSlow].slowness = 3;
  bed.world.run_for(2s);
  EXPECT_LE(partitions_led_by(kSlow), before - 2);
}

TEST_F(Lending, AnIdleHostThatWaitsForItsDiskLends) {
  usual_busy = 0.1;
  start();
  hosts[kSlow].disk_delay = 200ms;
  bed.world.run_for(2s);
  EXPECT_LT(partitions_led_by(kSlow), 4);
}

TEST_F(Lending, AHostWithManyPartitionsLendsThemInAFewSteps) {
  start(20 * kNodes);
  hosts[kSlow].slowness = 3;
  bed.world.run_for(5s);
  EXPECT_EQ(longest_queue(), 0us);
  bed.world.run_for(45s);
  EXPECT_EQ(hand_overs_in(20s), 0);
  EXPECT_GE(partitions_led_by(kSlow), 8);
}

TEST_F(Lending, AHostThatKeepsBeingStoppedLendsAllButOneStopIsNotEnough) {
  start();
  stop_slow_host(200ms);
  EXPECT_EQ(hand_overs_in(3s), 0);
  for (int stop = 0; stop < 100; ++stop) {
    stop_slow_host(70ms);
    bed.world.run_for(70ms);
    EXPECT_TRUE(stop < 20 || partitions_led_by(kSlow) == 0) << stop;
  }
  EXPECT_TRUE(bed.settle());
}

TEST_F(Lending, TheQueuesOfPassingScansMoveNothing) {
  start();
  for (int scan = 0; scan < 40; ++scan) {
    hosts[kSlow].queue += 100ms;
    EXPECT_EQ(hand_overs_in(300ms), 0);
  }
}

TEST_F(Lending, ABorrowerDoesNotPassOnTheTroubleOfItsColdPages) {
  start();
  const std::uint32_t borrower = await_borrower();
  hosts[borrower].disk_delay = 250ms;
  EXPECT_EQ(hand_overs_in(3s), 0);
  bed.world.run_for(3s);
  EXPECT_LE(partitions_led_by(borrower), 3) << "unless it lasts";
}

TEST_F(Lending, TheQueueThatAChangeOfLeadersCostsStartsNoChainOfLoans) {
  usual_busy = 0.3;
  start();
  for (std::uint32_t id = 1; id <= kNodes; ++id) {
    bed.replicas(id).on_leader_change([this, id](GroupId, LeaderHint hint) {
      if (hint.leader != NodeId(id)) return;
      hosts[id].slowness = 5;
      bed.world.after(1s, [this, id] { hosts[id].slowness = 1; });
    });
  }
  hosts[kSlow].slowness = 6;
  EXPECT_LE(hand_overs_in(10s), 4);
  EXPECT_LE(partitions_led_by(kSlow), 2);
}

TEST_F(Lending, ABorrowerThatIsRobbedLendsOnceItHasSettled) {
  start();
  const std::uint32_t borrower = await_borrower();
  hosts[borrower].slowness = 2.5;
  bed.world.run_for(2s);
  EXPECT_LE(partitions_led_by(borrower), 3);
}

TEST_F(Lending, AHostThatIsRobbedInShortSlicesLendsAllBeforeItsQueueIsLong) {
  usual_busy = 0.25;
  start();
  hosts[kSlow].slowness = 3.6;
  hosts[kSlow].least_queue = 30ms;
  EXPECT_EQ(hand_overs_in(6s), 0);
  for (int slice = 0; slice < 200; ++slice) {
    stop_slow_host(bed.world.random().between(4ms, 12ms));
    bed.world.run_for(bed.world.random().between(6ms, 18ms));
  }
  EXPECT_EQ(partitions_led_by(kSlow), 0);
}

TEST_F(Lending, AHostWithRoomBorrowsMoreThanHalfAShare) {
  usual_busy = 0.2;
  start();
  let_only_one_borrow();
  hosts[kSlow].slowness = 30;
  bed.world.run_for(3s);
  EXPECT_EQ(partitions_led_by(kSlow + 1), 7) << "it follows the slow host in three";
}

TEST_F(Lending, AHostThatWaitsALittleForItsDiskBorrowsOnlyHalfAShare) {
  usual_busy = 0.2;
  start();
  let_only_one_borrow();
  hosts[kSlow + 1].disk_delay = 15ms;
  bed.world.run_for(3s);
  hosts[kSlow].slowness = 30;
  bed.world.run_for(3s);
  EXPECT_EQ(partitions_led_by(kSlow + 1), 6);
}

TEST_F(Lending, AHostThatHasLentBorrowsNothingThoughItLooksWell) {
  start();
  hosts[kSlow + 1].disk_delay = 200ms;
  ASSERT_TRUE(bed.world.run_until([this] { return partitions_led_by(kSlow + 1) < 4; }, 5s));
  hosts[kSlow + 1].disk_delay = {};
  let_only_one_borrow();
  bed.world.run_for(4s);
  hosts[kSlow].slowness = 3;
  EXPECT_EQ(hand_overs_in(3s), 0);
}

TEST_F(Lending, OneColdReplicaKeepsNoOtherPartitionFromAHost) {
  start();
  for (std::uint32_t id = 1; id <= kNodes; ++id) {
    const auto is_followed = [&](GroupId group) {
      return kind_of(group) == GroupKind::partition && bed.leader_of(group) != id && bed.leader_of(group) != kSlow;
    };
    const std::vector<GroupId> groups = bed.replicas(id).groups();
    const GroupId cold = *std::ranges::find_if(groups, is_followed);
    bed.cluster(id).on_warmth([cold](PartitionId each) { return group_of(each) != cold; });
  }
  hosts[kSlow].slowness = 3;
  bed.world.run_for(2s);
  EXPECT_LE(partitions_led_by(kSlow), 2);
}

TEST_F(Lending, TheHostOfAHotPartitionLendsTheOthers) {
  start();
  const std::uint32_t home = bed.leader_of(kHot);
  hotness = 7;
  bed.world.run_for(50s);
  EXPECT_EQ(partitions_led_by(bed.leader_of(kHot)), 1);
  EXPECT_EQ(bed.leader_of(kHot), home);
  EXPECT_EQ(hand_overs_in(1min), 0);
  EXPECT_EQ(longest_queue(), 0us);
}

TEST_F(Lending, APartitionThatIsTooMuchForAnyHostIsNotPassedAround) {
  start();
  hotness = 12;
  bed.world.run_for(20s);
  EXPECT_EQ(hand_overs_in(2min), 0);
}

TEST_F(Lending, NothingMovesWhileAllHostsAreFull) {
  start();
  for (auto& [id, host] : hosts) host.slowness = id == kSlow ? 1.2 : 1;
  for (const double busy : {0.85, 1.0, 3.0, 0.5}) {
    usual_busy = busy;
    EXPECT_EQ(hand_overs_in(10s), 0) << busy;
  }
}

TEST_F(Lending, ColdFollowersGetNothing) {
  start();
  bool is_warm = false;
  for (std::uint32_t id = 1; id <= kNodes; ++id) bed.cluster(id).on_warmth([&](PartitionId) { return is_warm; });
  hosts[kSlow].slowness = 3;
  EXPECT_EQ(hand_overs_in(10s), 0);
  is_warm = true;
  EXPECT_GT(hand_overs_in(1s), 0);
}

TEST_F(Lending, AHostThatWasAwayWaitsForItsSumsOnlyWhileItsStandInsHaveThemOrHaveRoom) {
  std::set<std::uint32_t> cold;
  start();
  for (std::uint32_t id = 1; id <= kNodes; ++id) {
    bed.cluster(id).on_warmth([&cold, id](PartitionId) { return !cold.contains(id); });
    bed.cluster(id).on_coming_partitions([&cold, id](auto coming) { return !coming.empty() && cold.contains(id); });
  }
  bed.world.run_for(1s);
  cold = {kSlow};
  bed.world.net().isolate(NodeId(kSlow));
  bed.world.run_for(3s);
  bed.world.net().heal();
  usual_busy = 1;
  bed.world.run_for(10s);
  EXPECT_EQ(partitions_led_by(kSlow), 0);

  usual_busy = 0.3;
  bed.world.run_for(5s);
  for (std::uint32_t id = 1; id <= kNodes; ++id) cold.insert(id);
  bed.world.run_for(5s);
  EXPECT_EQ(partitions_led_by(kSlow), 0);

  usual_busy = 1;
  bed.world.run_for(4s);
  EXPECT_EQ(partitions_led_by(kSlow), 4);
}

TEST_F(Lending, LittleMovesWhileAllHostsAreStarved) {
  start();
  for (std::uint32_t id = 1; id <= kNodes; ++id) starve(id);
  bed.world.run_for(10s);
  EXPECT_LE(hand_overs_in(50s), 2 * kNodes);
}

TEST_F(Lending, OnePauseIsNoLoan) {
  start();
  stop_slow_host(3s);
  bed.world.run_for(7s);
  EXPECT_EQ(partitions_led_by(kSlow), 4);
}

TEST_F(Lending, ALimitTurnsItOff) {
  bed.world.limits().balance_above_percent = 1000;
  start();
  hosts[kSlow].slowness = 3;
  EXPECT_EQ(hand_overs_in(10s), 0);
}

TEST_F(Lending, WhatWasLentComesBackWhenCallsEndOrTheBorrowerFails) {
  start();
  hosts[kSlow].slowness = 6;
  bed.world.run_for(3s);
  ASSERT_LE(partitions_led_by(kSlow), 1);
  std::uint32_t borrower = 1;
  while (partitions_led_by(borrower) <= 4) ++borrower;
  bed.host(borrower).crash();
  bed.world.run_for(10s);
  usual_busy = 0;
  bed.boot(borrower);
  EXPECT_TRUE(bed.settle());
}

}  // namespace
}  // namespace th::cluster
