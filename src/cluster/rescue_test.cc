// Going on from a minority of disks, on the operator's word.

#include "catalog/commands.h"
#include "cluster/routing/catalog_copy.h"
#include "cluster/testing/test_bed.h"
#include "replica/protocol.h"

namespace th::cluster {
namespace {

constexpr std::uint32_t kPartitions = 3;

void begin_declaration(TestBed& bed, std::uint32_t at, std::uint32_t node, std::uint32_t other,
                       std::optional<Result<Unheard>>& outcome) {
  bed.cluster(at).change(DeclareLost{NodeId(node)}, [&outcome](Result<Unheard> got) { outcome = std::move(got); },
                         {.lost_with = {NodeId(other)}});
}

Result<Unheard> declare(TestBed& bed, std::uint32_t at, std::uint32_t node, std::uint32_t other) {
  std::optional<Result<Unheard>> outcome;
  begin_declaration(bed, at, node, other, outcome);
  EXPECT_TRUE(bed.eventually([&] { return outcome.has_value(); }));
  return outcome.value_or(Unheard());
}

TEST(Rescue, IsRefusedForNodesThatOnlyOthersHear) {
  TestBed bed;
  bed.gateways = {4};
  ASSERT_TRUE(bed.start(4, kPartitions));
  for (const std::uint32_t id : {2U, 3U}) bed.world.net().cut(NodeId(1), NodeId(id));
  const Result<Unheard> outcome = declare(bed, 1, 2, 3);
  ASSERT_FALSE(outcome);
  EXPECT_EQ(outcome.error().reason, "node_running");
}

// Both are silent when they are declared lost. They return out of reach of node 1, and of each other.
TEST(Rescue, WaitsWhileOthersHearTheNodesThatWereDeclaredLost) {
  TestBed bed;
  bed.gateways = {4};
  ASSERT_TRUE(bed.start(4, kPartitions));
  for (const std::uint32_t id : {2U, 3U}) bed.world.net().isolate(NodeId(id));
  std::optional<Result<Unheard>> declared;
  begin_declaration(bed, 1, 2, 3, declared);
  bed.world.run_for(2s);
  bed.world.net().heal();
  for (std::uint32_t id = 1; id <= 3; ++id) bed.world.net().cut(NodeId(id), NodeId(id % 3 + 1));
  EXPECT_FALSE(bed.eventually([&] { return bed.replicas(1).leads(kCatalogGroup); }, 40s));
  ASSERT_TRUE(declared);
  EXPECT_FALSE(*declared);
  bed.world.net().heal();
  bed.world.run_for(5s);
  ASSERT_EQ(bed.running().size(), 4);
  EXPECT_TRUE(bed.settle());
}

TEST(Rescue, EndsTheTokensThoughTheAskedNodeDiesInIt) {
  for (const std::uint32_t nodes : {3U, 5U}) {  // Of four nodes, half would be left, and the tokens would stay.
    SCOPED_TRACE(nodes);
    TestBed bed;
    bed.gateways = {4, 5};
    ASSERT_TRUE(bed.start(nodes, kPartitions));
    const Author author{sha256("kept"), {.admin = true}};
    ASSERT_TRUE(bed.change(1, PutPrincipal{"operator", author.rights}));
    for (const char* token : {"kept", "other"}) ASSERT_TRUE(bed.change(1, AddToken{"operator", {sha256(token)}}));
    std::vector<NodeId> others{NodeId(3)};
    if (nodes == 5) others.emplace_back(5);
    bed.host(2).crash();
    for (const NodeId id : others) bed.host(id.value).crash();
    bed.world.run_for(5s);
    bed.cluster(1).change(DeclareLost{NodeId(2)}, [](const auto&) {}, {.author = author, .lost_with = others});
    ASSERT_TRUE(bed.world.run_until(
        [&] {
          const GroupStatus group = bed.replicas(1).status(kCatalogGroup).value();
          return group.members.voters.size() == 1 && group.members_committed;
        },
        20s));
    bed.host(1).crash();
    if (nodes == 5) bed.host(4).crash();  // Only now, as a rescue waits for every node that it does not name.
    bed.boot(1);
    if (nodes == 5) bed.boot(4);
    const std::uint32_t asked = bed.running().back();
    ASSERT_TRUE(bed.world.await<Result<>>([&](auto done) { bed.cluster(asked).refresh(30s, done); }));
    EXPECT_EQ(bed.catalog(asked).principals.at("operator").tokens.size(), 1);
    EXPECT_TRUE(bed.catalog(asked).lost.empty());
    bed.world.run_for(10s);
    EXPECT_EQ(*bed.catalog(asked).token_endings, 1);
  }
}

TEST(Rescue, OnlyTheCatalogGoesOnByAWordThatIsNotRecorded) {
  TestBed bed;
  ASSERT_TRUE(bed.start(3, kPartitions));
  for (const std::uint32_t id : {1U, 2U, 3U}) bed.host(id).power_loss();
  for (const std::uint32_t id : {2U, 3U}) bed.boot(id);
  bed.world.run_for(5s);
  bool is_given_up = false;
  const auto given_up = std::make_shared<std::atomic<bool>>(true);  // The entry is never proposed.
  bed.cluster(2).change(DeclareLost{NodeId(1)}, [&](const Result<Unheard>& got) { is_given_up = !got; },
                        {.given_up = given_up});
  ASSERT_TRUE(bed.eventually([&] { return is_given_up && bed.leader_of(kCatalogGroup) != 0; }));
  bed.world.run_for(20s);
  ASSERT_TRUE(bed.catalog(2).lost.empty());
  EXPECT_EQ(bed.led_by(2) + bed.led_by(3), 1);
  ASSERT_TRUE(bed.change(2, DeclareLost{NodeId(1)}));
  EXPECT_NE(bed.catalog(2).losses(), 0);
  EXPECT_TRUE(bed.eventually([&] { return bed.write_everywhere(2, "later"); }));
}

TEST(Rescue, TakesNoChangeBeforeItHasTheLaterCopyOfTheCatalog) {
  TestBed bed;
  bed.gateways = {4, 5};
  ASSERT_TRUE(bed.start(5, kPartitions));
  bed.host(1).crash();
  ASSERT_TRUE(bed.change(4, ActivateService{"acknowledged"}));
  for (const std::uint32_t id : {2U, 3U}) bed.host(id).power_loss();
  bed.boot(1);
  std::optional<Result<Unheard>> declared;
  begin_declaration(bed, 1, 2, 3, declared);
  ASSERT_TRUE(bed.world.run_until([&] { return bed.replicas(1).leads(kCatalogGroup); }));
  EXPECT_TRUE(bed.change(1, ActivateService{"early"}));
  bed.world.run_for(10s);
  for (const std::uint32_t id : bed.running()) EXPECT_EQ(bed.catalog(id).services.size(), 2);
}

// Partitions on other nodes may still hold the forgotten table. Node 2 is lost, or is back on an old disk.
TEST(Rescue, GivesNoNewTableTheIdOfOneThatTheCatalogHasForgotten) {
  const Schema schema{.columns = {{ColumnId(1), "id"}}, .partition_by = ColumnId(1), .primary_key = {ColumnId(1)}};
  for (const bool has_copy : {false, true}) {
    TestBed bed;
    ASSERT_TRUE(bed.start(3, kPartitions));
    for (const std::uint32_t id : {1U, 2U}) bed.host(id).power_loss();
    const fake::Disk::Image copy = bed.host(2).disk().copy();
    for (const std::uint32_t id : {1U, 2U}) bed.boot(id);
    ASSERT_TRUE(bed.settle());
    bed.host(1).crash();
    ASSERT_TRUE(bed.change(2, DefineTable{"forgotten", schema}));
    const TableId forgotten = bed.catalog(2).tables.at("forgotten").id;
    for (const std::uint32_t id : {2U, 3U}) bed.host(id).power_loss();
    bed.boot(1);
    if (has_copy) {
      bed.host(2).disk().restore(copy);
      bed.boot(2);
    } else {
      ASSERT_TRUE(declare(bed, 1, 2, 3));
    }
    ASSERT_TRUE(declare(bed, 1, 3, has_copy ? 3 : 2));
    EXPECT_FALSE(bed.catalog(1).has_dropped(forgotten));
    ASSERT_TRUE(bed.change(1, DefineTable{"new", schema}));
    EXPECT_NE(bed.catalog(1).tables.at("new").id, forgotten) << has_copy;
    EXPECT_TRUE(bed.catalog(1).has_dropped(forgotten)) << has_copy;
  }
}

// Gateway 4 has a token that the group has revoked, and lacks one that was revoked while the survivor was away.
TEST(Rescue, MendsACopyThatAnEarlierReleaseSplitThoughTheLeadersIsSound) {
  for (const bool has_other_table : {false, true}) {
    TestBed bed;
    bed.gateways = {4, 5};
    ASSERT_TRUE(bed.start(5, kPartitions));
    ASSERT_TRUE(bed.change(1, PutPrincipal{"reader", {.read = {"*"}}}));
    for (const char* token : {"kept", "missed"}) ASSERT_TRUE(bed.change(1, AddToken{"reader", {sha256(token)}}));
    for (const std::uint32_t id : {4U, 5U}) bed.host(id).crash();
    Catalog split = read_catalog(bed.host(4).disk().files(), "catalog").value().value();
    split.principals.at("reader").tokens.back().hash = sha256("revoked");
    if (has_other_table) split.tables["other"].id = TableId(1);
    ASSERT_TRUE(write_catalog(bed.host(4).disk().files(), "catalog", split));
    bed.boot(4);
    const RequestChange early{1, bed.catalog(1).version, DeclareLost{NodeId(5)}};
    ASSERT_TRUE(bed.submit(1, {{kCatalogGroup, encode(CatalogCommand(early))}})[0]);

    bed.world.run_for(30s);
    ASSERT_TRUE(bed.settle());
    EXPECT_EQ(bed.catalog(4).tables.contains("other"), has_other_table);
    for (const std::uint32_t id : bed.running()) {
      const std::vector<TokenInfo>& tokens = bed.catalog(id).principals.at("reader").tokens;
      EXPECT_EQ(tokens.front().hash, sha256("kept"));
      EXPECT_EQ(tokens.size(), 1) << id;
      EXPECT_EQ(contains(bed.catalog(id).disputed_tables, "other"), has_other_table);
    }
  }
}

TEST(Rescue, FetchesALaterCopyOfTheCatalogThroughAThirdNode) {
  constexpr std::size_t kChanges = 40;
  TestBed bed;
  bed.gateways = {4, 5};
  ASSERT_TRUE(bed.start(5, kPartitions));
  for (const std::uint32_t id : {1U, 5U}) bed.host(id).crash();
  for (std::size_t change = 0; change < kChanges; ++change)
    ASSERT_TRUE(bed.change(4, ActivateService{fmt::format("s{}", change)}));
  for (const std::uint32_t id : {2U, 3U, 4U}) bed.host(id).crash();
  for (const std::uint32_t id : {1U, 5U}) bed.boot(id);
  bed.cluster(1).change(DeclareLost{NodeId(2)}, [](const Result<Unheard>&) {}, {.lost_with = {NodeId(3), NodeId(4)}});
  ASSERT_TRUE(bed.eventually([&] { return !bed.catalog(1).lost.empty(); }));
  bed.world.net().cut(NodeId(1), NodeId(4));
  bed.boot(4);
  EXPECT_TRUE(bed.eventually([&] { return bed.catalog(1).services.size() == kChanges; }, 30s));
}

TEST(Rescue, FromACopyOfOneOfTwoNodesEndsOnceTheLaterNodeRunsEmpty) {
  TestBed bed;
  ASSERT_TRUE(bed.start(2, kPartitions));
  ASSERT_TRUE(bed.write_everywhere(1, "early"));
  bed.host(1).power_loss();
  const fake::Disk::Image copy = bed.host(1).disk().copy();
  for (const std::uint32_t id : {1U, 3U}) bed.boot(id);
  ASSERT_TRUE(bed.settle());
  for (const std::uint32_t id : {1U, 2U, 3U}) {
    bed.host(id).power_loss();
    bed.host(id).disk().wipe();
  }
  bed.host(1).disk().restore(copy);
  bed.boot(1);
  const Result<Unheard> both = declare(bed, 1, 2, 3);
  ASSERT_FALSE(both);
  EXPECT_TRUE(both.error().detail.contains("start that node on an empty folder"));
  bed.boot(2, 3);
  if (const Result<> first = bed.change(1, DeclareLost{NodeId(2)}); !first) {
    ASSERT_EQ(first.error().reason, "node_rejoined");  // The command line tries again.
    ASSERT_TRUE(bed.change(1, DeclareLost{NodeId(2)}));
  }
  ASSERT_TRUE(bed.settle());
  EXPECT_EQ(bed.copies_of("early"), 3 * kPartitions);
}

TEST(Rescue, ACopyOfItsSurvivorWaitsForTheNewDisks) {
  TestBed bed;
  ASSERT_TRUE(bed.start(3, kPartitions));
  for (const std::uint32_t id : {2U, 3U}) bed.host(id).power_loss();
  ASSERT_TRUE(declare(bed, 1, 2, 3));
  ASSERT_TRUE(declare(bed, 1, 3, 2));
  bed.world.run_for(10s);
  bed.host(1).power_loss();
  const fake::Disk::Image copy = bed.host(1).disk().copy();
  bed.boot(1);
  EXPECT_FALSE(bed.eventually([&] { return bed.led_by(1) != 0; }, 30s)) << "its true folder looks like the copy";
  bed.cluster(1).vouch();
  ASSERT_TRUE(bed.write_everywhere(1, "alone")) << "its true folder does not wait for the lost";
  for (const std::uint32_t id : {2U, 3U}) {
    bed.host(id).disk().wipe();
    bed.boot(id);
  }
  ASSERT_TRUE(bed.eventually([&] { return bed.catalog(1).voters(kCatalogGroup).size() == 3; }));
  ASSERT_TRUE(bed.settle());
  ASSERT_TRUE(bed.write_everywhere(1, "together"));

  bed.host(1).power_loss();
  bed.host(1).disk().restore(copy);
  bed.world.net().conditions.least_delay = bed.world.net().conditions.most_delay = 20ms;
  bed.boot(1);
  ASSERT_TRUE(bed.settle());
  EXPECT_EQ(bed.copies_of("together"), 3 * kPartitions);
}

// The copy is made while the groups are on their way to nodes 4 and 5, which fail before they have any. Their disks are
// sound, and know no more than the copy does.
TEST(Rescue, ACopyOfAnOnlyVoterIsNotVouchedForByNodesThatNeverGotItsGroups) {
  for (const bool is_survivor : {false, true}) {
    TestBed bed;
    bed.seeds = {1};
    ASSERT_TRUE(bed.start(is_survivor ? 3 : 1, kPartitions));
    if (is_survivor) {
      for (const std::uint32_t id : {2U, 3U}) bed.host(id).power_loss();
      ASSERT_TRUE(declare(bed, 1, 2, 3));
      ASSERT_TRUE(declare(bed, 1, 3, 2));
    }
    bed.world.net().intercept([](const fake::Packet& packet) {
      return packet.kind() == replica::Batch::kKind.number ? fake::Verdict::drop : fake::Verdict::deliver;
    });
    bed.boot(4, 5);
    ASSERT_TRUE(bed.eventually([&] { return contains(bed.catalog(1).holders(kCatalogGroup), NodeId(5)); }));
    bed.world.run_for(2s);
    for (const std::uint32_t id : {1U, 4U, 5U}) bed.host(id).crash();
    const fake::Disk::Image copy = bed.host(1).disk().copy();
    bed.world.net().intercept(nullptr);
    for (const std::uint32_t id : {1U, 6U, 7U}) bed.boot(id);
    bed.world.run_for(bed.world.limits().replace_absent_after);
    ASSERT_TRUE(bed.settle());
    ASSERT_TRUE(bed.write_everywhere(1, "later"));

    for (const std::uint32_t id : {1U, 6U, 7U}) bed.host(id).power_loss();
    bed.host(1).disk().restore(copy);
    for (const std::uint32_t id : {1U, 4U, 5U}) bed.boot(id);
    ASSERT_FALSE(bed.eventually([&] { return bed.led_by(1) != 0; }, 30s)) << is_survivor;
    EXPECT_TRUE(bed.replicas(1).status(kCatalogGroup)->awaits_word);
    bed.boot(6, 7);
    ASSERT_TRUE(bed.settle());
    EXPECT_EQ(bed.copies_of("later"), 3 * kPartitions);
  }
}

// Only the partitions that both disks held are rescued, and the disk hears of that late.
TEST(Rescue, IsNotTakenBackByALostDiskThatBoots) {
  for (const Duration pause : {0s, 10s}) {
    TestBed bed;
    ASSERT_TRUE(bed.start(5, 10));
    for (const std::uint32_t id : {2U, 3U}) bed.host(id).power_loss();
    ASSERT_TRUE(declare(bed, 1, 2, 3));
    ASSERT_TRUE(declare(bed, 1, 3, 2));
    ASSERT_TRUE(bed.eventually([&] { return bed.write_everywhere(1, "rescued"); }));
    bed.world.run_for(pause);
    const std::vector<Member> lost = bed.catalog(1).lost;
    bed.world.net().intercept([](const fake::Packet& packet) {
      return packet.kind() == replica::Outdated::kKind.number ? fake::Verdict::drop : fake::Verdict::deliver;
    });
    bed.boot(2);
    ASSERT_TRUE(bed.eventually([&] { return !bed.host(2).up(); }, 30s));
    ASSERT_TRUE(bed.settle());
    EXPECT_EQ(bed.catalog(1).lost, lost);
  }
}

TEST(Rescue, ADeclarationThatWasNeverRecordedHoldsUpNoMove) {
  TestBed bed;
  ASSERT_TRUE(bed.start(4, 8));
  const std::vector<NodeId> keepers = bed.catalog().placement[kCatalogGroup.value];
  std::uint32_t other = 1;
  while (contains(keepers, NodeId(other))) ++other;
  bed.host(other).crash();
  for (const NodeId keeper : {keepers[0], keepers[1]}) bed.world.net().isolate(keeper);
  ASSERT_FALSE(bed.change(keepers[2].value, DeclareLost{NodeId(other)}));
  bed.world.net().heal();
  bed.boot(other);
  bed.world.run_for(5s);
  ASSERT_TRUE(bed.change(keepers[2].value, DrainNode{keepers[0]}));
  ASSERT_TRUE(bed.catalog().lost.empty());
  EXPECT_TRUE(bed.eventually([&] { return bed.catalog(other).find(keepers[0])->state == NodeState::removed; }, 45s));
}

}  // namespace
}  // namespace th::cluster
