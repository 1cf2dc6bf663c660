// Commands that outlive the state that they were decided on, and nodes that outlive a revocation.

#include <nlohmann/json.hpp>

#include "base/contains.h"
#include "sim/test_script.h"

namespace th::sim {
namespace {

using fake::Packet;
using nlohmann::json;
using testing::HasSubstr;
using testing::Not;

constexpr Duration kYear = 365 * 24h;

HttpRequest with_header(HttpRequest request, std::string name, std::string value) {
  request.headers.emplace_back(std::move(name), std::move(value));
  return request;
}
HttpRequest keyed(HttpRequest request) { return with_header(std::move(request), "idempotency-key", "k"); }
HttpRequest as(const std::string& token, HttpRequest request) {
  return with_header(std::move(request), "authorization", "Bearer " + token);
}

HttpRequest define(Duration retention = 0s) {
  return {"PUT",
          "/v1/tables/t",
          {},
          fmt::format(R"({{"columns": [{{"name": "id", "type": "int64"}}, {{"name": "at", "type": "timestamp"}}],
      "partition_by": "id", "order_by": "at", "primary_key": ["id"], "retention_s": {}}})",
                      retention / 1s)};
}
HttpRequest read_row(std::int64_t id) { return get(fmt::format("/v1/tables/t/rows?key={}", id)); }
HttpRequest erase_row(std::int64_t id) { return {"DELETE", fmt::format("/v1/tables/t/rows?key={}", id)}; }
HttpRequest put_ops(std::string rights) { return {"PUT", "/v1/principals/ops", {}, std::move(rights)}; }

class Stale : public Script {
 protected:
  Expected queue(NodeId via, HttpRequest request) {
    auto expected = std::make_shared<std::optional<Reply>>();
    bed.send(via, std::move(request), 10min, [expected](const Reply& reply) { *expected = reply; });
    return expected;
  }
  HttpResponse once(NodeId via, HttpRequest request) { return await(queue(via, std::move(request))); }
  HttpResponse insist(const HttpRequest& request) { return insist(entry, request); }
  HttpResponse insist(NodeId via, const HttpRequest& request) {
    HttpResponse response = once(via, request);
    for (int tries = 0; tries < 70 && is_retryable(response); ++tries) {
      world.run_for(1s);
      response = once(via, request);
    }
    return response;
  }
  json must(const HttpRequest& request) {
    const HttpResponse response = insist(request);
    EXPECT_THAT(response, HasStatus(200)) << request.method << " " << request.target;
    return json::parse(response.body);
  }

  // Leaves the request in the socket of a node that is paused.
  Expected strand(const HttpRequest& request) {
    bed.host(sleeper).pause();
    return queue(sleeper, request);
  }
  HttpResponse wake(const Expected& stranded) {
    bed.host(sleeper).resume();
    HttpResponse response = await(stranded);
    world.run_for(2s);
    return response;
  }

  // By the clocks as they were at the start.
  HttpRequest put_row(std::int64_t id, Duration age = 0s) {
    const std::int64_t at_s = (1'800'000'000s + world.elapsed() - age) / 1s;
    return {
        "POST", "/v1/tables/t/rows?epoch=s", {{"content-type", "text/csv"}}, fmt::format("id,at\n{},{}\n", id, at_s)};
  }
  bool has_row(std::int64_t id) { return !must(read_row(id)).at("rows").empty(); }
  void fill(Duration age) {
    for (PartitionId id; id.value < kShape.partitions; id = id.next()) must(put_row(account_in(id), age));
  }
  std::uint32_t rows_left() {
    std::uint32_t left = 0;
    for (PartitionId id; id.value < kShape.partitions; id = id.next()) left += has_row(account_in(id)) ? 1 : 0;
    return left;
  }

  // Nodes pick up a new interval when their timers next fire, or when they start.
  void expire_every(Duration interval) {
    world.limits().expire_rows_interval = interval;
    for (const NodeId node : bed.nodes()) restart(node);
    ASSERT_TRUE(bed.run_until_healthy(60s));
  }

  const Catalog& catalog() { return *bed.node(entry)->cluster().catalog(); }
  std::vector<NodeId> nodes_without_catalog() {
    std::vector<NodeId> nodes = bed.nodes();
    std::erase_if(nodes, [&](NodeId node) { return contains(bed.voters(kCatalogGroup), node); });
    return nodes;
  }

  void SetUp() override {
    Script::SetUp();
    entry = nodes_without_catalog().front();
    sleeper = nodes_without_catalog().back();
  }

  // An admin's token, and the request that revokes it.
  std::pair<std::string, HttpRequest> make_token() {
    must(put_ops(R"({"admin": true})"));
    const json made = must({"POST", "/v1/principals/ops/tokens"});
    return {made.at("token"), {"DELETE", "/v1/principals/ops/tokens/" + made.at("id").get<std::string>()}};
  }
  void expect_useless(const std::string& token, NodeId via) {
    for (const HttpRequest& request : {read_row(1), erase_row(1), ask({}), get("/v1/principals"),
                                       HttpRequest{"POST", "/v1/backup/groups/25?wait_s=1"},
                                       HttpRequest{"POST", fmt::format("/v1/nodes/{}/lost", entry)}}) {
      EXPECT_THAT(once(via, as(token, request)), testing::AnyOf(HasStatus(401), HasStatus(503))) << request.target;
    }
  }
  // The node still reaches every partition, but no copy of the catalog.
  void keep_in_the_dark(NodeId node) {
    drop("dark", [node](const Packet& it) {
      const bool fetches =
          is<cluster::FetchCatalog>(it) || is<detour::Asked<cluster::FetchCatalog>>(it) || is<cluster::Announce>(it);
      return (it.to == node && is<cluster::Sweep>(it)) || (it.from == node && fetches);
    });
  }

  NodeId entry;
  NodeId sleeper;
};

TEST_P(Stale, L1ALateCopyOfADropSparesTheNewTable) {
  must(define());
  const Expected late = strand(keyed(drop_table("t")));
  must(keyed(drop_table("t")));
  must(define());
  must(put_row(1));
  EXPECT_THAT(wake(late), HasStatus(200));
  EXPECT_TRUE(has_row(1));
}

TEST_P(Stale, L1ADropThatFoundNoTableFindsNoneLater) {
  EXPECT_THAT(insist(keyed(drop_table("t"))), HasStatus(404));
  must(define());
  EXPECT_THAT(insist(sleeper, keyed(drop_table("t"))), HasStatus(404));
  EXPECT_TRUE(catalog().tables.contains("t"));
}

TEST_P(Stale, L1ALateDropWithoutAKeySparesTheNewTable) {
  must(define());
  const Expected late = strand(drop_table("t"));
  must(drop_table("t"));
  must(define());
  must(put_row(1));
  EXPECT_THAT(wake(late), HasStatus(504));
  EXPECT_TRUE(has_row(1));
}

TEST_P(Stale, L1ALateCopyOfAGrantGivesNoRightsBack) {
  must(keyed(put_ops(R"({"admin": true})")));
  must(put_ops("{}"));
  EXPECT_THAT(insist(sleeper, keyed(put_ops(R"({"admin": true})"))), HasStatus(200));
  EXPECT_FALSE(catalog().principals.at("ops").rights.admin);
  EXPECT_THAT(insist(keyed(put_ops(R"({"call": ["*"]})"))), HasStatus(422));
}

TEST_P(Stale, L1DeploysRollbacksAndRemovalsApplyOnce) {
  const HttpRequest first = keyed(deploy(guests().back().wasm));
  const HttpRequest back = keyed({"POST", "/v1/services/audit/rollback", {}, R"({"version": 1})"});
  const HttpRequest removal = with_header({"DELETE", "/v1/services/audit"}, "idempotency-key", "other");
  const json deployed = must(first);
  const json rolled_back = must(back);
  must(removal);
  must(deploy(guests().front().wasm));
  std::swap(entry, sleeper);
  EXPECT_EQ(must(first), deployed);
  EXPECT_EQ(must(back), rolled_back);
  must(removal);
  EXPECT_EQ(must(get("/v1/services/audit")).at("versions").size(), 1);
}

TEST_P(Stale, L1ASlowDeployDoesNotUndoALaterOne) {
  bed.host(sleeper).stall(Pool::storage);
  const Expected slow = queue(sleeper, deploy(guests().back().wasm));
  world.run_for(30s);
  const json later = must(deploy(guests().front().wasm));
  bed.host(sleeper).stall(Pool::storage, false);
  EXPECT_THAT(await(slow), HasStatus(503));
  EXPECT_EQ(must(get("/v1/services/audit")).at("live"), later.at("version"));
}

TEST_P(Stale, L1ATokenIsMadeOnceAndStaysRevoked) {
  must(put_ops("{}"));
  const HttpRequest make = keyed({"POST", "/v1/principals/ops/tokens"});
  const json made = must(make);
  std::swap(entry, sleeper);
  EXPECT_EQ(must(make), made);
  EXPECT_THAT(once(entry, as(made.at("token"), get("/v1/tables"))), HasStatus(200));
  const HttpRequest revoke = keyed({"DELETE", "/v1/principals/ops/tokens/" + made.at("id").get<std::string>()});
  must(revoke);
  must(revoke);
  must(make);
  EXPECT_THAT(catalog().principals.at("ops").tokens, testing::IsEmpty());
}

TEST_P(Stale, L1ALateCopyOfALossSparesTheNewDisk) {
  const HttpRequest loss = keyed({"POST", fmt::format("/v1/nodes/{}/lost", sleeper)});
  bed.host(sleeper).power_loss();
  must(loss);
  ASSERT_TRUE(bed.start(sleeper));
  ASSERT_TRUE(bed.run_until_healthy(120s)) << bed.ailment().value_or("");
  bed.host(sleeper).crash();
  must(loss);
  EXPECT_FALSE(contains(catalog().lost, Member{sleeper, catalog().find(sleeper)->incarnation}));
}

TEST_P(Stale, L1ALateCopyOfADeleteSparesTheRowsOfANewTable) {
  must(define());
  bed.host(sleeper).stall(Pool::request);
  const Expected late = queue(sleeper, erase_row(1));
  must(drop_table("t"));
  world.run_for(2s);
  must(define());
  must(put_row(1));
  bed.host(sleeper).stall(Pool::request, false);
  EXPECT_THAT(await(late), HasStatus(503));
  EXPECT_TRUE(has_row(1));
}

TEST_P(Stale, L2AWriteThatWaitedInASocketPastItsDeadlineIsNotApplied) {
  must(define());
  const Expected late = strand(keyed(put_row(1)));
  must(put_row(1, 1h));
  must(erase_row(1));
  world.run_for(40s);
  EXPECT_THAT(wake(late), HasStatus(504));
  EXPECT_FALSE(has_row(1));
}

TEST_P(Stale, L2AWriteWhoseNodeStoodStillPastItsDeadlineIsNotApplied) {
  must(define());
  bed.host(sleeper).stall(Pool::request);
  const Expected late = queue(sleeper, put_row(1));
  world.run_for(40s);
  bed.host(sleeper).stall(Pool::request, false);
  EXPECT_TRUE(is_retryable(wake(late)));
  EXPECT_FALSE(has_row(1));
}

TEST_P(Stale, L2AProposalThatWasHeldUpPastItsDeadlineIsNotApplied) {
  must(define());
  must(put_row(1));
  const auto proposes = [this](const Packet& it) {
    return it.from == entry && (is<cluster::Propose>(it) || is<detour::Passed<cluster::Propose>>(it));
  };
  hold("proposals", proposes);
  EXPECT_TRUE(is_retryable(once(entry, with_header(erase_row(1), "tallyhost-deadline-ms", "2000"))));
  lift("proposals");
  net.release();
  world.run_for(2s);
  EXPECT_TRUE(has_row(1));
}

TEST_P(Stale, L2AWriteThatWaitedWithinItsDeadlineIsApplied) {
  must(define());
  const Expected late = strand(keyed(put_row(1)));
  world.run_for(20s);
  EXPECT_THAT(wake(late), HasStatus(200));
  EXPECT_TRUE(has_row(1));
}

TEST_P(Stale, AWriteWithoutAKeyThatLayUnreadIsNotApplied) {
  must(define());
  const Expected late = strand(put_row(1));
  world.run_for(2s);
  EXPECT_THAT(wake(late), HasStatus(504));
  EXPECT_FALSE(has_row(1));
}

TEST_P(Stale, L3NothingExpiresByARuleThatWasReplaced) {
  expire_every(200ms);
  must(define(1h));
  world.run_for(2s);
  while (bed.leader(kGroup) == entry || contains(bed.voters(kCatalogGroup), bed.leader(kGroup)))
    move_leader(kGroup, bed.voters(kGroup)[1 + world.random().below(2)]);
  keep_in_the_dark(bed.leader(kGroup));
  must(define());
  must(put_row(account_in(kPartition), 2h));
  world.run_for(5s);
  EXPECT_TRUE(has_row(account_in(kPartition)));
}

TEST_P(Stale, L4SilentNodesCountAgainstExpiry) {
  expire_every(2s);
  must(define(90 * 24h));
  fill(0s);
  for (const std::uint32_t id : {5, 6, 7, 8}) bed.host(NodeId(id)).step_wall_clock(kYear);
  // Even an operator who believes the wrong clocks needs most nodes to agree.
  insist({"POST", "/v1/cluster/time", {}, json{{"time_us", Duration(1'800'000'000s + kYear).count()}}.dump()});
  const std::vector<NodeId> right{NodeId(1), NodeId(2), NodeId(3), NodeId(4), NodeId(9)};
  std::vector<NodeId> stopped;
  for (const NodeId node : right) {
    if (node != entry && stopped.size() < 2 && contains(nodes_without_catalog(), node)) stopped.push_back(node);
  }
  for (const NodeId node : stopped) bed.host(node).crash();
  world.run_for(30s);
  for (const NodeId node : stopped) ASSERT_TRUE(bed.start(node));
  EXPECT_EQ(rows_left(), kShape.partitions);
}

TEST_P(Stale, L4StatusNamesTheSkew) {
  world.run_for(3s);
  EXPECT_THAT(must(get("/v1/cluster")).at("problems").dump(), Not(HasSubstr("lock")));
  for (const std::uint32_t id : {2, 3, 4, 5, 6}) bed.host(NodeId(id)).step_wall_clock(kYear);
  EXPECT_THAT(must(get("/v1/cluster")).at("problems").dump(),
              testing::ContainsRegex("365 days ahead of node .: nodes 2, 3, 4, 5, 6"));
}

TEST_P(Stale, L4ExpiryOutrunsMonotonicTimeOnlyOnAnOperatorsWord) {
  expire_every(2s);
  must(define(90 * 24h));
  fill(0s);
  must(put_row(-1, 90 * 24h - 30s));
  for (const NodeId node : bed.nodes()) bed.host(node).step_wall_clock(kYear);
  world.run_for(10s);
  EXPECT_TRUE(has_row(-1));
  expire_every(2s);  // No node remembers the earlier clocks.
  world.run_for(40s);
  EXPECT_FALSE(has_row(-1));
  EXPECT_EQ(rows_left(), kShape.partitions);
  EXPECT_THAT(must(get("/v1/cluster")).at("problems").dump(), HasSubstr("tallyhost accept-time"));

  must({"POST", "/v1/cluster/time", {}, json{{"time_us", (1'800'000'000s + world.elapsed() + kYear).count()}}.dump()});
  world.run_for(10s);
  EXPECT_EQ(rows_left(), 0);
  EXPECT_THAT(must(get("/v1/cluster")).at("problems").dump(), Not(HasSubstr("lock")));
}

TEST_P(Stale, A1AfterA200ATokenDoesNothingOnANodeThatStartsWithoutTheCatalog) {
  must(define());
  const auto [token, revoke] = make_token();
  bed.host(sleeper).crash();
  must(keyed(revoke));
  keep_in_the_dark(sleeper);
  ASSERT_TRUE(bed.start(sleeper));
  world.run_for(2s);
  expect_useless(token, sleeper);
  lift("dark");
  EXPECT_THAT(insist(sleeper, as(token, read_row(1))), HasStatus(401));
}

TEST_P(Stale, A1AfterA200ATokenDoesNothingOnANodeThatRanOnInTheDark) {
  must(define());
  const auto [token, revoke] = make_token();
  keep_in_the_dark(sleeper);
  must(keyed(revoke));
  expect_useless(token, sleeper);
}

TEST_P(Stale, A1WithoutA200ATokenStopsWithinAMinute) {
  must(define());
  const auto [token, revoke] = make_token();
  keep_in_the_dark(sleeper);
  queue(entry, revoke);
  world.run_for(55s);
  expect_useless(token, sleeper);
}

TEST_P(Stale, A1AChangeThatWasUnderWayDiesWithItsToken) {
  const auto [token, revoke] = make_token();
  bed.host(sleeper).stall(Pool::storage);
  const Expected slow = queue(sleeper, as(token, deploy(guests().back().wasm)));
  world.run_for(1s);
  must(revoke);
  bed.host(sleeper).stall(Pool::storage, false);
  EXPECT_THAT(await(slow), Not(HasStatus(200)));
  EXPECT_EQ(catalog().services.at("audit").versions.size(), 1);
}

TEST_P(Stale, A1ARevocationDoesNotWaitForANodeThatIsLongDead) {
  const auto [token, revoke] = make_token();
  bed.host(sleeper).power_loss();
  must({"POST", fmt::format("/v1/nodes/{}/lost", sleeper)});
  world.run_for(50s);
  EXPECT_THAT(once(entry, revoke), HasStatus(200));
}

TEST_P(Stale, A1ARevocationThatWaitsHoldsUpNoGrant) {
  const auto [token, revoke] = make_token();
  keep_in_the_dark(sleeper);
  EXPECT_THAT(once(entry, revoke), HasStatus(503));
  EXPECT_THAT(once(entry, put_ops(R"({"admin": true})")), HasStatus(200));
}

TEST_P(Stale, AQueryIsNotRefusedForAGrantThatItsNodeHasMissed) {
  must(define());
  must(put_ops(R"({"read": ["other"]})"));
  const std::string token = must({"POST", "/v1/principals/ops/tokens"}).at("token");
  const HttpRequest query = as(token, {"POST", "/v1/query", {}, R"({"sql": "select count(*) from t"})"});
  EXPECT_THAT(once(sleeper, query), HasStatus(403));
  keep_in_the_dark(sleeper);
  queue(entry, put_ops(R"({"read": ["other", "t"]})"));
  world.run_for(2s);
  EXPECT_THAT(once(entry, keyed(query)), HasStatus(200));
  for (const HttpRequest& request : {query, keyed(query)}) EXPECT_THAT(once(sleeper, request), HasStatus(503));
  lift("dark");
  EXPECT_THAT(insist(sleeper, query), HasStatus(200));
}

TEST_P(Stale, A1ARemovalStillWaitsOnceItsNameIsUsedAgain) {
  make_token();
  keep_in_the_dark(sleeper);
  const HttpRequest removal = keyed({"DELETE", "/v1/principals/ops"});
  EXPECT_THAT(once(entry, removal), HasStatus(503));
  must(put_ops("{}"));
  EXPECT_THAT(once(entry, removal), HasStatus(503));
}

TEST_P(Stale, A1CallsAskNothingOfTheCatalog) {
  world.run_for(5s);
  drop("fetches", [](const Packet& it) {
    const auto fetch = read<cluster::FetchCatalog>(it);
    return fetch && fetch->fence;
  });
  world.run_for(2min);
  for (const NodeId node : bed.nodes()) EXPECT_THAT(once(node, ask({})), HasStatus(200));
}

TEST_P(Stale, A1CallsGoOnThroughAShortLossOfTheCatalogAlsoOnANodeThatRestarts) {
  world.run_for(5s);
  drop("catalog", [](const Packet& it) {
    const auto fetch = read<cluster::FetchCatalog>(it);
    return is<cluster::Sweep>(it) || is<detour::Asked<cluster::FetchCatalog>>(it) || (fetch && fetch->fence);
  });
  world.run_for(30s);
  restart(sleeper);
  world.run_for(5s);
  for (const NodeId node : bed.nodes()) EXPECT_THAT(once(node, ask({})), HasStatus(200));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Stale, testing::Range<std::uint64_t>(1, 4));

}  // namespace
}  // namespace th::sim
