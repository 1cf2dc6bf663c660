#include "sim/test_script.h"

namespace th::sim {
namespace {

using fake::Packet;

template <class Message>
bool is_detoured(const Packet& packet) {
  return packet.kind() == detour::kind_for(Message::kKind).number;
}

class Detour : public Script {
 protected:
  static constexpr NodeId kEntry{9};

  // Runs `check` under a cut of each direction and of both. The leader must stay in office throughout.
  void across_cuts(NodeId entry, GroupId group, const std::function<void()>& check) {
    const NodeId leader = bed.leader(group);
    for (const auto& [out, back] : {std::pair(true, true), std::pair(true, false), std::pair(false, true)}) {
      SCOPED_TRACE(fmt::format("out {}, back {}", out, back));
      if (out) net.cut_one_way(entry, leader);
      if (back) net.cut_one_way(leader, entry);
      check();
      EXPECT_EQ(bed.leader(group), leader);
      net.heal();
      world.run_for(2s);
    }
  }

  void gather_result_groups() {
    for (std::uint32_t ordinal = 0; ordinal < kResultGroups; ++ordinal) move_leader(result_group(ordinal), kGateway);
    world.run_for(100ms);
  }

  // One try, unlike Writers. If both a direct and a detoured copy are applied, the row must still count as new.
  void expect_write_within(Duration time, NodeId via) {
    const Ledger::RowId row = stage.ledger.add_row(account_in(kPartition));
    const Reply reply = bed.fetch(via, put_rows({stage.ledger.begin_put(row, 0, 1)}, false), time);
    ASSERT_THAT(reply, testing::Optional(HasStatus(200)));
    EXPECT_THAT(reply->body, testing::HasSubstr(R"("inserted":1)"));
    stage.ledger.acknowledge(row);
  }

  NodeId stranger_to(GroupId group) {
    NodeId node(kShape.nodes);
    while (std::ranges::count(bed.voters(group), node) > 0) node = NodeId(node.value - 1);
    return node;
  }
};

TEST_P(Detour, ACallReachesACoordinatorThatItsEntryCannot) {
  gather_result_groups();
  across_cuts(kEntry, result_group(0),
              [&] { EXPECT_THAT(await(send(stage.callers.prepare({}), kEntry, 800ms)), HasStatus(200)); });
}

TEST_P(Detour, ACallReachesACoordinatorThatItsEntryFollows) {
  gather_result_groups();
  const NodeId entry = bed.voters(result_group(0))[1];
  across_cuts(entry, result_group(0),
              [&] { EXPECT_THAT(await(send(stage.callers.prepare({}), entry, 800ms)), HasStatus(200)); });
}

TEST_P(Detour, AWriteReachesALeaderThatItsEntryCannot) {
  across_cuts(kGateway, kGroup, [&] { expect_write_within(800ms, kGateway); });
  EXPECT_THAT(call(), HasStatus(200));
}

TEST_P(Detour, AWriteReachesALeaderThatItsEntryFollows) {
  const NodeId entry = bed.voters(kGroup)[1];
  across_cuts(entry, kGroup, [&] { expect_write_within(800ms, entry); });
  EXPECT_THAT(call(), HasStatus(200));
}

TEST_P(Detour, AKeyIsReadFromALeaderThatItsEntryCannotReach) {
  const HttpRequest request = get(fmt::format("/v1/tables/{}/rows?key={}", kTable, account_in(kPartition)));
  const NodeId entry = stranger_to(kGroup);
  across_cuts(entry, kGroup,
              [&] { EXPECT_THAT(bed.fetch(entry, request, 1500ms), testing::Optional(HasStatus(200))); });
}

TEST_P(Detour, ATableIsChangedThroughANodeThatCannotReachTheCatalogsLeader) {
  const NodeId entry = stranger_to(kCatalogGroup);
  across_cuts(entry, kCatalogGroup, [&] {
    for (const HttpRequest& request : {create_table("other"), drop_table("other")}) {
      const Reply reply = bed.fetch(entry, request, 10s);
      EXPECT_TRUE(reply && reply->status / 100 == 2) << describe(reply);
    }
  });
}

TEST_P(Detour, OnlyTheFirstCallOfACutWaits) {
  gather_result_groups();
  const NodeId entry = kGateway.next();
  net.cut(entry, kGateway);
  EXPECT_THAT(await(send(stage.callers.prepare({}), entry, 800ms)), HasStatus(200));
  for (int count = 0; count < 30; ++count) {
    world.run_for(100ms);
    EXPECT_THAT(await(send(stage.callers.prepare({}), entry, 50ms)), HasStatus(200));
  }
}

TEST_P(Detour, EndsWithTheCut) {
  net.cut(kGateway, bed.leader(kGroup));
  expect_write_within(800ms, kGateway);
  net.heal();
  for (int count = 0; count < 3; ++count) {
    expect_write_within(100ms, kGateway);
    world.run_for(100ms);
  }
  drop("detours", is_detoured<cluster::Propose>);
  expect_write_within(100ms, kGateway);
}

TEST_P(Detour, TakesAnotherWayWhenItsThirdNodeIsCutOffToo) {
  const std::vector<NodeId> voters = bed.voters(kGroup);
  net.cut(kGateway, voters[0]);
  NodeId third;
  drop("second cut", [&](const Packet& it) {
    if (!third && is_detoured<cluster::Propose>(it)) third = it.to;
    return it.from == kGateway && it.to == third;
  });
  expect_write_within(1500ms, kGateway);
  EXPECT_TRUE(third);
  lift("second cut");
  EXPECT_EQ(bed.leader(kGroup), voters[0]);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Detour, kScriptSeeds);

}  // namespace
}  // namespace th::sim
