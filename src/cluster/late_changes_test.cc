#include "catalog/commands.h"
#include "cluster/routing/protocol.h"
#include "cluster/testing/test_bed.h"
#include "partition/commands.h"
#include "wire/test_packets.h"

namespace th::cluster {
namespace {

const Schema kSchema{.columns = {{ColumnId(1), "id"}}, .partition_by = ColumnId(1), .primary_key = {ColumnId(1)}};

std::string refusal(const Result<>& outcome) { return outcome ? "" : outcome.error().reason; }

// Whether a row is acknowledged that the node sends by that version of the catalog.
bool writes(TestBed& bed, std::uint32_t node, GroupId group, std::uint64_t catalog_version) {
  RowBatchBuilder batch(kSchema);
  batch.append(std::array{Value(std::int64_t{1})});
  const WriteRows write{.table = bed.catalog(node).drawn_tables.front(),
                        .on_conflict = OnConflict::replace,
                        .rows = std::move(batch).finish(),
                        .catalog_version = catalog_version};
  const Result<Bytes> outcome = bed.submit(node, {{group, encode(PartitionCommand(write))}})[0];
  return outcome && decode<Result<WriteOutcome>>(*outcome).value().has_value();
}

// Whether the packet carries the second entry of a change.
bool is_second_entry(const fake::Packet& packet) {
  const auto message = fake::read<Propose>(packet);
  return message && std::ranges::any_of(message->entries, [](const Propose::Entry& entry) {
           const Result<CatalogCommand> command = decode<CatalogCommand>(entry.command);
           const auto* request = command ? std::get_if<RequestChange>(&*command) : nullptr;
           return entry.group == kCatalogGroup && request != nullptr && request->intent != 0;
         });
}

// The catalog's followers freeze at every moment of a drop in turn, and return long after its deadline.
TEST(LateChanges, ADropErasesNoTableThatTookWritesAfterItsDeadline) {
  int refused = 0;
  for (int moment = 0; moment < 24; ++moment) {
    TestBed bed;
    ASSERT_TRUE(bed.start(5, 2));
    ASSERT_TRUE(bed.change(1, DefineTable{"t", kSchema}));
    const std::uint32_t leader = bed.leader_of(kCatalogGroup);
    std::vector<NodeId> followers = bed.catalog().placement[kCatalogGroup.value];
    std::erase(followers, NodeId(leader));
    bed.world.after(Duration(moment * moment * 60), [&] {
      for (const NodeId id : followers) bed.world.net().isolate(id);
    });
    refused += bed.change(leader, RemoveTable{"t"}) ? 0 : 1;
    bed.world.run_for(5s);
    bool took_writes = false;
    for (const std::uint32_t id : bed.running()) {
      const Catalog& copy = bed.catalog(id);
      took_writes |= !contains(followers, NodeId(id)) && copy.tables.contains("t") && !copy.is_closing("t");
    }
    bed.world.net().heal(NodeId(leader), followers[0]);
    bed.world.run_for(3s);
    bed.world.net().heal();
    ASSERT_TRUE(bed.settle());
    if (took_writes) EXPECT_TRUE(bed.catalog().tables.contains("t")) << moment;
    EXPECT_FALSE(bed.catalog().is_closing("t")) << moment;
  }
  EXPECT_GT(refused, 5);
}

TEST(LateChanges, NoDropIsRecordedWhileNodesThatAreCutOffCanWriteByThemselves) {
  TestBed bed;
  ASSERT_TRUE(bed.start(12, 24));
  ASSERT_TRUE(bed.change(1, DefineTable{"t", kSchema}));
  const Placement placement = bed.catalog().placement;
  const std::vector<NodeId>& apart =
      *std::ranges::find_if(placement.rbegin(), placement.rend(), [&](const auto& group) {
        return std::ranges::find_first_of(group, placement[kCatalogGroup.value]) == group.end();
      });
  for (const NodeId id : apart) {
    for (const std::uint32_t other : bed.running()) {
      if (!contains(apart, NodeId(other))) bed.world.net().cut(id, NodeId(other));
    }
  }
  EXPECT_FALSE(bed.change(bed.leader_of(kCatalogGroup), RemoveTable{"t"}));
  bed.world.net().heal();
  ASSERT_TRUE(bed.settle());
  EXPECT_TRUE(bed.catalog().tables.contains("t"));
}

TEST(LateChanges, ALeaderRefusesTheWritesOfANodeThatMissedTheAnnouncement) {
  TestBed bed;
  bed.real_partitions = true;
  bed.gateways = {4, 5};
  ASSERT_TRUE(bed.start(5, 1));
  ASSERT_TRUE(bed.change(1, DefineTable{"t", kSchema}));
  const GroupId group = group_of(PartitionId(0));
  const std::uint64_t old = bed.catalog(5).version;
  ASSERT_TRUE(writes(bed, 5, group, old));
  bool sent = false;
  bed.world.net().intercept([&](const fake::Packet& packet) {
    if (!is_second_entry(packet)) return fake::Verdict::deliver;
    sent = true;
    return fake::Verdict::drop;
  });
  bed.cluster(4).change(RemoveTable{"t"}, [](const Result<Unheard>& /*outcome*/) {});
  ASSERT_TRUE(bed.world.run_until([&] { return sent; }));
  bed.host(4).crash();
  EXPECT_FALSE(writes(bed, 5, group, old));

  bed.world.run_for(bed.world.limits().catalog_change_deadline + 5s);
  EXPECT_FALSE(writes(bed, 5, group, old));
  EXPECT_TRUE(writes(bed, 5, group, bed.catalog(5).version));
}

TEST(LateChanges, ALeaderThatGetsNoCatalogAcknowledgesNoWriteThatALateDropErases) {
  TestBed bed;
  bed.real_partitions = true;
  bed.gateways = {7};
  ASSERT_TRUE(bed.start(7, 6));
  ASSERT_TRUE(bed.change(1, DefineTable{"t", kSchema}));
  const std::vector<NodeId> voters = bed.catalog().placement[kCatalogGroup.value];
  GroupId group = group_of(PartitionId(0));
  while (contains(voters, NodeId(bed.leader_of(group)))) group = group.next();
  const NodeId dark(bed.leader_of(group));
  bed.world.net().intercept([&](const fake::Packet& packet) {
    const auto is = [&](MessageKind kind) { return packet.kind() == kind.number; };
    const bool second_entry = is_second_entry(packet);
    for (std::size_t i = 0; second_entry && i < voters.size(); ++i)
      bed.world.net().cut(voters[i], voters[(i + 1) % voters.size()]);
    const bool brings_catalog =
        (packet.to == dark && is(Sweep::kKind)) || (packet.from == dark && is(FetchCatalog::kKind));
    return brings_catalog ? fake::Verdict::drop : fake::Verdict::deliver;
  });
  ASSERT_FALSE(bed.change(7, RemoveTable{"t"}));
  ASSERT_FALSE(bed.catalog(dark.value).is_closing("t"));
  const bool acknowledged = writes(bed, dark.value, group, bed.catalog(dark.value).version);
  bed.world.net().intercept(nullptr);
  bed.world.net().heal(voters[0], voters[1]);
  bed.world.run_for(3s);
  bed.world.net().heal();
  ASSERT_TRUE(bed.settle());
  ASSERT_FALSE(bed.catalog().tables.contains("t")) << "the drop was to commit late";
  EXPECT_FALSE(acknowledged);
}

TEST(LateChanges, ADropThatCannotReachAPartitionNeverClosesItsTable) {
  TestBed bed;
  ASSERT_TRUE(bed.start(7, 12));
  ASSERT_TRUE(bed.change(1, DefineTable{"t", kSchema}));
  const std::vector<NodeId> voters = bed.catalog().placement[kCatalogGroup.value];
  GroupId group = group_of(PartitionId(0));
  const auto others = [&] {
    std::vector<NodeId> nodes = bed.catalog().placement.at(group.value);
    std::erase_if(nodes, [&](NodeId id) { return contains(voters, id); });
    return nodes;
  };
  while (others().size() < 2) group = group.next();
  for (const NodeId id : others()) bed.host(id.value).crash();
  std::optional<bool> made;
  bed.cluster(voters[0].value).change(RemoveTable{"t"}, [&](const Result<Unheard>& outcome) {
    made = outcome.has_value();
  });
  ASSERT_TRUE(bed.world.run_until([&] { return made || bed.catalog(voters[0].value).is_closing("t"); }));
  EXPECT_EQ(made, false);
}

TEST(LateChanges, ATableOpensAgainIfTheNodeThatWasDroppingItDies) {
  TestBed bed;
  bed.gateways = {4};
  ASSERT_TRUE(bed.start(4, 2));
  ASSERT_TRUE(bed.change(1, DefineTable{"t", kSchema}));
  bed.cluster(4).change(RemoveTable{"t"}, [](const Result<Unheard>& /*outcome*/) {});
  ASSERT_TRUE(bed.world.run_until([&] { return bed.catalog(4).is_closing("t"); }));
  bed.host(4).crash();
  bed.world.run_for(bed.world.limits().catalog_change_deadline + 5s);
  EXPECT_TRUE(bed.catalog(1).tables.contains("t"));
  EXPECT_FALSE(bed.catalog(1).is_closing("t"));
}

TEST(LateChanges, ASlowDeployDoesNotBringBackARemovedService) {
  TestBed bed;
  ASSERT_TRUE(bed.start(3, 2));
  const ActivateService slow{.name = "s", .unchanged_since = bed.catalog().version};
  ASSERT_TRUE(bed.change(1, ActivateService{"s"}));
  EXPECT_EQ(refusal(bed.change(2, slow)), "overtaken");
  ASSERT_TRUE(bed.change(1, RemoveService{"s"}));
  EXPECT_EQ(refusal(bed.change(2, slow)), "overtaken");
  EXPECT_TRUE(bed.change(2, ActivateService{.name = "s", .unchanged_since = bed.catalog().version}));
}

TEST(LateChanges, ARollbackDoesNotBringBackARemovedService) {
  TestBed bed;
  ASSERT_TRUE(bed.start(3, 2));
  ASSERT_TRUE(bed.change(1, ActivateService{"s", {.deployed_us = 1}}));
  const ActivateService rollback{.name = "s", .rolls_back_to = bed.catalog().services.at("s").versions[0]};
  EXPECT_EQ(refusal(bed.change(2, rollback)), "");
  ASSERT_TRUE(bed.change(1, RemoveService{"s"}));
  EXPECT_EQ(refusal(bed.change(2, rollback)), "unknown_service");
  ASSERT_TRUE(bed.change(1, ActivateService{"s", {.deployed_us = 2}}));
  EXPECT_EQ(refusal(bed.change(2, rollback)), "unknown_version");
}

TEST(LateChanges, ARefusedDeclarationStaysRefusedUnderItsKey) {
  TestBed bed;
  ASSERT_TRUE(bed.start(4, 2));
  const auto declare = [&] {
    const auto outcome = bed.world.await<Result<Unheard>>(
        [&](auto done) { bed.cluster(1).change(DeclareLost{NodeId(4)}, done, {.key = ChangeKey{{1}}}); });
    return outcome ? "" : outcome.error().reason;
  };
  EXPECT_EQ(declare(), "node_running");
  bed.host(4).crash();
  EXPECT_EQ(declare(), "node_running");
  EXPECT_TRUE(bed.catalog(1).lost.empty());
}

TEST(LateChanges, ADeployWhoseFilesAreOnFormerKeepersIsRefused) {
  TestBed bed;
  ASSERT_TRUE(bed.start(4, 2));
  const std::vector<NodeId> keepers = bed.catalog().placement[kCatalogGroup.value];
  ASSERT_TRUE(bed.change(1, DrainNode{keepers.back()}));
  ASSERT_TRUE(bed.settle());
  EXPECT_EQ(refusal(bed.change(keepers[0].value, ActivateService{.name = "s", .stored_on = keepers})), "overtaken");
}

}  // namespace
}  // namespace th::cluster
