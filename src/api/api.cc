#include "api/api.h"

#include "api/audit.h"
#include "api/endpoints.h"
#include "base/contains.h"
#include "base/log.h"
#include "base/path.h"

namespace th {
namespace {

constexpr Duration kRefreshTimeout = 500ms;
constexpr Duration kRefreshTimeoutForChanges = 5s;

struct Match {
  const Endpoint* endpoint = nullptr;
  std::vector<std::string> parameters;
  std::string query;

  std::string_view subject() const { return parameters.empty() ? std::string_view() : parameters.front(); }
};

std::expected<Match, HttpResponse> match(const HttpRequest& request) {
  const std::string_view target = request.target;
  const std::string_view path = target.substr(0, target.find('?'));
  const std::string_view method = request.method == "HEAD" ? "GET" : std::string_view(request.method);
  std::string allowed;
  for (const Endpoint& endpoint : endpoints()) {
    const auto captured = match_path(endpoint.pattern, path);
    if (!captured) continue;
    if (endpoint.method.empty() || endpoint.method == method) {
      return Match{&endpoint,
                   {captured->begin(), captured->end()},
                   std::string(target.substr(std::min(target.size(), path.size() + 1)))};
    }
    allowed +=
        fmt::format("{}{}", allowed.empty() ? "" : ", ", endpoint.method == "GET" ? "GET, HEAD" : endpoint.method);
  }
  if (allowed.empty()) return std::unexpected(problem({Code::not_found, "unknown_path", "there is no such path"}));
  HttpResponse refusal = problem({Code::bad_method, "bad_method", "this path takes " + allowed});
  refusal.headers.emplace_back("Allow", allowed);
  return std::unexpected(std::move(refusal));
}

// What would be ignored may have been meant to narrow the request: "DELETE /v1/tables/t?key=3" must not drop the table.
Result<> check_nothing_ignored(const Exchange& exchange, const Endpoint& endpoint) {
  if (endpoint.query == Query::refused && !exchange.query.empty()) {
    return fail(Code::bad_request, "bad_query", "{} {} takes no query", endpoint.method, endpoint.pattern);
  }
  if (endpoint.method == "DELETE" && !exchange.request.body.empty()) {
    return fail(Code::bad_request, "bad_body", "DELETE {} takes no body", endpoint.pattern);
  }
  for (const char* condition : {"if-match", "if-none-match", "if-unmodified-since"}) {
    if (endpoint.method != "GET" && endpoint.handler != call_service && exchange.request.header(condition))
      return fail(Code::bad_request, "bad_header", "{} {} takes no {}", endpoint.method, endpoint.pattern, condition);
  }
  return {};
}

Result<> check_size(std::uint64_t size_bytes, const Endpoint& endpoint, const Limits& limits) {
  if (size_bytes <= limits.*endpoint.body_limit) return {};
  return fail(Code::too_large, "body_bytes", "the body may have {} bytes", limits.*endpoint.body_limit);
}

// This comes before the token is looked at, since the backup's principals arrive last.
Result<> check_open(const Endpoint& endpoint, const Catalog& catalog) {
  if (!catalog.restoring) return {};
  for (const std::string_view open : {"/v1/restores", "/v1/cluster", "/v1/nodes", "/v1/activity", "/metrics"}) {
    if (endpoint.pattern.starts_with(open)) return {};
  }
  return endpoint.need == Need::nothing && endpoint.handler != get_ready ? Result<>() : check_whole(catalog);
}

// The token or right may be newer than this node's copy of the catalog.
bool may_be_stale(const Error& refusal) { return refusal.reason == "unknown_token" || refusal.code == Code::forbidden; }

// What such a request does would outlast a revocation that this node has missed. It needs the catalog's leader anyway.
bool needs_fresh_rights(const Endpoint& endpoint) {
  return endpoint.method != "GET" &&
         (endpoint.need == Need::deploy || endpoint.pattern.starts_with("/v1/principals") ||
          endpoint.pattern == "/v1/tables/{name}" || endpoint.handler == drain_node || endpoint.handler == purge_table);
}

// An operator needs the cluster's state and metrics most while the catalog has no leader. They hold no rows or results.
bool needs_lease(const Endpoint& endpoint) {
  return endpoint.need != Need::nothing && endpoint.need != Need::formation_token &&
         !contains(std::array{get_cluster, get_metrics}, endpoint.handler);
}

// People and commands act on these lists: which version to go back to, which tokens to revoke. A loss is announced
// before it is committed, so its key is looked up in the copy.
bool prefers_fresh_catalog(const Endpoint& endpoint) {
  return contains(std::array{list_tables, get_table, list_services, get_service, list_principals, lose_node},
                  endpoint.handler);
}

bool lacks_access(const Error& refusal) {
  return refusal.code == Code::unauthenticated || refusal.code == Code::forbidden;
}

}  // namespace

struct Api::Parts {
  ApiParts shared;
  Access access;
};

Api::Api(Env& env, Bus& bus, Replicas& replicas, Cluster& cluster, Calls& calls, Deployer& deployer, ApiOptions options)
    : parts_(new Parts{
          {env, bus, replicas, cluster, calls, deployer, Ingest(env, bus, replicas, cluster, options.find_zone),
           KeyReader(env, bus, replicas, cluster), CallMetrics(env.metrics), options.formation_token},
          Access(options.formation_token)}) {
  serve_fences(parts_->shared);
  serve_purges(parts_->shared);
  bus.serve<AskActivity>([&parts = parts_->shared](NodeId /*from*/, AskActivity /*question*/, Done<Activity> done) {
    done(Activity{parts.call_metrics.activity(), parts.ingest.written_rows()});
  });
}

Api::~Api() = default;

std::map<std::string, RecentCalls> Api::recent_calls() const {
  return parts_->shared.call_metrics.recent(parts_->shared.env.loop.now());
}

HttpResponse Api::turn_away(const HttpRequest& request, const Error& error) {
  const auto found = match(request);
  const bool is_call = found && found->endpoint->handler == call_service;
  if (is_call) count_unstarted_call(parts_->shared, found->parameters[0], error);
  HttpResponse refusal =
      is_call && error.code == Code::unavailable ? refuse_unstarted_call(parts_->shared, error) : problem(error);
  if (lacks_access(error) || (found && is_audited(*found->endpoint))) {
    const auto caller = parts_->access.authorize(parts_->shared.cluster.catalog(), request, Need::any_token, {});
    audit_refusal(request, caller ? caller->name : "", refusal);
  }
  return refusal;
}

std::optional<HttpResponse> Api::screen(const HttpRequest& head) {
  const auto found = match(head);
  if (!found) return found.error();
  const Result<> allowed = [&]() -> Result<> {
    TH_TRY(check_open(*found->endpoint, *parts_->shared.cluster.catalog()));
    TH_TRY(parts_->access.authorize(parts_->shared.cluster.catalog(), head, found->endpoint->need, found->subject()));
    const auto size_bytes = parse_count(head.header("content-length").value_or("0"), "Content-Length");
    return check_size(size_bytes.value_or(UINT32_MAX), *found->endpoint, parts_->shared.env.limits);
  }();
  if (allowed) return std::nullopt;
  // There is no waiting for a fresh catalog here, with the body on its way.
  if (may_be_stale(allowed.error()) && !parts_->shared.cluster.ready()) {
    return turn_away(head,
                     {Code::unavailable, "not_ready", "this node is catching up, and cannot check the token yet"});
  }
  return turn_away(head, allowed.error());
}

void Api::handle(HttpRequest request, Fn<void(HttpResponse)> respond) {
  const Instant now = parts_->shared.env.loop.now();
  const Instant arrived = request.arrived.value_or(now);
  request.arrived = arrived;
  dispatch({.request = std::move(request), .respond = std::move(respond), .unread = now - arrived}, Copy::unchecked);
}

void Api::retry_when_fresh(Exchange exchange, Duration timeout) {
  parts_->shared.cluster.refresh(timeout, [this, exchange = std::move(exchange)](Result<> fresh) mutable {
    fresh ? dispatch(std::move(exchange), Copy::fresh) : exchange.respond(turn_away(exchange.request, fresh.error()));
  });
}

void Api::retry_if_fresh_or_not(Exchange exchange) {
  parts_->shared.cluster.refresh(kRefreshTimeout,
                                 [this, exchange = std::move(exchange)](const Result<>& fresh) mutable {
                                   dispatch(std::move(exchange), fresh ? Copy::fresh : Copy::unconfirmed);
                                 });
}

// Declaring a disk lost may be what gives the catalog a leader again, so it cannot wait for one.
void Api::retry_without_lease(Exchange exchange, const Endpoint& endpoint, Copy copy) {
  if (copy == Copy::unchecked) return retry_if_fresh_or_not(std::move(exchange));
  auto go_on = [this, exchange = std::move(exchange)](bool consulted) mutable {
    if (consulted) return dispatch(std::move(exchange), Copy::consulted);
    exchange.respond(turn_away(exchange.request,
                               {Code::unavailable, "no_leader",
                                "this node has no recent word of the catalog's leader, so it cannot tell whether the "
                                "token has been revoked"}));
  };
  endpoint.handler == lose_node ? parts_->shared.cluster.consult(std::move(go_on))
                                : parts_->shared.cluster.stand_in(std::move(go_on));
}

void Api::dispatch(Exchange exchange, Copy copy) {
  const bool catalog_is_fresh = copy == Copy::fresh;
  ApiParts& parts = parts_->shared;
  const HttpRequest& request = exchange.request;
  auto found = match(request);
  if (!found) return exchange.respond(std::move(found).error());
  const Endpoint& endpoint = *found->endpoint;
  if (const Result<> open = check_open(endpoint, *parts.cluster.catalog()); !open)
    return exchange.respond(turn_away(request, open.error()));

  auto caller = parts_->access.authorize(parts.cluster.catalog(), request, endpoint.need, found->subject());
  if (!caller) {
    if (!catalog_is_fresh && may_be_stale(caller.error()))
      return retry_when_fresh(std::move(exchange), kRefreshTimeout);
    return exchange.respond(turn_away(request, caller.error()));
  }
  if (!catalog_is_fresh && needs_fresh_rights(endpoint))
    return retry_when_fresh(std::move(exchange), kRefreshTimeoutForChanges);
  if (copy < Copy::consulted && !parts.cluster.holds_lease() && needs_lease(endpoint))
    return retry_without_lease(std::move(exchange), endpoint, copy);
  if (copy == Copy::unchecked && prefers_fresh_catalog(endpoint)) return retry_if_fresh_or_not(std::move(exchange));

  exchange.parameters = std::move(found->parameters);
  exchange.query = std::move(found->query);
  exchange.caller = *std::move(caller);
  const std::shared_ptr<std::string> audit_line = audit(endpoint, exchange);
  Result<> handled = check_size(request.body.size(), endpoint, parts.env.limits);
  if (handled) handled = check_nothing_ignored(exchange, endpoint);
  if (handled) handled = endpoint.handler(parts, exchange);
  if (handled) return;
  if (!audit_line && (lacks_access(handled.error()) || endpoint.handler == call_service))
    return exchange.respond(turn_away(request, handled.error()));
  if (catalog_is_fresh || handled.error().code != Code::not_found) return exchange.respond(problem(handled.error()));
  if (audit_line) audit_line->clear();  // The second try writes its own.
  retry_when_fresh(std::move(exchange), kRefreshTimeout);
}

}  // namespace th
