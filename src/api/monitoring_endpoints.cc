#include <simdjson.h>

#include <absl/strings/str_split.h>

#include "api/endpoints.h"
#include "api/feed_status.h"
#include "api/json.h"
#include "archive/archiver.h"
#include "base/contains.h"
#include "catalog/standby.h"
#include "cluster/routing/ask_all.h"

namespace th {
namespace {

constexpr Duration kActivityTimeout = 500ms;

HttpResponse plain_text(std::string text, std::string type = "text/plain") {
  return {200, {{"Content-Type", std::move(type)}}, std::move(text)};
}

// From this node's own replicas, so a scrape asks no other node.
void update_gauges(ApiParts& parts) {
  double led = 0;
  double leaderless = 0;
  double lagging = 0;
  const Catalog& catalog = *parts.cluster.catalog();
  const std::vector<GroupId> groups = parts.replicas.groups();
  for (const GroupId group : groups) {
    const std::optional<GroupStatus> status = parts.replicas.status(group);
    led += status && status->leading ? 1 : 0;
    // A replica that has left its group follows nobody, and stays until the group is whole without it.
    const bool has_left = group.value < catalog.placement.size() && !contains(catalog.holders(group), parts.env.self);
    leaderless += has_left || (status && status->hint.leader) ? 0 : 1;
    lagging += status && status->leading && !status->behind.empty() ? 1 : 0;
  }
  Metrics& metrics = parts.env.metrics;
  metrics.gauge("ready", "1 if /readyz succeeds.")
      .Set(parts.cluster.ready() && !parts.cluster.cut_off() && parts.cluster.holds_lease() && !catalog.restoring &&
                   check_readable(catalog, parts.cluster.standby_time_us(), parts.env.loop.wall_us())
               ? 1
               : 0);
  metrics.gauge("replicas", "Replicas on this node.").Set(static_cast<double>(groups.size()));
  metrics.gauge("replicas_leading", "Replicas that lead their group.").Set(led);
  metrics.gauge("replicas_leaderless", "Replicas that are still in their group, and know of no leader.")
      .Set(leaderless);
  metrics.gauge("groups_lagging", "Groups led here with a member that is silent or far behind.").Set(lagging);
}

// On a quiet cluster, such a series rises by just the rows that one call matched.
bool counts_no_rows(std::string_view series) { return !series.contains("_rows_total"); }

// What the alert rules need, and what /v1/cluster and /v1/activity tell any token. Most others show how much data a
// node has or reads, so a new series is hidden until it is listed here.
bool is_public(std::string_view series) {
  static constexpr std::string_view kPrefixes[] = {"archive_",        "call_seconds", "calls_total",
                                                   "catalog_version", "certificate_", "disk_free_bytes",
                                                   "elections_total", "groups_",      "log_sync_seconds",
                                                   "moving_groups",   "nodes",        "process_start_time_seconds",
                                                   "ready",           "replicas",     "standby_lag_seconds",
                                                   "writes_total"};
  return std::ranges::any_of(kPrefixes, [&](std::string_view prefix) { return series.starts_with(prefix); });
}

std::string only_series(const std::string& text, bool (*is_shown)(std::string_view series)) {
  constexpr std::string_view kPrefix = "tallyhost_";
  std::string kept;
  for (const absl::string_view line : absl::StrSplit(text, '\n', absl::SkipEmpty())) {
    const std::string_view view(line.data(), line.size());
    const std::size_t prefix = view.find(kPrefix);
    if (prefix == std::string_view::npos) continue;
    const std::string_view rest = view.substr(prefix + kPrefix.size());
    if (is_shown(rest.substr(0, rest.find_first_of("{ ")))) kept.append(view).push_back('\n');
  }
  return kept;
}

HttpResponse render_activity(const cluster::Replies<AskActivity>& replies, bool may_count) {
  Json nodes = Json::array();
  for (const auto& [node, activity] : replies) {
    if (!activity) continue;
    Json routes = Json::array();
    for (const RouteActivity& route : activity->routes) {
      Json errors = Json::array();
      for (const auto& [kind, count] : route.errors)
        errors.push_back({{"status", kind.first}, {"reason", kind.second}, {"count", count}});
      routes.push_back({{"service", route.service},
                        {"route", route.route},
                        {"refused", route.refused},
                        {"buckets", route.buckets},
                        {"errors", std::move(errors)}});
    }
    nodes.push_back({{"id", node.value},
                     {"written_rows", may_count ? Json(activity->written_rows) : Json()},
                     {"cold_replicas", activity->cold_replicas},
                     {"routes", std::move(routes)}});
  }
  return json_response({{"bounds_s", Metrics::latency_bounds_s()}, {"nodes", std::move(nodes)}});
}

}  // namespace

Result<> get_health(ApiParts& parts, Exchange& exchange) {
  HttpResponse response = plain_text("ok\n");
  const auto standby_of = exchange.request.header(archive::kStandbyOfHeader);
  // Any other node confirms no write.
  if (standby_of && !parts.cluster.cut_off() && parts.cluster.holds_lease()) {
    if (auto looked =
            archive::answer_standby(*standby_of, parts.cluster.catalog()->cluster, parts.archiver.last_look()))
      response.headers.emplace_back(archive::kLookedHeader, *std::move(looked));
  }
  exchange.respond(std::move(response));
  return {};
}

Result<> get_ready(ApiParts& parts, Exchange& exchange) {
  if (!parts.cluster.ready())
    return fail(Code::unavailable, "not_ready", "this node is joining, catching up or leaving");
  if (parts.cluster.cut_off())
    return fail(Code::unavailable, "not_ready", "this node cannot reach most of the cluster");
  if (!parts.cluster.holds_lease())
    return fail(Code::unavailable, "not_ready", "this node has no recent word of the catalog's leader");
  exchange.respond(plain_text("ready\n"));
  return {};
}

// Prometheus drops a whole scrape for one label that is not UTF-8, as a folder's name or a route need not be.
std::string escape_invalid_lines(std::string text) {
  if (simdjson::validate_utf8(text)) return text;
  std::string valid;
  for (const absl::string_view line : absl::StrSplit(text, '\n', absl::SkipEmpty())) {
    const bool is_valid = simdjson::validate_utf8(line.data(), line.size());
    for (const unsigned char byte : line)
      is_valid || byte < 0x80 ? valid += static_cast<char>(byte) : valid += fmt::format("%{:02X}", byte);
    valid += '\n';
  }
  return valid;
}

Result<> get_metrics(ApiParts& parts, Exchange& exchange) {
  TH_TRY(check_formed(*parts.cluster.catalog()));
  update_gauges(parts);
  const Metrics* const row_counts = exchange.caller.may(Need::read, "*") ? &parts.call_metrics.row_counts() : nullptr;
  // The monitoring token is of no principal.
  const auto is_shown = exchange.caller.principal == nullptr ? counts_no_rows : is_public;
  const auto render = [&env = parts.env, row_counts, is_shown,
                       feeds = report_feeds(parts.env, parts.replicas, *parts.cluster.catalog())] {
    if (const Result<std::uint64_t> free = env.disk.free_bytes()) {
      env.metrics.gauge("disk_free_bytes", "Room left for the data folder.").Set(static_cast<double>(*free));
    }
    const std::string own =
        row_counts != nullptr ? env.metrics.text() + row_counts->text() : only_series(env.metrics.text(), is_shown);
    return plain_text(escape_invalid_lines(own + feed_metrics(feeds)), "text/plain; version=0.0.4");
  };
  offload(parts.env, Pool::request, render, std::move(exchange.respond));
  return {};
}

Result<> get_activity(ApiParts& parts, Exchange& exchange) {
  cluster::ask_all(parts.bus, exchange.caller.catalog->current_nodes(), AskActivity{}, kActivityTimeout,
                   [&env = parts.env, may_count = exchange.caller.may(Need::read, "*"),
                    respond = std::move(exchange.respond)](cluster::Replies<AskActivity> replies) mutable {
                     offload(
                         env, Pool::request,
                         [replies = std::move(replies), may_count] { return render_activity(replies, may_count); },
                         std::move(respond));
                   });
  return {};
}

}  // namespace th
