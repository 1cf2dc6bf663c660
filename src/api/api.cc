#include "api/api.h"

#include <absl/strings/numbers.h>

#include "api/audit.h"
#include "api/endpoints.h"
#include "base/contains.h"
#include "base/log.h"
#include "base/path.h"
#include "catalog/standby.h"
#include "ingest/read/table_reader.h"
#include "query/query.h"

namespace th {
namespace {

constexpr Duration kRefreshTimeoutForLists = 2s;
constexpr Duration kRefreshTimeoutForChanges = 5s;
constexpr std::uint64_t kIgnoredBodyBytes = 16_KiB;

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

std::uint64_t most_body_bytes(const Endpoint& endpoint, const Limits& limits) {
  return endpoint.method == "GET" || endpoint.method == "DELETE" ? kIgnoredBodyBytes : limits.*endpoint.body_limit;
}

Result<> check_size(std::uint64_t size_bytes, const Endpoint& endpoint, const Limits& limits) {
  if (size_bytes <= most_body_bytes(endpoint, limits)) return {};
  return fail(Code::too_large, "body_bytes", "the body may have {} bytes", most_body_bytes(endpoint, limits));
}

// This comes before the token is looked at, since the backup's principals arrive last.
Result<> check_open(const Endpoint& endpoint, const Catalog& catalog) {
  if (!catalog.restoring) return {};
  for (const std::string_view open :
       {"/v1/restores", "/v1/standby", "/v1/cluster", "/v1/nodes", "/v1/activity", "/metrics"}) {
    if (endpoint.pattern.starts_with(open)) return {};
  }
  return endpoint.need == Need::nothing && endpoint.handler != get_ready ? Result<>() : check_whole(catalog);
}

// For a standby, and for a primary that has handed over. Coordinators judge the calls.
Result<> check_role(const Endpoint& endpoint, const ApiParts& parts) {
  const Catalog& catalog = *parts.cluster.catalog();
  if (!catalog.is_standby() && !*catalog.has_handed_over) return {};
  const auto is_under = [&](std::string_view path) { return endpoint.pattern.starts_with(path); };
  if (contains(std::array{get_cluster, finish_upgrade, get_activity, get_metrics, call_service, call_query},
               endpoint.handler) ||
      is_under("/v1/standby") || is_under("/v1/nodes") ||
      (endpoint.need == Need::nothing && endpoint.handler != get_ready) ||
      (*catalog.has_handed_over && (is_under("/v1/archive") || is_under("/v1/backup"))))
    return {};
  if (is_under("/v1/backup") || (endpoint.method != "GET" && endpoint.handler != read_page))
    return check_primary(catalog);
  return check_readable(catalog, parts.cluster.standby_time_us(), parts.env.loop.wall_us());
}

// The token or right may be newer than this node's copy of the catalog.
bool may_be_stale(const Error& refusal) { return refusal.reason == "unknown_token" || refusal.code == Code::forbidden; }

// For a request that must not be served from a copy that may be behind, how long it waits for the catalog's leader.
// Other requests carry what they took from the copy to the partitions or result groups, which refuse it if it is old.
std::optional<Duration> wait_for_fresh_catalog(const Endpoint& endpoint) {
  // People and commands act on these lists: which version to go back to, which tokens to revoke.
  if (contains(std::array{list_tables, get_table, list_sources, list_services, get_service, list_principals},
               endpoint.handler))
    return kRefreshTimeoutForLists;
  // What these do would outlast a revocation that this node has missed. They need the catalog's leader anyway.
  if (endpoint.method != "GET" && (endpoint.need == Need::deploy || endpoint.pattern.starts_with("/v1/principals") ||
                                   endpoint.pattern == "/v1/tables/{name}" || endpoint.pattern == "/v1/archive" ||
                                   endpoint.handler == drain_node || endpoint.handler == purge_table))
    return kRefreshTimeoutForChanges;
  return std::nullopt;
}

// A node that answers on a new disk knows of no revocation, but shows that there is no old disk to wait for.
void consult_for_rescue(Cluster& cluster, Fn<void(bool)> done) {
  cluster.consult([&cluster, done = std::move(done)](bool consulted) mutable {
    if (consulted) return done(true);
    cluster.report([&cluster, done = std::move(done)](ClusterReport report) mutable {
      std::erase_if(report.nodes, [catalog = cluster.catalog()](const NodeReport& node) {
        return catalog->find(node.id) == nullptr || dismissed(catalog->find(node.id)->state);
      });
      const auto answered = std::ranges::count_if(report.nodes, &NodeReport::reachable);
      const auto known =
          std::ranges::count_if(report.nodes, [](const NodeReport& node) { return node.reachable && node.joined; });
      // If half run on their known disks, it is their copies that must be had.
      done(2 * known < std::ssize(report.nodes) && 2 * answered >= std::ssize(report.nodes));
    });
  });
}

// An operator needs the cluster's state and metrics most while the catalog has no leader. So the tokens of the nodes'
// secret open those too, since no catalog is needed to check them.
Need need_of(const Endpoint& endpoint, const HttpRequest& request, const Access& access) {
  const bool shows_state = contains(std::array{get_cluster, get_metrics}, endpoint.handler);
  return shows_state && access.may_monitor(request) ? Need::nothing : endpoint.need;
}

bool is_call(const Endpoint& endpoint) { return endpoint.handler == call_service || endpoint.handler == call_query; }

// A deadline that is no number is refused by the handler.
std::optional<Instant> due_time(const Exchange& exchange, const Endpoint& endpoint, const Limits& limits) {
  std::optional<Duration> allowed = exchange.deadline(limits).value_or(std::nullopt);
  if (!allowed && is_call(endpoint))
    allowed = endpoint.handler == call_query ? limits.longest_deadline : limits.default_deadline;
  const bool takes_deadline = is_call(endpoint) || endpoint.need == Need::write || endpoint.need == Need::read;
  if (!allowed || !takes_deadline) return std::nullopt;
  return *exchange.request.arrived + *allowed;
}

// A client that sends back the latest epoch it was given has no write in a backup without those that it followed.
void pass_epochs(EpochClock& epochs, Exchange& exchange) {
  // Nodes differ by far less, and no client may use up the clock's range.
  constexpr Duration kLongestJump = 1h;
  if (Epoch seen; absl::SimpleAtoi(std::string(exchange.request.header("tallyhost-epoch").value_or("")), &seen.value))
    epochs.witness(std::min(seen, Epoch(epochs.now().value + kLongestJump.count())));
  exchange.respond = [&epochs, respond = std::move(exchange.respond)](HttpResponse response) mutable {
    response.headers.emplace_back("Tallyhost-Epoch", std::to_string(epochs.now().value));
    respond(std::move(response));
  };
}

// What one cluster has told a client does not hold in another that takes over its address, such as its restore.
Result<> keep_to_one_cluster(ClusterId cluster, Exchange& exchange) {
  if (!cluster) return {};
  std::string own = std::to_string(cluster.value);
  if (exchange.request.header("tallyhost-cluster").value_or(own) != own) {
    return fail(
        Code::conflict, "other_cluster",
        "the command began with another cluster than the one that answers now; check the URLs and run it again");
  }
  exchange.respond = [own = std::move(own), respond = std::move(exchange.respond)](HttpResponse response) mutable {
    response.headers.emplace_back("Tallyhost-Cluster", std::move(own));
    respond(std::move(response));
  };
  return {};
}

bool lacks_access(const Error& refusal) {
  return refusal.code == Code::unauthenticated || refusal.code == Code::forbidden;
}

}  // namespace

struct Api::Parts {
  ApiParts shared;
  Access access;
};

Api::Api(Env& env, Bus& bus, Replicas& replicas, Cluster& cluster, Calls& calls, Deployer& deployer,
         archive::Archiver& archiver, archive::StandbyKeeper& standby, ApiOptions options)
    : parts_(new Parts{
          {env, bus, replicas, cluster, calls, deployer, Ingest(env, bus, replicas, cluster, options.find_zone),
           KeyReader(env, bus, replicas, cluster), std::make_shared<TableReader>(env, bus, replicas, cluster),
           CallMetrics(env.metrics), options.formation_token, archiver, standby},
          Access(options.formation_token, options.monitoring_token)}) {
  serve_backups(parts_->shared);
  serve_purges(parts_->shared);
  bus.serve<AskActivity>([&parts = parts_->shared](NodeId /*from*/, AskActivity /*question*/, Done<Activity> done) {
    const double cold = parts.env.metrics.gauge("sums_cold_replicas", "Replicas that lack stored sums").Value();
    done(Activity{parts.call_metrics.activity(), parts.ingest.written_rows(), static_cast<std::uint32_t>(cold)});
  });
}

Api::~Api() = default;

void Api::note_host_queue(Duration wait) { parts_->shared.ingest.note_host_queue(wait); }

std::map<std::string, RecentCalls> Api::recent_calls() const {
  return parts_->shared.call_metrics.recent(parts_->shared.env.loop.now());
}

void Api::purge(Done<Unheard> done) { purge_all(parts_->shared, "", std::move(done)); }

HttpResponse Api::turn_away(const HttpRequest& request, const Error& error) {
  const auto found = match(request);
  const bool of_call = found && is_call(*found->endpoint);
  if (of_call)
    count_unstarted_call(parts_->shared,
                         found->parameters.empty() ? std::string(query::kService) : found->parameters[0], error);
  HttpResponse refusal =
      of_call && error.code == Code::unavailable ? refuse_unstarted_call(parts_->shared, error) : problem(error);
  if (lacks_access(error) || (found && is_audited(*found->endpoint))) {
    const auto caller = parts_->access.authorize(parts_->shared.cluster.catalog(), request, Need::any_token, {});
    audit_refusal(request, caller ? caller->name : "", refusal);
  }
  return refusal;
}

void Api::screen(HttpRequest head, Fn<void(Screened)> done) {
  screen(std::move(head), Copy::unchecked, std::move(done));
}

void Api::screen(HttpRequest head, Copy copy, Fn<void(Screened)> done) {
  ApiParts& parts = parts_->shared;
  const auto found = match(head);
  if (!found) return done(std::unexpected(found.error()));
  const Result<> allowed = [&]() -> Result<> {
    TH_TRY(check_open(*found->endpoint, *parts.cluster.catalog()));
    TH_TRY(parts_->access.authorize(parts.cluster.catalog(), head, need_of(*found->endpoint, head, parts_->access),
                                    found->subject()));
    const auto size_bytes = parse_count(head.header("content-length").value_or("0"), "Content-Length");
    return check_size(size_bytes.value_or(UINT32_MAX), *found->endpoint, parts.env.limits);
  }();
  if (allowed) return done(most_body_bytes(*found->endpoint, parts.env.limits));
  if (copy == Copy::fresh || !may_be_stale(allowed.error()))
    return done(std::unexpected(turn_away(head, allowed.error())));
  parts.cluster.refresh(kRefreshTimeout,
                        [this, head = std::move(head), done = std::move(done)](const Result<>& fresh) mutable {
                          fresh ? screen(std::move(head), Copy::fresh, std::move(done))
                                : done(std::unexpected(turn_away(head, fresh.error())));
                        });
}

void Api::handle(HttpRequest request, Fn<void(HttpResponse)> respond) {
  const Instant now = parts_->shared.env.loop.now();
  const Instant arrived = request.arrived.value_or(now);
  request.arrived = arrived;
  if (request.crowds_node) parts_->shared.calls.free_a_connection();
  dispatch({.request = std::move(request), .respond = std::move(respond), .unread = now - arrived}, Copy::unchecked);
}

template <class Outcome>
Fn<void(Outcome)> Api::await(Exchange exchange, Fn<void(Exchange, Outcome)> then) {
  Loop& loop = parts_->shared.env.loop;
  const std::optional<Instant> due = exchange.due;
  const auto waiting = std::make_shared<std::optional<Exchange>>(std::move(exchange));
  auto refuse = [this, waiting] {
    Exchange overdue = *std::exchange(*waiting, std::nullopt);
    overdue.respond(turn_away(
        overdue.request, {Code::unavailable, "no_leader", "the catalog's leader did not answer before the deadline"}));
  };
  std::optional<Loop::TimerId> timer;
  if (due) timer = loop.start_timer(std::max<Duration>(*due - loop.now(), 0us), std::move(refuse));
  return [&loop, waiting, timer, then = std::move(then)](Outcome outcome) mutable {
    if (!*waiting) return;
    if (timer) loop.cancel_timer(*timer);
    then(*std::exchange(*waiting, std::nullopt), std::move(outcome));
  };
}

void Api::retry_when_fresh(Exchange exchange, Duration timeout) {
  const auto retry = [this](Exchange waited, const Result<>& fresh) {
    fresh ? dispatch(std::move(waited), Copy::fresh) : waited.respond(turn_away(waited.request, fresh.error()));
  };
  parts_->shared.cluster.refresh(timeout, await<Result<>>(std::move(exchange), retry));
}

void Api::retry_if_fresh_or_not(Exchange exchange) {
  const auto retry = [this](Exchange waited, const Result<>& fresh) {
    dispatch(std::move(waited), fresh ? Copy::fresh : Copy::unconfirmed);
  };
  parts_->shared.cluster.refresh(kRefreshTimeout, await<Result<>>(std::move(exchange), retry));
}

// Declaring a disk lost may be what gives the catalog a leader again, so it cannot wait for one.
void Api::retry_without_lease(Exchange exchange, const Endpoint& endpoint, Copy copy) {
  if (copy == Copy::unchecked) return retry_if_fresh_or_not(std::move(exchange));
  // The disks that knew of this token's revocation may be the very ones that it declares lost.
  if (endpoint.handler == lose_node && !parts_->access.shows_secret(exchange.request)) {
    return parts_->shared.cluster.stand_in(await<bool>(std::move(exchange), [this](Exchange waited, bool vouched) {
      if (vouched) return dispatch(std::move(waited), Copy::consulted);
      waited.respond(
          turn_away(waited.request, {Code::unavailable, "needs_secret",
                                     "the catalog has no leader, so no node can tell whether the token has been "
                                     "revoked; give `declare-lost` the nodes' secret as well, with --secret-file"}));
    }));
  }
  auto go_on = await<bool>(std::move(exchange), [this](Exchange waited, bool consulted) {
    if (consulted) return dispatch(std::move(waited), Copy::consulted);
    waited.respond(turn_away(
        waited.request,
        {Code::unavailable, "no_leader",
         "this node has no recent word of the catalog's leader, so it cannot tell whether the "
         "token has been revoked; `tallyhost status --secret-file` and the monitoring token open its state"}));
  });
  if (endpoint.handler == lose_node) return consult_for_rescue(parts_->shared.cluster, std::move(go_on));
  parts_->shared.cluster.stand_in(std::move(go_on));
}

void Api::dispatch(Exchange exchange, Copy copy) {
  const bool catalog_is_fresh = copy == Copy::fresh;
  ApiParts& parts = parts_->shared;
  const HttpRequest& request = exchange.request;
  auto found = match(request);
  if (!found) return exchange.respond(std::move(found).error());
  const Endpoint& endpoint = *found->endpoint;
  exchange.due = due_time(exchange, endpoint, parts.env.limits);
  if (const Result<> open = check_open(endpoint, *parts.cluster.catalog()); !open)
    return exchange.respond(turn_away(request, open.error()));

  auto caller = parts_->access.authorize(parts.cluster.catalog(), request, need_of(endpoint, request, parts_->access),
                                         found->subject());
  if (!caller) {
    if (!catalog_is_fresh && may_be_stale(caller.error()))
      return retry_when_fresh(std::move(exchange), kRefreshTimeout);
    return exchange.respond(turn_away(request, caller.error()));
  }
  if (const Result<> fit = check_role(endpoint, parts); !fit) {
    if (!catalog_is_fresh && !fit.error().retryable()) return retry_when_fresh(std::move(exchange), kRefreshTimeout);
    return exchange.respond(turn_away(request, fit.error()));
  }
  if (const std::optional<Duration> wait = wait_for_fresh_catalog(endpoint); wait && !catalog_is_fresh)
    return retry_when_fresh(std::move(exchange), *wait);
  if (copy < Copy::consulted && !parts.cluster.holds_lease() && caller->principal != nullptr)
    return retry_without_lease(std::move(exchange), endpoint, copy);
  // A loss is announced before it is committed, so its key is looked up in the copy.
  if (copy == Copy::unchecked && endpoint.handler == lose_node) return retry_if_fresh_or_not(std::move(exchange));

  exchange.parameters = std::move(found->parameters);
  exchange.query = std::move(found->query);
  exchange.caller = *std::move(caller);
  if (contains(std::array{Need::write, Need::deploy, Need::admin}, endpoint.need))
    pass_epochs(parts.bus.epochs(), exchange);
  const std::shared_ptr<std::string> audit_line = audit(endpoint, exchange);
  Result<> handled = check_size(request.body.size(), endpoint, parts.env.limits);
  if (handled) handled = check_nothing_ignored(exchange, endpoint);
  if (handled && !is_call(endpoint)) handled = keep_to_one_cluster(parts.cluster.catalog()->cluster, exchange);
  if (handled) handled = endpoint.handler(parts, exchange);
  if (handled) return;
  if (!audit_line && (lacks_access(handled.error()) || endpoint.handler == call_service))
    return exchange.respond(turn_away(request, handled.error()));
  if (catalog_is_fresh || handled.error().code != Code::not_found) return exchange.respond(problem(handled.error()));
  if (audit_line) audit_line->clear();  // The second try writes its own.
  retry_when_fresh(std::move(exchange), kRefreshTimeout);
}

}  // namespace th
