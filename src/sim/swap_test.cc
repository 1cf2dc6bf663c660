// A table is replaced again and again, while clients read it, insert into it and delete from it.

#include <nlohmann/json.hpp>

#include "catalog/commands.h"
#include "catalog/staging.h"
#include "partition/commands.h"
#include "sim/nemesis.h"
#include "sim/test_script.h"

namespace th::sim {
namespace {

using Json = nlohmann::json;

constexpr std::int64_t kRows = 24;       // Of each generation, with the ids below this.
constexpr std::int64_t kErased = kRows;  // Each generation has this one too, and a client deletes it.

// The command and the clients of the table "t", with their checks.
class Replacer {
 public:
  explicit Replacer(Testbed& bed) : bed_(bed) {}

  void create() {
    const char* schema = R"({"columns": [{"name": "id", "type": "int64"}, {"name": "generation", "type": "int64"}],
                             "partition_by": "id", "primary_key": ["id"]})";
    ASSERT_THAT(insist({"PUT", "/v1/tables/t", {}, schema}), HasStatus(200));
    ASSERT_THAT(insist(rows(0, kErased, 0)), HasStatus(200));
  }

  // Begins a stage and fills it. Returns its path, unless it was voided.
  std::optional<std::string> fill_stage() {
    const HttpResponse begun = insist({"POST", "/v1/tables/t/stages", {{"tallyhost-table-version", "1"}}});
    if (begun.status != 200) return std::nullopt;
    staged_at_ = bed_.world().elapsed();
    const std::string id = Json::parse(begun.body)["stage"].dump();
    HttpRequest filling = rows(0, kErased, live_ + 1);
    filling.headers.emplace_back("tallyhost-table-id", id);
    return insist(filling).status == 200 ? std::optional("/v1/tables/t/stages/" + id) : std::nullopt;
  }

  void replace(Task meanwhile = [] {}) {
    const std::optional<std::string> stage = fill_stage();
    if (!stage) return;
    meanwhile();
    const HttpResponse swapped = insist({"POST", *stage + "/swap"});
    if (swapped.status == 409 && swapped.body.contains("stage_gone")) return;
    ASSERT_THAT(swapped, HasStatus(200));
    seen_ = std::max(seen_, ++live_);
    live_since_ = staged_at_;
  }

  // What was sent after the live generation's stage had opened, and was acknowledged, has lasted.
  void check_writes() {
    const auto acknowledged = sent_at_;
    const HttpResponse answer = insist(query("select id, generation from t group by id, generation"));
    ASSERT_THAT(answer, HasStatus(200));
    std::map<std::int64_t, std::int64_t> stored;
    const Json body = Json::parse(answer.body);
    for (const Json& row : body["rows"]) stored[row["id"]] = row["generation"];
    EXPECT_EQ(stored.at(0), live_);
    for (const auto& [id, sent] : acknowledged) {
      if (sent >= live_since_) EXPECT_EQ(stored.contains(id), id != kErased) << id;
    }
  }

  void read(NodeId via) {
    const std::string sql = fmt::format("select generation, count(*) as n from t where id < {} group by 1", kRows);
    bed_.send(via, query(sql), 5s, [this, least = seen_](const Reply& reply) {
      if (is_retryable(reply)) return;
      ASSERT_THAT(*reply, HasStatus(200));
      const Json counts = Json::parse(reply->body)["rows"];
      ASSERT_TRUE(counts.size() == 1 && counts[0]["n"] == kRows) << counts;
      EXPECT_GE(counts[0]["generation"], least);
      seen_ = std::max<std::int64_t>(seen_, counts[0]["generation"]);
    });
  }

  void insert(NodeId via) {
    const std::int64_t id = ++last_id_;
    write(via, id, rows(id, id, -1));
  }
  void erase(NodeId via) { write(via, kErased, {"DELETE", fmt::format("/v1/tables/t/rows?key={}", kErased)}); }

  std::int64_t live() const { return live_; }
  std::int64_t seen() const { return seen_; }

 private:
  static HttpRequest json(std::string target, const Json& body) {
    return {"POST", std::move(target), {{"content-type", "application/json"}}, body.dump()};
  }
  static HttpRequest query(const std::string& sql) { return json("/v1/query", {{"sql", sql}}); }
  static HttpRequest rows(std::int64_t first, std::int64_t last, std::int64_t generation) {
    Json all = Json::array();
    for (std::int64_t id = first; id <= last; ++id) all.push_back({{"id", id}, {"generation", generation}});
    return json("/v1/tables/t/rows", all);
  }

  void write(NodeId via, std::int64_t id, HttpRequest request) {
    bed_.send(via, std::move(request), 10s, [this, id, sent = bed_.world().elapsed()](const Reply& reply) {
      if (is_retryable(reply)) return;
      if (reply->status == 200) return void(sent_at_[id] = std::max(sent_at_[id], sent));
      EXPECT_THAT(reply->body, testing::HasSubstr("being_replaced"));
    });
  }

  // Sends it under one key until it gets a final answer.
  HttpResponse insist(HttpRequest request) {
    request.headers.emplace_back("idempotency-key", std::to_string(++last_key_));
    for (int tries = 0; tries < 1000; ++tries) {
      const Reply reply = bed_.fetch(bed_.random().pick(bed_.nodes()), request, 5s);
      if (!is_retryable(reply)) return *reply;
      bed_.world().run_for(100ms);
    }
    ADD_FAILURE() << "no final answer to " << request.target;
    return {.status = 0};
  }

  Testbed& bed_;
  std::int64_t live_ = 0;
  std::int64_t seen_ = 0;  // The latest generation that any answer has shown.
  Duration staged_at_{};
  Duration live_since_{};
  std::int64_t last_id_ = kErased;
  std::uint64_t last_key_ = 0;
  std::map<std::int64_t, Duration> sent_at_;  // Of the writes that were acknowledged.
};

class SwapsUnderFaults : public testing::TestWithParam<std::uint64_t> {
 protected:
  void every(Duration gap, void (Replacer::*action)(NodeId)) {
    bed.world().after(bed.random().between(0us, 2 * gap), [=, this] {
      (replacer.*action)(bed.random().pick(bed.nodes()));
      every(gap, action);
    });
  }

  Stage stage{GetParam(), Shape{.nodes = 6, .gateways = 1}};
  Testbed& bed = stage.bed;
  Replacer replacer{bed};
};

TEST_P(SwapsUnderFaults, LoseNoWriteReviveNoRowAndShowOneGeneration) {
  ASSERT_TRUE(stage.set_up());
  replacer.create();
  Nemesis nemesis(bed, stage.counts);
  every(30ms, &Replacer::read);
  every(30ms, &Replacer::insert);
  every(700ms, &Replacer::erase);
  nemesis.start();
  bed.world().after(15s, [&] { nemesis.stop(); });
  for (const Duration end = bed.world().elapsed() + 16s; bed.world().elapsed() < end || replacer.live() < 3;) {
    replacer.replace();
    bed.world().run_for(bed.random().between(0ms, 200ms));
    replacer.check_writes();
    ASSERT_FALSE(HasFailure());
  }
  EXPECT_EQ(bed.verdict().violation(), "");
}

INSTANTIATE_TEST_SUITE_P(Seeds, SwapsUnderFaults, testing::Range<std::uint64_t>(1, 25));

class Swapping : public Script {
 protected:
  // Returns a gateway that from now on learns of no change unless it asks.
  NodeId deafen() {
    const NodeId deaf = bed.leader(kCatalogGroup) == NodeId(2) ? NodeId(3) : NodeId(2);
    drop("sweeps", [=](const fake::Packet& it) { return it.to == deaf && is<cluster::Sweep>(it); });
    return deaf;
  }

  Replacer replacer{bed};
};

TEST_P(Swapping, ANodeThatMissedTheStageLosesNoWriteAndRevivesNoRow) {
  replacer.create();
  const NodeId deaf = deafen();
  for (int round = 0; round < 8; ++round) {
    replacer.replace([&] {
      round % 2 == 0 ? replacer.insert(deaf) : replacer.erase(deaf);
      world.run_for(1s);
    });
    replacer.check_writes();
  }
  EXPECT_EQ(replacer.live(), 8);
}

// The drop reaches no partition for a while, and one gateway has yet to hear of the swap.
TEST_P(Swapping, NoCallSeesTheOldRowsAfterOneSawTheNew) {
  replacer.create();
  const std::string path = replacer.fill_stage().value();
  const TableId old = bed.node(kGateway)->cluster().catalog()->tables.at("t").id;
  const NodeId deaf = deafen();
  drop("drops", [command = encode(PartitionCommand(DropTable{old}))](const fake::Packet& it) {
    return is<cluster::Propose>(it) && it.bytes.contains(command);
  });
  bed.send(kGateway, {"POST", path + "/swap"}, 10s, [](const Reply& /*reply*/) {});
  for (int turn = 0; turn < 60; ++turn) {
    if (turn == 30) lift("drops");
    replacer.read(turn % 2 == 0 ? kGateway : deaf);
    world.run_for(turn < 30 ? 50ms : 200ms);
  }
  EXPECT_EQ(replacer.seen(), 1);
}

TEST_P(Swapping, NoReadOfAKeySeesTheNewRowsWhileTheOldCanBeRead) {
  replacer.create();
  const std::string path = replacer.fill_stage().value();
  const TableId old = bed.node(kGateway)->cluster().catalog()->tables.at("t").id;
  const std::string stage_id = path.substr(path.rfind('/') + 1);
  DropTable dropping{old};
  dropping.successor.set(kStagingLevel, TableId(std::stoul(stage_id)));
  dropping.first_generation.set(kStagingLevel, old);
  drop("drops", [command = encode(PartitionCommand(dropping))](const fake::Packet& it) {
    return is<cluster::Propose>(it) && it.bytes.contains(command);
  });
  bed.send(kGateway, {"POST", path + "/swap"}, 10s, [](const Reply& /*reply*/) {});
  world.run_for(1s);
  ASSERT_TRUE(is_swapping(*bed.node(kGateway)->cluster().catalog(), "t"));
  const HttpRequest read{"GET", "/v1/tables/t/rows?key=0"};
  EXPECT_TRUE(is_retryable(bed.fetch(kGateway, read, 1s)));
  EXPECT_TRUE(
      is_retryable(bed.fetch(kGateway, {"POST", "/v1/tables/t/pages", {{"tallyhost-table-id", stage_id}}}, 1s)));
  lift("drops");
  world.run_for(10s);
  EXPECT_THAT(bed.fetch(kGateway, read, 5s)->body, testing::HasSubstr(R"("generation":1)"));
}

// A known issue. Once it is mended, the read succeeds.
TEST_P(Swapping, OnePartitionThatMissesTheDropStillHoldsUpTheOthers) {
  replacer.create();
  const std::string path = replacer.fill_stage().value();
  const HttpRequest read{"GET", "/v1/tables/t/rows?key=0"};
  const NodeId own(Json::parse(bed.fetch(kGateway, read, 5s)->body)["node"].get<std::uint32_t>());
  PartitionId other;
  while (bed.leader(group_of(other)) == own || bed.leader(group_of(other)) == bed.leader(kCatalogGroup))
    other = other.next();
  const TableId old = bed.node(kGateway)->cluster().catalog()->tables.at("t").id;
  DropTable dropping{old};
  dropping.successor.set(kStagingLevel, TableId(std::stoul(path.substr(path.rfind('/') + 1))));
  dropping.first_generation.set(kStagingLevel, old);
  drop("drops", [host = bed.leader(group_of(other)), command = encode(PartitionCommand(dropping))](
                    const fake::Packet& it) { return it.to == host && it.bytes.contains(command); });
  bed.send(kGateway, {"POST", path + "/swap"}, 10s, [](const Reply& /*reply*/) {});
  world.run_for(1s);
  EXPECT_TRUE(is_retryable(bed.fetch(kGateway, read, 1s)));
  lift("drops");
}

// Until then, a node that has not heard of the stage takes writes, which the swap would undo.
TEST_P(Swapping, NoClientIsToldOfAReplacementBeforeItsFenceStands) {
  replacer.create();
  const auto& catalog = bed.node(kGateway)->cluster().catalog();
  drop("fences", [&](const fake::Packet& it) {
    const Catalog& leaders = *bed.node(bed.leader(kCatalogGroup))->cluster().catalog();
    return is<cluster::Propose>(it) && leaders.stage_of("t") != nullptr && it.from == bed.leader(kCatalogGroup);
  });
  bed.send(kGateway, {"POST", "/v1/tables/t/stages", {{"tallyhost-table-version", "1"}}}, 10s, [](const Reply&) {});
  ASSERT_TRUE(world.run_until([&] { return catalog->stage_of("t") != nullptr; }, 5s));
  const HttpRequest insert{
      "POST", "/v1/tables/t/rows", {{"content-type", "application/json"}}, R"([{"id": 99, "generation": 0}])"};
  const auto is_listed = [&] {
    return !Json::parse(bed.fetch(kGateway, {"GET", "/v1/cluster"}, 5s)->body)["guarded_tables"].empty();
  };
  EXPECT_TRUE(is_retryable(bed.fetch(kGateway, insert, 500ms)));
  EXPECT_FALSE(is_listed());
  lift("fences");
  ASSERT_TRUE(world.run_until([&] { return catalog->table_jobs.empty(); }, 15s));
  EXPECT_THAT(bed.fetch(kGateway, insert, 5s)->body, testing::HasSubstr("being_replaced"));
  EXPECT_TRUE(is_listed());
}

// None of these asks a partition about the table, which would tell of the swap.
TEST_P(Swapping, ACoordinatorThatMissedANewSchemaDoesNotGoByTheOld) {
  replacer.create();
  drop("sweeps", [](const fake::Packet& it) { return is_gateway(it.to) && is<cluster::Sweep>(it); });
  const auto ask = [&](const std::string& sql) {
    const HttpRequest request{"POST", "/v1/query", {{"content-type", "application/json"}}, Json{{"sql", sql}}.dump()};
    const Reply reply = bed.fetch(kGateway, request, 5s);
    return reply && reply->status == 200 ? Json::parse(reply->body)["rows"][0]["n"] : Json();
  };
  const NodeId host(kShape.nodes);
  Json schema = Json::parse(bed.fetch(host, {"GET", "/v1/tables/t"}, 5s)->body);
  for (int version = 1; const auto& [sql, expected] : std::vector<std::pair<std::string, int>>{
                            {"select count(*) as n from t where generation is null", 1},
                            {"select count(c2) as n from t", 0},
                            {"select count(*) as n from information_schema.columns where table_name = 't'", 5}}) {
    schema["columns"][1]["nullable"] = true;
    schema["columns"].push_back({{"name", fmt::format("c{}", version)}, {"type", "int64"}, {"nullable", true}});
    HttpRequest begin{"POST", "/v1/tables/t/stages", {{"tallyhost-table-version", std::to_string(version++)}}};
    begin.body = schema.dump();
    const std::string id = Json::parse(bed.fetch(host, begin, 10s)->body)["stage"].dump();
    const HttpRequest fill{"POST",
                           "/v1/tables/t/rows",
                           {{"content-type", "application/json"}, {"tallyhost-table-id", id}},
                           R"([{"id": 1}])"};
    ASSERT_THAT(*bed.fetch(host, fill, 10s), HasStatus(200));
    ASSERT_THAT(*bed.fetch(host, {"POST", "/v1/tables/t/stages/" + id + "/swap"}, 10s), HasStatus(200));
    EXPECT_EQ(ask(sql), expected) << sql;
  }
}

// The partitions are as a rescue leaves them, after which the catalog has forgotten a swap.
TEST_P(Swapping, AForgottenSwapGivesNoFinalRefusalUntilItIsRecalled) {
  replacer.create();
  Cluster& cluster = bed.node(kGateway)->cluster();
  const TableInfo old = cluster.catalog()->tables.at("t");
  const TableId successor(old.id.value + 1);
  DropTable dropping{old.id};
  dropping.successor.set(kStagingLevel, successor);
  dropping.first_generation.set(kStagingLevel, old.id);
  const Bytes recall = encode(CatalogCommand(RecallSwap{old.id, {successor, old.version, old.schema}}));
  drop("recalls", [&](const fake::Packet& it) { return it.bytes.contains(recall); });
  for (const PartitionCommand& command :
       {PartitionCommand(PutTable{successor, old.version, old.schema}), PartitionCommand(dropping)}) {
    std::vector<Proposal> proposals;
    for (PartitionId id; id.value < kShape.partitions; id = id.next())
      proposals.push_back({group_of(id), encode(command)});
    bool is_done = false;
    cluster.proposer().submit(std::move(proposals), 5s, [&](const auto& /*outcomes*/) { is_done = true; });
    ASSERT_TRUE(world.run_until([&] { return is_done; }, 10s));
  }
  const decltype(HttpRequest::headers) json{{"content-type", "application/json"}};
  const std::vector<HttpRequest> requests{{"POST", "/v1/query", json, R"({"sql": "select sum(id) from t"})"},
                                          {"GET", "/v1/tables/t/rows?key=0"},
                                          {"POST", "/v1/tables/t/rows", json, R"([{"id": 0, "generation": 1}])"}};
  for (const HttpRequest& request : requests)
    EXPECT_TRUE(is_retryable(bed.fetch(kGateway, request, 1s))) << request.target;
  lift("recalls");
  world.run_for(15s);
  for (const HttpRequest& request : requests) EXPECT_THAT(*bed.fetch(kGateway, request, 5s), HasStatus(200));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Swapping, kScriptSeeds);

}  // namespace
}  // namespace th::sim
