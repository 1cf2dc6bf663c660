#include "cluster/routing/protocol.h"
#include "cluster/testing/test_bed.h"

namespace th::cluster {
namespace {

constexpr std::uint32_t kGateway = 10;

class Contacts : public testing::Test {
 protected:
  void SetUp() override {
    bed.zones = 3;
    bed.gateways = {kGateway};
    ASSERT_TRUE(bed.start(kGateway, 12));
    bed.world.run_for(2s);
  }

  std::vector<std::uint32_t> cut_off() {
    std::vector<std::uint32_t> ids = bed.running();
    std::erase_if(ids, [&](std::uint32_t id) { return !bed.cluster(id).cut_off(); });
    return ids;
  }

  bool anyone_cut_off_within(Duration span) {
    return bed.world.run_until([&] { return !cut_off().empty(); }, span);
  }

  void expect_noticed(const std::vector<std::uint32_t>& island) {
    for (const std::uint32_t inside : island) {
      for (const std::uint32_t other : bed.running()) {
        if (!contains(island, other)) bed.world.net().cut(NodeId(inside), NodeId(other));
      }
    }
    bed.world.run_for(2s);
    EXPECT_EQ(cut_off(), island);
    EXPECT_FALSE(bed.world.run_until([&] { return cut_off() != island; }, 20s));
    bed.world.net().heal();
    bed.world.run_for(1s);
    EXPECT_FALSE(anyone_cut_off_within(5s));
  }

  TestBed bed;
};

TEST_F(Contacts, AGatewayNoticesACut) { expect_noticed({kGateway}); }

TEST_F(Contacts, TheCatalogsLeaderNoticesACut) { expect_noticed({bed.leader_of(kCatalogGroup)}); }

TEST_F(Contacts, AZoneNoticesACut) { expect_noticed({1, 4, 7, kGateway}); }

TEST(Contact, AHostNoticesACutWithinTwoSecondsWheneverItComes) {
  for (Duration moment = 20s; moment < 21s; moment += 20ms) {
    TestBed bed;
    bed.zones = 3;
    bed.gateways = {kGateway};
    ASSERT_TRUE(bed.start(10, 36));
    bed.world.run_for(moment);
    const std::uint32_t host = bed.leader_of(kCatalogGroup) % 9 + 1;
    for (const std::uint32_t other : bed.running()) {
      if (other != host) bed.world.net().cut(NodeId(host), NodeId(other));
    }
    EXPECT_TRUE(bed.world.run_until([&] { return bed.cluster(host).cut_off(); }, 2s)) << moment.count();
  }
}

TEST_F(Contacts, LosingAMinorityThatHoldsTheCatalogCutsNoOneOff) {
  const std::vector<NodeId> replicas = bed.catalog().placement[kCatalogGroup.value];
  for (const NodeId node : std::span(replicas).first(replicas.size() / 2 + 1)) bed.host(node.value).power_loss();
  EXPECT_FALSE(anyone_cut_off_within(30s));
}

TEST_F(Contacts, HostsSendNoPingsWhileTheCatalogElects) {
  std::set<NodeId> pingers;
  bed.world.net().intercept([&](const fake::Packet& packet) {
    if (packet.kind() == Ping::kKind.number) pingers.insert(packet.from);
    return packet.kind() == Sweep::kKind.number ? fake::Verdict::drop : fake::Verdict::deliver;
  });
  bed.host(bed.leader_of(kCatalogGroup)).crash();
  EXPECT_FALSE(anyone_cut_off_within(5s));
  EXPECT_EQ(pingers, std::set{NodeId(kGateway)});
}

TEST_F(Contacts, ABusyNodeIsNotCutOff) {
  bed.host(kGateway).pace = {.most_turn = 20ms};
  for (int stall = 0; stall < 100; ++stall) {
    bed.host(kGateway).pause();
    bed.world.run_for(bed.world.random().between(0ms, 3s));
    bed.host(kGateway).resume();
    ASSERT_FALSE(anyone_cut_off_within(bed.world.random().between(1ms, 300ms)));
  }
}

}  // namespace
}  // namespace th::cluster
