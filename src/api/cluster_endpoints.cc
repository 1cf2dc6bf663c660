#include <fmt/ranges.h>

#include "api/endpoints.h"
#include "api/feed_status.h"
#include "api/first_token.h"
#include "api/json.h"
#include "archive/archiver.h"
#include "archive/standby/keeper.h"
#include "catalog/staging.h"
#include "catalog/standby.h"
#include "catalog/upgrade.h"
#include "cluster/status/diagnosis.h"
#include "deploy/guest_level.h"
#include "deploy/service_problems.h"
#include "ingest/formats/timestamps.h"

namespace th {
namespace {

constexpr std::uint64_t kLatestTimeUs = 253'402'300'800'000'000;  // The end of the year 9999.

Json describe(const std::vector<NodeId>& nodes) {
  Json ids = Json::array();
  for (const NodeId node : nodes) ids.push_back(node.value);
  return ids;
}

Json describe(std::uint32_t id, const GroupReport& group) {
  return {{"id", id},
          {"leader", group.hint.leader ? Json(group.hint.leader.value) : Json()},
          {"preferred", group.preferred.value},
          {"epoch", group.hint.term.value},
          {"replicas", describe(group.replicas)},
          {"lagging", describe(group.lagging)},
          {"awaited", describe(group.awaited)},
          {"sound", describe(group.sound)},
          {"serving", group.serving()},
          {"rows", group.rows},
          {"size_bytes", group.size_bytes},
          {"counted", group.counted},
          {"run_us", group.run_us}};
}

// Counts by partition tell how many rows a key has, and how many a call matched.
void hide_counts(Json& cluster) {
  for (Json& partition : cluster["partitions"]) {
    for (const char* field : {"rows", "size_bytes", "run_us"}) partition[field] = nullptr;
  }
  for (Json& node : cluster["nodes"]) node["pooled_us"] = nullptr;
}

Json describe(const NodeInfo& info, const NodeReport& node) {
  return {{"id", node.id.value},
          {"url", info.profile.url},
          {"address", info.profile.address},
          {"zone", info.profile.zone},
          {"role", info.profile.role == NodeRole::gateway ? "gateway" : "data"},
          {"state", to_string(info.state)},
          {"release", info.profile.release.name},
          {"newest_level", info.profile.release.newest},
          {"reachable", node.reachable},
          {"ready", node.ready},
          {"in_touch", node.in_touch},
          {"slow", node.slow},
          {"joined", node.joined},
          {"clock_us", node.reachable ? Json(node.wall_us) : Json()},
          {"free_bytes", node.free_bytes},
          {"pooled_us", *node.pooled_us}};
}

Json describe_standby(const Catalog& catalog, const std::optional<ArchiveReport>& report) {
  using enum Standby::Stage;
  const Standby& standby = *catalog.standby;
  if (standby.stage == none) return nullptr;
  if (standby.stage == promoted)
    return {{"state", "promoted"}, {"time", format_timestamp(standby.cursor.time_us)}, {"has_all", standby.has_all}};
  const ArchiveReport shown = report.value_or(ArchiveReport{.trouble = "no node follows the archive just now"});
  return {{"state", is_being_promoted(standby)  ? "promoting"
                    : standby.stage < following ? "filling"
                                                : "following"},
          {"source", standby.place},
          {"time", shown.until_us ? Json(format_timestamp(*shown.until_us)) : Json()},
          {"lag_us", shown.until_us ? Json(shown.lag_us) : Json()},
          {"current", shown.following && shown.until_us && standby.stage >= following},
          {"trouble", shown.trouble}};
}

Json describe_archive(const Catalog& catalog, const std::optional<ArchiveReport>& report) {
  if (catalog.archive.empty()) return nullptr;
  const ArchiveReport known = report.value_or(ArchiveReport{.trouble = "no node keeps it just now"});
  const auto time = [](std::optional<std::int64_t> time_us) {
    return time_us ? Json(format_timestamp(*time_us)) : Json();
  };
  return {{"destination", catalog.archive},
          {"following", known.following},
          {"lag_us", known.until_us ? Json(known.lag_us) : Json()},
          {"from", time(known.from_us)},
          {"until", time(known.until_us)},
          {"epoch", known.epoch ? Json(known.epoch.value) : Json()},
          {"encrypted", known.until_us ? Json(known.encrypted) : Json()},
          {"trouble", known.trouble}};
}

// Only those that refuse some writers.
Json describe_tables(const Catalog& catalog) {
  Json tables = Json::array();
  for (const auto& [name, table] : catalog.tables) {
    const bool is_being_replaced = catalog.stage_of(name) != nullptr && !is_fencing(catalog, name, table);
    const bool is_mirror =
        !table.mirror->empty() && (catalog.stage_of(name) != nullptr || !is_fencing(catalog, name, table));
    const bool is_closed = catalog.is_closed_to_sources(table);
    if (!is_being_replaced && !is_closed && !is_mirror) continue;
    tables.push_back({{"name", name},
                      {"being_replaced", is_being_replaced},
                      {"mirror", is_mirror ? Json(*table.mirror) : Json()},
                      {"closed", is_closed}});
  }
  return tables;
}

Json describe(const Env& env, const Catalog& catalog, const ClusterReport& report,
              const std::vector<Problem>& of_services) {
  Json nodes = Json::array();
  for (const NodeReport& node : report.nodes) {
    if (const NodeInfo* info = catalog.find(node.id)) nodes.push_back(describe(*info, node));
  }
  Json partitions = Json::array();
  Json result_groups = Json::array();
  for (GroupId group = result_group(0); group.value < report.groups.size(); group = group.next()) {
    Json& list = kind_of(group) == GroupKind::partition ? partitions : result_groups;
    list.push_back(describe(static_cast<std::uint32_t>(list.size()), report.groups[group.value]));
  }
  Json problems = Json::array();
  std::vector<Problem> found = diagnose(catalog, report, env.limits);
  found.insert(std::ranges::find(found, std::string_view("notice"), &Problem::severity), of_services.begin(),
               of_services.end());
  for (Problem& one : archive::diagnose(catalog, archive_of(report)))
    found.insert(std::ranges::find(found, std::string_view("notice"), &Problem::severity), std::move(one));
  for (Problem& one : archive::diagnose_standby(catalog, archive_of(report)))
    found.insert(std::ranges::find(found, std::string_view("notice"), &Problem::severity), std::move(one));
  for (Problem& one : diagnose_feeds(report))
    found.insert(std::ranges::find(found, std::string_view("notice"), &Problem::severity), std::move(one));
  for (const Problem& one : found) {
    problems.push_back({{"severity", one.severity}, {"what", one.what}, {"advice", one.advice}});
  }
  return {{"cluster", fmt::format("{:016x}", catalog.cluster.value)},
          {"node", env.self.value},
          {"version", catalog.version},
          {"level", catalog.level},
          {"coming_level", coming_level(catalog)},
          {"replicas", catalog.replicas},
          {"time_us", catalog.time_us},
          {"standby", describe_standby(catalog, archive_of(report))},
          {"archive", describe_archive(catalog, archive_of(report))},
          {"sources", describe_feeds(report)},
          {"guarded_tables", describe_tables(catalog)},
          {"problems", std::move(problems)},
          {"nodes", std::move(nodes)},
          {"catalog", describe(0, report.groups.at(kCatalogGroup.value))},
          {"result_groups", std::move(result_groups)},
          {"partitions", std::move(partitions)}};
}

// Those that a request about one node names with it.
Result<std::vector<NodeId>> other_nodes(const Json& body) {
  const Json others = body.value("with", Json::array());
  if (!others.is_array()) return fail(Code::bad_request, "bad_field", "with must be a list of nodes' ids");
  std::set<NodeId> distinct;
  for (const Json& other : others) distinct.emplace(TH_TRY(count_field({{"each of with", other}}, "each of with")));
  return std::vector(distinct.begin(), distinct.end());
}

}  // namespace

Result<> get_cluster(ApiParts& parts, Exchange& exchange) {
  TH_TRY(check_formed(*parts.cluster.catalog()));
  parts.cluster.report([&parts, may_count = exchange.caller.may(Need::read, "*"),
                        respond = std::move(exchange.respond)](ClusterReport report) mutable {
    offload(
        parts.env, Pool::request,
        [&env = parts.env, may_count, catalog = parts.cluster.catalog(), report = std::move(report),
         of_services = deploy::diagnose_services(*parts.cluster.catalog(), parts.deployer.artifacts())] {
          Json cluster = describe(env, *catalog, report, of_services);
          if (!may_count) hide_counts(cluster);
          return json_response(cluster);
        },
        std::move(respond));
  });
  return {};
}

Result<> form_cluster(ApiParts& parts, Exchange& exchange) {
  const Json body =
      TH_TRY(parse_object(exchange.request.body, {"nodes", "partitions", "replicas", "admin_token_sha256"}));
  Formation formation;
  formation.nodes = TH_TRY(count_field(body, "nodes"));
  formation.partitions = TH_TRY(count_field(body, "partitions"));
  formation.replicas = TH_TRY(count_field(body, "replicas", formation.replicas));
  if (!body.contains("admin_token_sha256")) {
    form_with_first_token(parts, formation, exchange.answer<std::string>([](const std::string& token) {
      return json_response({{"token", token}});
    }));
    return {};
  }
  if (!from_hex(TH_TRY(text_field(body, "admin_token_sha256")), formation.admin_token)) {
    return fail(Code::bad_request, "bad_field", "admin_token_sha256 must be 64 hex digits");
  }
  parts.cluster.form(formation, exchange.acknowledge());
  return {};
}

Result<> accept_time(ApiParts& parts, Exchange& exchange) {
  const Json body = TH_TRY(parse_object(exchange.request.body, {"time_us"}));
  const Json time_us = body.value("time_us", Json());
  if (!time_us.is_number_unsigned() || time_us == 0 || time_us.get<std::uint64_t>() > kLatestTimeUs) {
    return fail(Code::bad_request, "bad_field", "time_us must be the present time, in microseconds since 1970");
  }
  return change_catalog(parts, exchange, AcceptTime{time_us.get<std::int64_t>()});
}

namespace {

// The catalog knows only which program each node last joined with. One that is down may be getting the old one back.
Result<> check_may_finish(const ApiParts& parts, const ClusterReport& report) {
  const Catalog& catalog = *parts.cluster.catalog();
  std::vector<NodeId> silent;
  bool are_starting = true;  // Then a retry helps.
  for (const NodeReport& node : report.nodes) {
    const NodeInfo* info = catalog.find(node.id);
    if (info == nullptr || dismissed(info->state) || (node.reachable && node.joined)) continue;
    silent.push_back(node.id);
    are_starting = are_starting && node.reachable;
  }
  if (silent.empty()) return deploy::check_live_services(catalog, parts.deployer.artifacts(), coming_level(catalog));
  return fail(are_starting ? Code::unavailable : Code::conflict, "nodes_silent",
              "the nodes [{}] have not said which release they run; start them, or drain them first",
              fmt::join(silent, ", "));
}

}  // namespace

Result<> finish_upgrade(ApiParts& parts, Exchange& exchange) {
  ChangeOrigin origin = TH_TRY(origin_of(parts, exchange));
  parts.cluster.report([&parts, origin = std::move(origin),
                        done = exchange.answer<Unheard>(render_unheard)](const ClusterReport& report) mutable {
    const bool is_repeat = origin.key && parts.cluster.catalog()->find(*origin.key) != nullptr;
    const Result<> may_finish = is_repeat ? Result<>() : check_may_finish(parts, report);
    if (!may_finish) return done(std::unexpected(may_finish.error()));
    parts.cluster.change(FinishUpgrade(), std::move(done), std::move(origin));
  });
  return {};
}

Result<> drain_node(ApiParts& parts, Exchange& exchange) {
  const NodeId node(TH_TRY(parse_count(exchange.parameters[0], "the node's id")));
  // An id may have been removed before, so whoever waits for the removal must know which catalogs are too old.
  const auto render = [&cluster = parts.cluster](const Unheard& unheard) {
    HttpResponse response = render_unheard(unheard);
    response.headers.emplace_back("Tallyhost-Catalog-Version", std::to_string(cluster.catalog()->version));
    return response;
  };
  ChangeOrigin origin = TH_TRY(origin_of(parts, exchange));
  const Json body =
      exchange.request.body.empty() ? Json::object() : TH_TRY(parse_object(exchange.request.body, {"with"}));
  const DrainNode drain{node, TH_TRY(other_nodes(body))};
  parts.cluster.change(drain, exchange.answer<Unheard>(render), std::move(origin));
  return {};
}

Result<> lose_node(ApiParts& parts, Exchange& exchange) {
  const NodeId node(TH_TRY(parse_count(exchange.parameters[0], "the node's id")));
  ChangeOrigin origin = TH_TRY(origin_of(parts, exchange));
  origin.given_up = exchange.request.given_up;
  const Json body = exchange.request.body.empty()
                        ? Json::object()
                        : TH_TRY(parse_object(exchange.request.body, {"with", "keep_tokens"}));
  origin.lost_with = TH_TRY(other_nodes(body));
  const Json keeps_tokens = body.value("keep_tokens", Json(false));
  if (!keeps_tokens.is_boolean()) return fail(Code::bad_request, "bad_field", "keep_tokens must be true or false");
  origin.keeps_tokens = keeps_tokens;
  parts.cluster.change(DeclareLost{node}, exchange.answer<Unheard>(render_unheard), std::move(origin));
  return {};
}

}  // namespace th
