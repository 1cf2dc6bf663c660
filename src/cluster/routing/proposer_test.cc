#include "cluster/testing/test_bed.h"

namespace th::cluster {
namespace {

constexpr GroupId kGroup = group_of(PartitionId(0));

// Seven nodes, of which `outsider` has no replica of kGroup and coordinates nothing.
class Routing : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(bed_.start(7, 70));
    leader_ = bed_.leader_of(kGroup);
    for (const std::uint32_t id : bed_.running()) {
      if (!bed_.replicas(id).status(kGroup) && !bed_.replicas(id).status(result_group(0))) outsider_ = id;
    }
    ASSERT_NE(outsider_, 0);
  }

  // Counts the bytes and messages of Propose from now on.
  void count_proposals() {
    bed_.world.net().intercept([this](const fake::Packet& packet) {
      if (packet.kind() == Propose::kKind.number) {
        ++messages_;
        bytes_ += packet.bytes.size();
      }
      return fake::Verdict::deliver;
    });
  }

  TestBed bed_;
  std::uint32_t leader_ = 0;
  std::uint32_t outsider_ = 0;
  std::size_t messages_ = 0;
  std::size_t bytes_ = 0;
};

TEST_F(Routing, ADoubterHearsOfTheElectionAtOnceThoughTheOldLeaderIsSilent) {
  bed_.host(leader_).pause();
  Router& router = bed_.cluster(outsider_).router();
  router.doubt(kGroup);
  ASSERT_TRUE(bed_.world.run_until([&] { return bed_.leader_of(kGroup) != 0; }));
  bed_.world.run_for(10ms);
  EXPECT_EQ(router.leader(kGroup).value, bed_.leader_of(kGroup));
}

TEST_F(Routing, CoordinatorsHearOfNewLeadersUnasked) {
  bed_.host(leader_).crash();
  bed_.world.run_for(1s);
  const std::uint32_t coordinator = bed_.leader_of(result_group(0));
  for (GroupId group; group.value < bed_.catalog().placement.size(); group = group.next()) {
    EXPECT_EQ(bed_.cluster(coordinator).router().leader(group).value, bed_.leader_of(group));
  }
}

TEST_F(Routing, SubmitsOfOneTurnShareOneMessageAHost) {
  count_proposals();
  std::size_t applied = 0;
  for (std::uint32_t id = 0; id < 70; ++id) {
    bed_.cluster(1).proposer().submit({{group_of(PartitionId(id)), "x"}}, 1s,
                                      [&](const auto& outcomes) { applied += outcomes[0] ? 1 : 0; });
  }
  ASSERT_TRUE(bed_.world.run_until([&] { return applied == 70; }));
  EXPECT_EQ(messages_, 7);
}

class CostlyMessages : public Routing {
 protected:
  CostlyMessages() { bed_.world.limits().host_message_cost = 5ms; }
};

TEST_F(CostlyMessages, BodiesLeaveAtOnceUntilTheNodeCannotKeepUp) {
  ASSERT_TRUE(bed_.write_everywhere(1, "x"));  // The first write to a host waits for a reading of its clock.
  bed_.world.run_for(1s);
  count_proposals();
  std::vector<Proposal> body;
  for (std::uint32_t id = 0; id < 70; ++id) body.push_back({group_of(PartitionId(id)), "x"});
  std::size_t finished = 0;
  for (std::size_t sent = 1; sent <= 20; ++sent) {
    bed_.cluster(1).proposer().submit(body, 1s, [&](const auto& outcomes) { finished += outcomes[0] ? 1 : 0; });
    bed_.world.run_for(1ms);
    if (sent <= 5) EXPECT_EQ(messages_, 7 * sent);
  }
  ASSERT_TRUE(bed_.world.run_until([&] { return finished == 20; }));
  EXPECT_LE(messages_, 7 * 8);
}

TEST_F(Routing, WritesRideOutAPauseAndACrash) {
  bed_.host(leader_).pause();
  EXPECT_TRUE(bed_.submit(outsider_, {{kGroup, "x"}}, 800ms)[0]);
  bed_.host(leader_).resume();
  bed_.world.run_for(1s);
  bed_.host(bed_.leader_of(kGroup)).crash();
  EXPECT_TRUE(bed_.submit(outsider_, {{kGroup, "y"}}, 200ms)[0]);
}

TEST(OneReplica, WritesFindAWayAroundACutLink) {
  TestBed bed;
  ASSERT_TRUE(bed.start(5, 10, /*replicas=*/1));
  bed.world.net().cut(NodeId(2), NodeId(4));
  EXPECT_TRUE(bed.write_everywhere(2, "x"));
  EXPECT_TRUE(bed.write_everywhere(4, "y"));
}

TEST_F(Routing, ASlowHostIsNotSentTheCommandAgain) {
  count_proposals();
  bed_.host(leader_).stall(Pool::apply);
  bed_.world.after(3s, [&] { bed_.host(leader_).stall(Pool::apply, false); });
  EXPECT_TRUE(bed_.submit(outsider_, {{kGroup, Bytes(100'000, 'x')}})[0]);
  EXPECT_LT(bytes_, 101'000);
}

TEST_F(Routing, AHostThatIsSlowWithABulkLoadIsAskedLessOften) {
  const auto messages_for = [&](std::size_t size_bytes) {
    messages_ = 0;
    bed_.host(leader_).stall(Pool::apply);
    bed_.world.after(1900ms, [&] { bed_.host(leader_).stall(Pool::apply, false); });
    EXPECT_TRUE(bed_.submit(outsider_, {{kGroup, Bytes(size_bytes, 'x')}})[0]);
    return messages_;
  };
  count_proposals();
  EXPECT_GE(messages_for(100), 7);
  EXPECT_LE(messages_for(4_MiB), 2);
}

TEST_F(Routing, AWriteWithAShortDeadlineWaitsForNoWave) {
  ASSERT_TRUE(bed_.submit(outsider_, {{kGroup, "first"}})[0]);
  bed_.cluster(outsider_).proposer().follow_waves(100ms);
  EXPECT_TRUE(bed_.submit(outsider_, {{kGroup, "x"}}, 100ms)[0]);
}

TEST_F(Routing, LostMessagesAreMadeUpFor) {
  bed_.world.net().conditions.loss = 0.1;
  bed_.world.net().conditions.duplication = 0.1;
  bed_.world.net().conditions.reordering = 0.1;
  for (int i = 0; i < 10; ++i) EXPECT_TRUE(bed_.write_everywhere(outsider_, std::to_string(i)));
}

TEST_F(Routing, AGroupWithoutAMajorityFailsAlone) {
  const std::vector<NodeId> placed = bed_.catalog().placement[kGroup.value];
  bed_.host(placed[0].value).crash();
  bed_.host(placed[1].value).crash();
  const auto outcomes = bed_.submit(outsider_, {{kGroup, "x"}, {group_of(PartitionId(3)), "x"}});
  EXPECT_EQ(outcomes[0].error().detail, "no leader of partition 0 confirmed the write in time");
  EXPECT_TRUE(outcomes[0].error().retryable());
  EXPECT_TRUE(outcomes[1]);
}

TEST_F(Routing, ABodyLargerThanTheWindowGoesInParts) {
  bed_.world.limits().proposal_window_bytes = 1000;
  count_proposals();
  EXPECT_TRUE(bed_.write_everywhere(1, Bytes(600, 'x')));
  EXPECT_GE(messages_, 35);
  EXPECT_TRUE(bed_.submit(1, {}).empty());
}

}  // namespace
}  // namespace th::cluster
