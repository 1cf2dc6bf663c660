#include <fmt/compile.h>

#include "api/audit.h"
#include "api/endpoints.h"
#include "api/json.h"
#include "base/log.h"
#include "ingest/formats/timestamps.h"
#include "pgwire/answer.h"
#include "query/catalog/objects.h"
#include "query/query.h"

namespace th {
namespace {

constexpr std::size_t kMostHeaders = 6;  // Of a call's answer.

HttpResponse render_result(StoredResult result) {
  HttpResponse response{.status = result.response.status, .body = std::move(result.response.body)};
  response.headers.reserve(kMostHeaders);
  response.headers.emplace_back("Tallyhost-Artifact", to_hex(result.artifact));
  if (!result.response.content_type.empty())
    response.headers.emplace_back("Content-Type", std::move(result.response.content_type));
  // A service shares the console's origin, so a page that it returns must not run there.
  response.headers.emplace_back("Content-Security-Policy", "sandbox");
  return response;
}

// A service decides what its callers learn of the rows. Their number, and the size of the partials, would tell more.
// Whoever has had a query answered may read its table.
enum class Counts : std::uint8_t { hidden, shown };

Counts counts_for(const Caller& caller, const Digest& artifact) {
  return query::is_query(artifact) || caller.may_count_rows_of(artifact) ? Counts::shown : Counts::hidden;
}

// A refused call names no artifact, so it is judged by the live one.
Counts counts_for(const Caller& caller, const std::string& service, const CallOutcome& outcome) {
  if (outcome.result) return counts_for(caller, outcome.result->artifact);
  const auto found = caller.catalog->services.find(service);
  if (found == caller.catalog->services.end()) return Counts::hidden;
  return counts_for(caller, found->second.versions.back().artifact);
}

// What stopped a running function may name a table's other columns, or count its rows.
void hide_detail(Error& error) {
  if (error.reason == "function_trapped") return;  // These are the service's own words.
  if (error.code == Code::budget || status_of(error.code) == 500 || error.reason == "no_memory")
    error.detail =
        "the details need the right to read the service's tables; the node's log has them under the call's id";
}

// This runs on the loop for every call, where formatting doubles took a twentieth of all its time.
std::string server_timing(const CallTiming& timing, Duration took, Counts counts) {
  fmt::memory_buffer text;
  const auto out = fmt::appender(text);
  const auto add = [&](std::string_view name, std::int64_t time_us) {
    const std::int64_t hundredths = (time_us + 5) / 10;
    fmt::format_to(out, FMT_COMPILE("{}{};dur={}.{}{}"), text.size() == 0 ? "" : ", ", name, hundredths / 100,
                   hundredths / 10 % 10, hundredths % 10);
  };
  add("total", took.count());
  for (const CallStage& stage : kCallStages) {
    if (timing.*stage.time_us != 0) add(stage.name, timing.*stage.time_us);
  }
  if (const FanOutTiming& hosts = *timing.fan_out; hosts.all_us != 0) {
    add("wave", hosts.wave_us);
    add("hosts-50", hosts.half_us);
    add("hosts-90", hosts.most_us);
    add("hosts-100", hosts.all_us);
    add("mean-work", hosts.mean_work_us);
    add("last-fence", hosts.last_waits.fence_us);
    add("last-queue", hosts.last_waits.queue_us);
    add("last-disk", hosts.last_waits.disk_us);
    add("last-work", hosts.last_work_us);
    add("last-hold", hosts.last_waits.hold_us);
  }
  if (timing.last_host) {
    if (timing.slowest_partition_us != 0) {
      add("slowest", timing.slowest_partition_us);
      fmt::format_to(out, FMT_COMPILE(R"(;desc="partition {}")"), timing.slowest_partition.value);
    }
    fmt::format_to(out, FMT_COMPILE(R"(, last;desc="node {}")"), timing.last_host.value);
    if (counts == Counts::shown)
      fmt::format_to(out, FMT_COMPILE(", rows;desc={}, bytes;desc={}"), timing.rows, timing.network_bytes);
  }
  return fmt::to_string(text);
}

HttpResponse render_outcome(CallOutcome outcome, Duration took, Counts counts) {
  HttpResponse response = outcome.result ? render_result(*std::move(outcome.result)) : problem(outcome.result.error());
  response.headers.emplace_back("Tallyhost-Call-Id", to_string(outcome.id));
  response.headers.emplace_back("Server-Timing", server_timing(outcome.timing, took, counts));
  if (*outcome.as_of_us != 0) response.headers.emplace_back("Tallyhost-As-Of", format_timestamp(*outcome.as_of_us));
  if (outcome.replayed) response.headers.emplace_back("Idempotent-Replayed", "true");
  return response;
}

HttpResponse render_receipt(const StoredResult& result, const Caller& caller) {
  if (!result.receipt) {
    return problem({Code::not_found, "no_receipt", "the call was not made with Tallyhost-Receipt: full"});
  }
  const Counts counts = counts_for(caller, result.artifact);
  Json partitions = Json::array();
  for (const PartitionReceipt& one : *result.receipt) {
    partitions.push_back({{"id", one.id.value},
                          {"epoch", one.epoch.value},
                          {"index", one.index.value},
                          {"node", one.node.value},
                          {"rows", one.rows},
                          {"run_us", one.run_us},
                          {"round", one.round},
                          {"served", name_of(one.served)}});
    if (counts == Counts::hidden) {
      partitions.back().erase("rows");
    } else if (one.served != Served::unknown) {
      partitions.back()["read_rows"] = one.read_rows;
    }
  }
  return json_response({{"call_id", to_string(result.id)},
                        {"artifact", to_hex(result.artifact)},
                        {"partitions", std::move(partitions)}});
}

// A result from before level 4 names no rights, but its caller had them. If that has lost any since, it needs all that
// the call may have needed.
bool has_unnamed_rights(const Caller& caller, const Digest& artifact) {
  if (caller.principal != nullptr && caller.principal->narrowed_at == 0) return true;
  if (query::is_query(artifact)) return artifact == query::hash_of("") || caller.may(Need::read, "*");
  bool is_listed = false;
  for (const auto& [name, service] : caller.catalog->services) {
    if (std::ranges::count(service.versions, artifact, &ServiceVersion::artifact) == 0) continue;
    if (!caller.may(Need::call, name)) return false;
    is_listed = true;
  }
  return is_listed || caller.may(Need::call, "*");
}

// `unnamed` is the artifact of a result that names no rights.
Result<> check_rights(const Caller& caller, const NeededRights& needs, const std::optional<Digest>& unnamed) {
  if (unnamed && !has_unnamed_rights(caller, *unnamed)) {
    return fail(Code::forbidden, "no_right",
                "{} has lost rights, and this call may have needed them; repeat it under its key, or ask an admin",
                caller.name);
  }
  if ((needs.service.empty() || caller.may(Need::call, needs.service)) &&
      std::ranges::all_of(needs.tables, [&](const std::string& table) { return caller.may(Need::read, table); }))
    return {};
  return fail(Code::forbidden, "no_right", "{} no longer has the rights that this call needed", caller.name);
}

// This node's copy of the catalog may lack a grant, so a refusal rests on a fresh one.
void confirm_rights(ApiParts& parts, const Caller& caller, const NeededRights& needs, std::optional<Digest> unnamed,
                    Done<> done) {
  if (check_rights(caller, needs, unnamed)) return done({});
  parts.cluster.refresh(kRefreshTimeout,
                        [&parts, caller, needs, unnamed, done = std::move(done)](const Result<>& fresh) mutable {
                          done(fresh ? check_rights(caller.as_of(parts.cluster.catalog()), needs, unnamed) : fresh);
                        });
}

using Render = HttpResponse(const StoredResult&, const Caller&);

// Another principal's call looks like no call at all.
void show_result(ApiParts& parts, Exchange exchange, StoredResult result, Render* render) {
  const Caller caller = exchange.caller;
  const NeededRights needs = *result.needs;
  const auto unnamed = needs == NeededRights() && !result.erased() ? std::optional(result.artifact) : std::nullopt;
  const bool is_own = result.principal == caller.principal->id || caller.principal->rights.admin;
  auto answer = [render, exchange = std::move(exchange), result = std::move(result)](const Result<>& allowed) mutable {
    if (allowed)
      return exchange.respond(result.erased() ? problem(result_gone().error()) : render(result, exchange.caller));
    HttpResponse refusal = problem(allowed.error());
    if (!allowed.error().retryable()) audit_refusal(exchange.request, exchange.caller.name, refusal);
    exchange.respond(std::move(refusal));
  };
  is_own ? confirm_rights(parts, caller, needs, unnamed, std::move(answer)) : answer(unknown_call());
}

Result<> read_call(ApiParts& parts, Exchange& exchange, Render* render) {
  const std::optional<CallId> id = parse_call_id(exchange.parameters[0]);
  if (!id) return unknown_call();
  const std::optional<Duration> timeout = TH_TRY(exchange.deadline(parts.env.limits));
  const PrincipalId reader = exchange.caller.principal->id;
  auto answer = [&parts, render, exchange = std::move(exchange)](Result<StoredResult> result) mutable {
    if (result) return show_result(parts, std::move(exchange), *std::move(result), render);
    exchange.respond(problem(result.error().code == Code::not_found ? unknown_call().error() : result.error()));
  };
  parts.calls.read(reader, *id, std::move(answer), timeout);
  return {};
}

// A name that only the caller typed must not make a series.
void count_call(ApiParts& parts, const std::string& service, const CallOutcome& outcome, Duration took) {
  const bool real =
      !outcome.route.empty() || service == query::kService || parts.cluster.catalog()->services.contains(service);
  parts.call_metrics.record(real ? service : "", outcome, took, parts.env.loop.now());
}

Result<CallRequest> take_call(Exchange& exchange, const Env& env) {
  TH_TRY(exchange.check_path());
  const auto receipt = exchange.request.header("tallyhost-receipt");
  if (receipt && receipt != "full") return fail(Code::bad_request, "bad_receipt", "Tallyhost-Receipt must be full");
  std::ignore = TH_TRY(exchange.deadline(env.limits));
  // A call that is overdue already has no time, and is refused like any other, under its route.
  const Duration deadline = std::max(*exchange.due - env.loop.now(), Duration{});
  std::optional<std::string> key = TH_TRY(exchange.idempotency_key());
  return CallRequest{.service = exchange.parameters[0],
                     .principal = exchange.caller.principal->id,
                     .request = {.method = std::move(exchange.request.method),
                                 .path = exchange.parameters[1].empty() ? "/" : exchange.parameters[1],
                                 .query = std::move(exchange.query),
                                 .body = std::move(exchange.request.body),
                                 .caller = std::string(exchange.caller.name)},
                     .idempotency_key = std::move(key),
                     .deadline_us = deadline.count(),
                     .wants_receipt = receipt.has_value()};
}

void log_refusal(const Caller& caller, const std::string& service, const CallOutcome& outcome) {
  const Error& error = outcome.result.error();
  if (error.reason == "overloaded") return;
  const bool is_query = service == query::kService;
  if (is_query && error.code == Code::forbidden)
    return audit_refusal({"POST", "/v1/query"}, caller.name, problem(error));
  const bool quotes_sql = is_query && (error.code == Code::bad_request || error.code == Code::not_found);
  log::info("call {} to {} {} refused, {}: {}", to_string(outcome.id), without_tokens(service), outcome.route,
            error.reason,
            quotes_sql                      ? "(not logged)"
            : error.code == Code::not_found ? without_tokens(error.detail)
                                            : error.detail);
}

CallId unstarted_id(Env& env) { return {GroupId{}, Term{}, env.loop.random()}; }

// A query's right is checked when it is planned, and a replay is not planned.
Fn<void(CallOutcome)> guard_replay(Env& env, abi::Request request, std::shared_ptr<const Catalog> catalog,
                                   Fn<void(CallOutcome)> answer) {
  auto check = [request = std::move(request), catalog = std::move(catalog)](const NeededRights& needs) -> Result<> {
    // The statement's names may mean other tables by now.
    for (const std::string& table : needs.tables) {
      if (!query::may_read(request.caller, table))
        return fail(Code::forbidden, "no_right", "the caller no longer has the right to read {}", table);
    }
    return query::check_right(request, *catalog);
  };
  return [&env, check = std::move(check), answer = std::move(answer)](CallOutcome outcome) mutable {
    if (!outcome.replayed) return answer(std::move(outcome));
    offload(env, Pool::request,
            std::bind_front(std::move(check), outcome.result ? *outcome.result->needs : NeededRights()),
            [&env, outcome = std::move(outcome), answer = std::move(answer)](const Result<>& allowed) mutable {
              answer(allowed ? std::move(outcome)
                             : CallOutcome{.id = unstarted_id(env), .result = std::unexpected(allowed.error())});
            });
  };
}

void send_limited_query(ApiParts& parts, CallRequest call, Fn<void(CallOutcome)> answer, Calls::GivenUp given_up) {
  if (call.idempotency_key) answer = guard_replay(parts.env, call.request, parts.cluster.catalog(), std::move(answer));
  parts.calls.call(std::move(call), std::move(answer), std::move(given_up));
}

// A query carries the rights of this node's copy of the catalog, which may lack a grant. So a refusal stands only if a
// fresh copy has the same rights. Otherwise the query is sent once more, with those.
Fn<void(CallOutcome)> confirm_refusal(ApiParts& parts, const Exchange& exchange, CallRequest call,
                                      Fn<void(CallOutcome)> answer) {
  auto judge = [&parts, caller = exchange.caller, due = *exchange.due, given_up = exchange.request.given_up,
                call = std::move(call)](CallOutcome refusal, Fn<void(CallOutcome)> done,
                                        const Result<>& fresh) mutable {
    if (!fresh) refusal.result = std::unexpected(fresh.error());
    const Caller now = caller.as_of(parts.cluster.catalog());
    const Rights* rights = fresh && now.principal != nullptr ? &now.principal->rights : nullptr;
    if (rights == nullptr || query::spell_readable(*rights) == call.request.caller) return done(std::move(refusal));
    call.request.caller = query::spell_readable(*rights);
    call.deadline_us = std::max(due - parts.env.loop.now(), Duration{}).count();
    send_limited_query(parts, std::move(call), std::move(done), given_up);
  };
  return [&parts, due = *exchange.due, judge = std::move(judge),
          answer = std::move(answer)](CallOutcome outcome) mutable {
    if (outcome.result || outcome.result.error().code != Code::forbidden) return answer(std::move(outcome));
    parts.cluster.refresh(std::clamp<Duration>(due - parts.env.loop.now(), 1ms, kRefreshTimeout),
                          [judge = std::move(judge), outcome = std::move(outcome), answer = std::move(answer)](
                              const Result<>& fresh) mutable { judge(std::move(outcome), std::move(answer), fresh); });
  };
}

void start_call(ApiParts& parts, Exchange& exchange, Result<CallRequest> call) {
  if (!call) {
    count_unstarted_call(parts, exchange.parameters[0], call.error());
    return exchange.respond(refuse_unstarted_call(parts, call.error()));
  }
  Fn<void(CallOutcome)> answer = [&parts, service = std::move(exchange.parameters[0]), start = parts.env.loop.now(),
                                  caller = exchange.caller, rights_us = parts.cluster.standby_time_us(),
                                  respond = std::move(exchange.respond)](CallOutcome outcome) mutable {
    // This node has checked the token, and may be further behind the primary than the coordinator.
    if (*outcome.as_of_us > rights_us) outcome.as_of_us.set(parts.env.level, rights_us);
    const Duration took = parts.env.loop.now() - start;
    count_call(parts, service, outcome, took);
    if (!outcome.result) log_refusal(caller, service, outcome);
    const Counts counts = counts_for(caller, service, outcome);
    if (!outcome.result && counts == Counts::hidden && service != query::kService) hide_detail(outcome.result.error());
    respond(render_outcome(std::move(outcome), took, counts));
  };
  // A call that may take long ends when its caller has gone.
  const Calls::GivenUp& given_up = exchange.request.given_up;
  if (call->service != query::kService) {
    const bool ends_soon = Duration(call->deadline_us) <= 1s;
    return parts.calls.call(*std::move(call), std::move(answer), ends_soon ? nullptr : given_up);
  }
  if (exchange.caller.may(Need::read, "*")) return parts.calls.call(*std::move(call), std::move(answer), given_up);
  answer = confirm_refusal(parts, exchange, *call, std::move(answer));
  send_limited_query(parts, *std::move(call), std::move(answer), given_up);
}

// A session of PostgreSQL's protocol asks this before it sends rows that it has kept.
void check_kept_rows(ApiParts& parts, Exchange& exchange) {
  const Caller& caller = exchange.caller;
  if (caller.may(Need::read, "*")) return exchange.respond({});
  auto check = [request = abi::Request{.path = std::string(pgwire::kPath),
                                       .body = std::move(exchange.request.body),
                                       .caller = query::spell_readable(caller.principal->rights)},
                catalog = caller.catalog] { return pgwire::check_right(request, *catalog); };
  offload(parts.env, Pool::request, std::move(check),
          [caller, respond = std::move(exchange.respond)](const Result<>& allowed) mutable {
            if (!allowed) audit_refusal({"POST", "/v1/query"}, caller.name, problem(allowed.error()));
            respond(allowed ? HttpResponse() : problem(allowed.error()));
          });
}

}  // namespace

std::unexpected<Error> unknown_call() {
  return fail(Code::not_found, "unknown_call", "no result was published under this id");
}

Result<> call_service(ApiParts& parts, Exchange& exchange) {
  if (exchange.parameters[0] == query::kService)
    return fail(Code::not_found, "unknown_service", "queries go to {}", query::kRoute);
  start_call(parts, exchange, take_call(exchange, parts.env));
  return {};
}

Result<> call_query(ApiParts& parts, Exchange& exchange) {
  const auto user = exchange.request.header(pgwire::kUserHeader);
  if (user && user != exchange.caller.name)
    return fail(Code::unauthenticated, "other_principal", "the token is not one of this user's");
  if (user && exchange.request.body.empty()) {
    exchange.respond({.body = Bytes(exchange.caller.catalog->is_standby() ? pgwire::kOfStandby : "")});
    return {};
  }
  if (exchange.request.header(pgwire::kCheckHeader)) return check_kept_rows(parts, exchange), Result<>();
  exchange.parameters = {std::string(query::kService), std::string(user ? pgwire::kPath : "")};
  Result<CallRequest> call = take_call(exchange, parts.env);
  if (call) call->request.caller = query::spell_readable(exchange.caller.principal->rights);
  start_call(parts, exchange, std::move(call));
  return {};
}

void count_unstarted_call(ApiParts& parts, const std::string& service, const Error& error) {
  count_call(parts, service, {.result = std::unexpected(error)}, Duration::zero());
}

HttpResponse refuse_unstarted_call(ApiParts& parts, const Error& error) {
  const CallId id = unstarted_id(parts.env);
  log::info("call {} refused, {}: {}", to_string(id), error.reason, error.detail);
  return render_outcome({.id = id, .result = std::unexpected(error)}, Duration::zero(), Counts::hidden);
}

Result<> get_call(ApiParts& parts, Exchange& exchange) {
  return read_call(parts, exchange, [](const StoredResult& result, const Caller& /*caller*/) {
    HttpResponse response = render_result(result);
    response.headers.emplace_back("Tallyhost-Call-Id", to_string(result.id));
    return response;
  });
}

Result<> get_receipt(ApiParts& parts, Exchange& exchange) { return read_call(parts, exchange, render_receipt); }

}  // namespace th
