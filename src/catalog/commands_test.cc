#include "catalog/commands.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "catalog/history.h"

namespace th {
namespace {

Schema schema_with(std::vector<Column> extra = {}) {
  Schema schema{.columns = {{ColumnId(1), "id"}}, .partition_by = ColumnId(1), .primary_key = {ColumnId(1)}};
  schema.columns.insert(schema.columns.end(), extra.begin(), extra.end());
  return schema;
}

class Commands : public testing::Test {
 protected:
  Commands() {
    Catalog genesis{.cluster = ClusterId(1), .version = 1, .partitions = 1, .replicas = 3};
    for (std::uint32_t id = 1; id <= 4; ++id) genesis.nodes[NodeId(id)].incarnation = Incarnation(10);
    genesis.last_principal = PrincipalId(1);
    genesis.principals["admin"] = {PrincipalId(1), {.admin = true}, {{sha256("first")}}};
    run(FoundCatalog{genesis});
  }

  const Catalog& catalog() const { return *history_.catalog(); }
  // The reason of the refusal, or "".
  std::string run(const CatalogCommand& command) {
    const Result<> outcome = history_.apply(encode(command)).value();
    return outcome ? "" : outcome.error().reason;
  }
  std::string ask(const CatalogChange& change) { return run(RequestChange{++last_id_, catalog().version, change}); }
  void finish(const std::string& name) { run(FinishTableJob{name, catalog().table_jobs.at(name)}); }

  CatalogHistory history_;
  std::uint64_t last_id_ = 0;
};

TEST_F(Commands, ATableIsVisibleOnlyOnceItsJobHasFinished) {
  EXPECT_EQ(ask(DefineTable{"t", schema_with()}), "");
  EXPECT_FALSE(catalog().tables.contains("t"));
  EXPECT_EQ(ask(DefineTable{"t", schema_with()}), "");
  EXPECT_EQ(ask(RemoveTable{"t"}), "table_busy");
  finish("t");
  EXPECT_EQ(catalog().tables.at("t").id, TableId(1));
  EXPECT_EQ(ask(DefineTable{"t", schema_with()}), "");
  EXPECT_TRUE(catalog().table_jobs.empty());
}

TEST_F(Commands, SkippedIdsOfPrincipalsTakeNoOrdinals) {
  run(SkipIds{TableId(50)});  // As release 0.5.0 wrote it.
  ask(PutPrincipal{"early"});
  EXPECT_EQ(catalog().principals.at("early").id, PrincipalId(2));
  for (const std::uint32_t ordinal : {3U, 4U}) {
    run(SkipIds{TableId(50), PrincipalId(100)});
    const std::string name = std::to_string(ordinal);
    ask(PutPrincipal{name});
    EXPECT_EQ(catalog().principals.at(name).id, PrincipalId(98 + ordinal));
    EXPECT_EQ(catalog().principals.at(name).ordinal(), ordinal);
  }
}

TEST_F(Commands, NoIdIsDrawnTwiceAndAPrincipalThatIsMadeAgainKeepsItsOrdinal) {
  const auto draw = [&](const CatalogChange& change) {  // All of these seeds give one id.
    ASSERT_EQ(run(RequestChange{.id = (1ULL << 60U) + ++last_id_, .change = change, .draws_ids = true}), "");
  };
  std::set<TableId> tables;
  std::set<PrincipalId> principals;
  std::set<std::uint32_t> ordinals;
  for (const char* name : {"a", "b", "a"}) {
    draw(DefineTable{name, schema_with()});
    finish(name);
    const TableId table = *tables.insert(catalog().tables.at(name).id).first;
    EXPECT_FALSE(catalog().has_dropped(table));
    draw(RemoveTable{name});
    finish(name);
    EXPECT_TRUE(catalog().has_dropped(table));
    EXPECT_FALSE(catalog().has_dropped(table.next()));
    draw(PutPrincipal{name});
    principals.insert(catalog().principals.at(name).id);
    ordinals.insert(catalog().principals.at(name).ordinal());
    draw(RemovePrincipal{name});
  }
  EXPECT_EQ(std::tuple(tables.size(), principals.size(), ordinals.size()), std::tuple(3U, 3U, 2U));
}

TEST_F(Commands, ARecalledDefinitionOvertakesAnEarlierJobButNoLaterOne) {
  const Column first{.id = ColumnId(2), .name = "first", .nullable = true};
  const Column second{.id = ColumnId(3), .name = "second", .nullable = true};
  ask(DefineTable{"t", schema_with()});
  finish("t");
  ask(DefineTable{"t", schema_with({first})});
  run(RecallTable{TableId(1), 3, schema_with({first, second})});
  run(RecallTable{TableId(1), 2, schema_with({first})});
  finish("t");
  EXPECT_EQ(catalog().tables.at("t").version, 3);
  EXPECT_EQ(catalog().tables.at("t").schema, schema_with({first, second}));
}

TEST_F(Commands, ADrainOfSeveralNodesDrainsAllOrNone) {
  const auto draining = [&] {
    return std::ranges::count(catalog().nodes, NodeState::draining, [](const auto& one) { return one.second.state; });
  };
  EXPECT_EQ(ask(DrainNode{NodeId(1), {NodeId(2)}}), "too_few_nodes");
  EXPECT_EQ(ask(DrainNode{NodeId(1), {NodeId(9)}}), "unknown_node");
  EXPECT_EQ(draining(), 0);
  run(JoinNode{{NodeId(5), Incarnation(10)}});
  EXPECT_EQ(ask(DrainNode{NodeId(1), {NodeId(2)}}), "");
  EXPECT_EQ(draining(), 2);
}

TEST_F(Commands, ARunOfCommandsEndsAsTheyDoOneByOne) {
  const Bytes define = encode(CatalogCommand(RequestChange{1, 1, DefineTable{"t", schema_with()}}));
  const Bytes govern = encode(CatalogCommand(Govern{.seen_version = 2, .lineage_seed = 1}));
  const Bytes refused = encode(CatalogCommand(RequestChange{2, 1, RemoveTable{"t"}}));
  const std::vector<std::string_view> commands{define, "", define, govern, govern, refused};
  CatalogHistory together = history_;
  const std::vector<Result<>> outcomes = together.apply_all(commands);
  for (std::size_t at = 0; at < commands.size(); ++at)
    EXPECT_EQ(encode(std::optional(outcomes.at(at))), encode(history_.apply(commands[at])));
  EXPECT_EQ(encode(*together.catalog()), encode(catalog()));
  EXPECT_EQ(together.since(1).commands, (std::vector{define, govern, refused}));
}

TEST_F(Commands, OnlyTheDropOfADroppedTableIsRepeated) {
  const auto repeats = [&](std::uint32_t id) {
    run(RepeatDrop{TableId(id)});
    return catalog().table_jobs.contains(fmt::format("#{}", id));
  };
  EXPECT_FALSE(repeats(1)) << "its creation is still to come";
  ask(DefineTable{"t", schema_with()});
  EXPECT_FALSE(repeats(1));
  finish("t");
  EXPECT_FALSE(repeats(1));
  ask(RemoveTable{"t"});
  EXPECT_FALSE(repeats(1)) << "its drop is under way";
  finish("t");
  ask(DefineTable{"t", schema_with()});
  finish("t");
  ASSERT_TRUE(repeats(1));
  finish("#1");
  EXPECT_EQ(catalog().tables.at("t").id, TableId(2));
  EXPECT_TRUE(catalog().table_jobs.empty());
}

TEST_F(Commands, TableIdsAreNeverReusedAndALateFinishIsIgnored) {
  ask(DefineTable{"t", schema_with()});
  const FinishTableJob first{"t", catalog().table_jobs.at("t")};
  finish("t");
  EXPECT_EQ(ask(RemoveTable{"t"}), "");
  run(first);
  EXPECT_EQ(ask(DefineTable{"t", schema_with()}), "table_busy");
  finish("t");
  EXPECT_EQ(ask(RemoveTable{"t"}), "unknown_table");
  ask(DefineTable{"t", schema_with()});
  run(first);
  EXPECT_FALSE(catalog().tables.contains("t"));
  finish("t");
  EXPECT_EQ(catalog().tables.at("t").id, TableId(2));
}

TEST_F(Commands, ATableTakesOnlyNewNullableColumns) {
  ask(DefineTable{"t", schema_with()});
  finish("t");
  EXPECT_EQ(ask(DefineTable{"t", schema_with({{ColumnId(2), "note"}})}), "schema_differs");
  EXPECT_EQ(ask(DefineTable{"t", schema_with({{.id = ColumnId(2), .name = "note", .nullable = true}})}), "");
  EXPECT_EQ(catalog().tables.at("t").version, 1);
  finish("t");
  EXPECT_EQ(catalog().tables.at("t").version, 2);
  EXPECT_EQ(ask(DefineTable{"t", schema_with()}), "schema_differs");
  EXPECT_EQ(ask(DefineTable{"t", schema_with({{.id = ColumnId(2), .name = "memo", .nullable = true}})}),
            "schema_differs");
}

TEST_F(Commands, AChangeAppliesAtMostOnceHoweverLateItsCopy) {
  const RequestChange deploy{1000, catalog().version, ActivateService{"s"}};
  const RequestChange refused{1001, catalog().version, RemoveService{"other"}};
  EXPECT_EQ(run(deploy), "");
  EXPECT_EQ(run(refused), "unknown_service");
  ask(ActivateService{"other"});
  EXPECT_EQ(run(deploy), "");
  EXPECT_EQ(run(refused), "unknown_service");
  for (int i = 0; i < 300; ++i) ask(ActivateService{"other"});
  EXPECT_EQ(run(deploy), "catalog_busy");
  EXPECT_EQ(catalog().services.at("s").versions.size(), 1);
  EXPECT_EQ(catalog().services.at("other").versions.back().number, 301);
}

TEST_F(Commands, L1AKeyIsKeptFor4096ChangesAndNotUsedUpByARefusalThatMayBeRetried) {
  const auto under = [this](std::uint16_t number, const CatalogChange& change) {
    const ChangeKey key{{static_cast<std::uint8_t>(number), static_cast<std::uint8_t>(number >> 8)}};
    return run(RequestChange{++last_id_, catalog().version, change, key});
  };
  ask(DefineTable{"t", schema_with()});
  EXPECT_EQ(under(0, RemoveTable{"t"}), "table_busy");
  finish("t");
  EXPECT_EQ(under(0, RemoveTable{"t"}), "");
  finish("t");
  ask(DefineTable{"t", schema_with()});
  finish("t");
  for (std::uint16_t number = 1; number < 4096; ++number) under(number, PutPrincipal{"p"});
  EXPECT_EQ(under(0, RemoveTable{"t"}), "");
  EXPECT_TRUE(catalog().tables.contains("t"));
  under(4096, PutPrincipal{"p"});
  EXPECT_EQ(catalog().keyed_changes.size(), 4096);
}

TEST_F(Commands, L1ALossThatIsCommittedLateSparesADiskThatJoinedSince) {
  EXPECT_EQ(run(JoinNode{{NodeId(2), Incarnation(11)}, {}, Incarnation(10)}), "");
  EXPECT_EQ(ask(DeclareLost{.node = NodeId(2), .on_record = Incarnation(10)}), "node_rejoined");
  EXPECT_TRUE(catalog().lost.empty());
}

TEST_F(Commands, A1OnlyTakingARightAwayCountsAsNarrowing) {
  const auto narrows = [this](const Rights& rights) {
    EXPECT_EQ(ask(PutPrincipal{"p", rights}), "");
    return catalog().principals.at("p").narrowed_at == catalog().version;
  };
  EXPECT_FALSE(narrows({.read = {"a"}}));
  EXPECT_FALSE(narrows({.read = {"b", "a"}}));
  EXPECT_TRUE(narrows({.write = {"a"}, .read = {"b"}}));
  EXPECT_FALSE(narrows({.write = {"*"}, .read = {"b"}}));
  EXPECT_TRUE(narrows({.write = {"a"}, .read = {"b"}}));
  EXPECT_FALSE(narrows({.admin = true}));
  EXPECT_TRUE(narrows({.call = {"*"}, .write = {"*"}, .read = {"*"}, .deploy = {"*"}}));
}

TEST_F(Commands, TheLastAdminTokenStays) {
  EXPECT_EQ(ask(RevokeToken{"admin", sha256("first")}), "last_admin");
  EXPECT_EQ(ask(PutPrincipal{"admin", {}}), "last_admin");
  EXPECT_EQ(ask(PutPrincipal{"second", {.admin = true}}), "");
  EXPECT_EQ(ask(RemovePrincipal{"admin"}), "last_admin");
  EXPECT_EQ(ask(AddToken{"second", {sha256("first")}}), "token_in_use");
  EXPECT_EQ(ask(AddToken{"second", {sha256("other")}}), "");
  EXPECT_EQ(ask(RemovePrincipal{"admin"}), "");
  EXPECT_EQ(ask(PutPrincipal{"admin", {}}), "");
  EXPECT_EQ(catalog().principals.at("admin").id, PrincipalId(3));
}

TEST_F(Commands, ALateJoinCannotUndoALaterOne) {
  const JoinNode first{{NodeId(1), Incarnation(11)}, {}, Incarnation(10)};
  EXPECT_EQ(run(first), "");
  EXPECT_EQ(run(JoinNode{{NodeId(1), Incarnation(12)}, {}, Incarnation(11)}), "");
  EXPECT_EQ(run(first), "stale_join");
  EXPECT_TRUE(catalog().names({NodeId(1), Incarnation(12)}));
}

TEST_F(Commands, DeclaringLostSparesTheRunningDisk) {
  EXPECT_EQ(ask(DeclareLost{NodeId(1), Incarnation(10)}), "node_running");
  EXPECT_EQ(ask(DeclareLost{NodeId(1), Incarnation(11)}), "");
  EXPECT_EQ(catalog().lost, (std::vector<Member>{{NodeId(1), Incarnation(10)}}));
  EXPECT_EQ(catalog().find(NodeId(1))->state, NodeState::active);
  EXPECT_EQ(ask(DeclareLost{NodeId(2)}), "");
  EXPECT_EQ(catalog().find(NodeId(2))->state, NodeState::dead);
  EXPECT_EQ(ask(DeclareLost{NodeId(9)}), "unknown_node");
}

TEST_F(Commands, ADeclarationHasWhatOneCommandNamedUntilADiskReturns) {
  using Declarations = std::vector<std::vector<Member>>;
  const Member two{NodeId(2), Incarnation(10)};
  const Member three{NodeId(3), Incarnation(10)};
  const auto declare = [this](Member member, std::vector<NodeId> command) {
    EXPECT_EQ(ask(DeclareLost{.node = member.node, .command = std::move(command)}), "");
  };
  declare(two, {two.node, three.node});
  declare(three, {three.node});
  EXPECT_EQ(catalog().declarations, (Declarations{{two}, {three}}));
  declare(three, {two.node, three.node});
  EXPECT_EQ(catalog().declarations, (Declarations{{two, three}}));
  EXPECT_EQ(run(JoinNode{three, {}, three.incarnation}), "");
  declare(three, {three.node});
  EXPECT_EQ(catalog().declarations, (Declarations{{two}, {three}}));
}

TEST_F(Commands, DrainingLeavesANodeForEveryReplica) {
  EXPECT_EQ(ask(DrainNode{NodeId(4)}), "");
  EXPECT_EQ(ask(DrainNode{NodeId(4)}), "");
  EXPECT_EQ(ask(DrainNode{NodeId(3)}), "too_few_nodes");
}

TEST_F(Commands, ACopyCatchesUpByCommandsOrElseWhole) {
  CatalogHistory copy;
  for (const int changes : {0, 3, 100}) {
    const std::uint64_t had = copy.catalog()->version;
    for (int i = 0; i < changes; ++i) ask(ActivateService{"s"});
    const CatalogUpdate update = history_.since(had);
    EXPECT_EQ(update.whole.has_value(), changes != 3);
    EXPECT_TRUE(copy.absorb(update));
    EXPECT_TRUE(copy.absorb(update));
    EXPECT_EQ(encode(*copy.catalog()), encode(catalog()));
  }
  EXPECT_FALSE(CatalogHistory().absorb(history_.since(catalog().version - 1)));
}

}  // namespace
}  // namespace th
