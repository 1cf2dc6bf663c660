#include "call/calls.h"

#include <algorithm>
#include <bit>

#include "base/check.h"
#include "base/ensure.h"
#include "base/limits.h"
#include "base/metrics.h"
#include "call/bound_plan.h"
#include "call/coordinator.h"
#include "query/query.h"

namespace th {
namespace {

constexpr Duration kWatchInterval = 10ms;  // A tenth of the shortest silence that is acted on.
// The coordinator stops this much earlier, so that its refusal, which names the cause, is the one that arrives.
constexpr Duration kReturnTrip = 5ms;
// A node tells this many of its refusals at most, which at one message each in every kWatchInterval takes an eighth of
// a small machine (Limits::host_message_cost).
constexpr std::size_t kMostDoors = 16;
// Each read holds a whole body, at its group's leader and here, before its size is known. So a node has this many out
// in a group, which is at most 48 MiB in all with the usual pieces, and the others wait for their turn.
constexpr std::size_t kMostReadsOfAGroup = 2;
// Bodies up to this size take none of Limits::bodies_in_flight_bytes.
constexpr std::size_t kSmallBodyBytes = 16_KiB;

const CallRequest& request_of(const ToCoordinator& message) { return std::get<StartCall>(message.wish).request; }

Window::Ending ending_of(const CallOutcome& outcome) {
  using enum Window::Ending::Kind;
  if (outcome.result)
    return {outcome.replayed ? untelling : finished, Duration(outcome.timing.work_us), outcome.timing.asked_all};
  return {outcome.result.error().code == Code::deadline ? timed_out : untelling};
}

CallKey key_of(const CallRequest& call) {
  struct Scope {
    std::string_view service;
    PrincipalId principal;
    std::string_view key;
  };
  struct Fingerprint {
    std::string_view method;
    std::string_view path;
    std::string_view query;
    Digest body;
  };
  const abi::Request& request = call.request;
  return {sha256(encode(Scope{call.service, call.principal, *call.idempotency_key})),
          sha256(encode(Fingerprint{request.method, request.path, request.query, sha256(request.body)}))};
}

}  // namespace

Calls::Calls(Env& env, Bus& bus, Cluster& cluster, Artifacts& artifacts, Coordinator& coordinator)
    : env_(env),
      bus_(bus),
      cluster_(cluster),
      router_(cluster.router()),
      artifacts_(artifacts),
      coordinator_(coordinator),
      admission_(env, [this](Number number, Admission::Verdict verdict) { on_verdict(number, verdict); }),
      bodies_(env.limits.bodies_in_flight_bytes / 2),
      early_retries_counter_(Admission::refusals(env, "early_retry")),
      watch_timer_(env.loop) {
  bus.on<Refusing>([this](NodeId /*from*/, const Refusing& refusing) {
    const Instant now = env_.loop.now();
    for (const auto& call : refusing.calls) early_retries_.note_refusal(std::bit_cast<std::uint32_t>(call), now);
  });
}

void Calls::call(CallRequest request, Fn<void(CallOutcome)> done) {
  const Instant now = env_.loop.now();
  const Duration time_left(request.deadline_us);
  auto [flow, route] = find_route(request);
  // A body keeps its part of the node's room until the answer, also while its call waits. Writes need that room too.
  if (const std::size_t size_bytes = request.request.body.size(); size_bytes > kSmallBodyBytes) {
    if (!bodies_.take(flow, size_bytes)) {
      Admission::refusals(env_, "bodies").Increment();
      Error refusal{Code::unavailable, "overloaded", "this route has too many calls with large bodies at this node"};
      return done(unstarted({}, std::move(refusal), std::move(route)));
    }
    done = [this, flow, size_bytes, then = std::move(done)](CallOutcome outcome) mutable {
      bodies_.give_back(flow, size_bytes);
      then(std::move(outcome));
    };
  }
  const Admission::Key key(flow, time_left, request.request.body.size() + request.request.query.size());
  const bool early = admission_.is_refusing(flow) && early_retries_.is_early(request.identity(), now);
  Arrival arrival{std::move(request), now + time_left, std::move(done), std::move(route)};
  early ? hold(key, std::move(arrival)) : admit(key, std::move(arrival));
}

void Calls::admit(Admission::Key key, Arrival&& arrival) {
  const Instant now = env_.loop.now();
  const Number number = ++last_number_;
  const Admission::Verdict verdict = admission_.arrive(key, number, arrival.deadline - now);
  if (verdict == Admission::Verdict::refuse) {
    const std::uint32_t identity = arrival.request.identity();
    early_retries_.note_refusal(identity, now);
    Task refuse = [this, done = std::move(arrival.done), route = std::move(arrival.route)]() mutable {
      done(unstarted({}, Admission::refusal(), std::move(route)));
    };
    if (!admission_.retries_early(key)) return refuse();
    unannounced_.calls.push_back(std::bit_cast<std::array<std::uint8_t, 4>>(identity));
    unsent_refusals_.emplace_back(now + kWatchInterval, std::move(refuse));
    return watch_soon();
  }
  Pending& pending = enter(number, {.message = {.wish = StartCall{std::move(arrival.request)}},
                                    .deadline = arrival.deadline,
                                    .done = std::move(arrival.done),
                                    .state = State::waiting,
                                    .flow = key,
                                    .route = std::move(arrival.route)});
  if (verdict == Admission::Verdict::start) release(number, pending);
}

void Calls::hold(Admission::Key key, Arrival arrival) {
  admission_.note_early_retry(key);
  early_retries_counter_.Increment();
  if (pending_.size() + held_count_ >= env_.limits.http_connections) {
    return arrival.done(unstarted({}, EarlyRetries::refusal(), std::move(arrival.route)));
  }
  TH_PROBE("early_retry_held");
  const Instant now = env_.loop.now();
  const Number number = ++last_number_;
  arrival.timer = env_.loop.start_timer(std::min(arrival.deadline - now, EarlyRetries::kRetryAfter),
                                        [this, key, number] { end_hold(key, number); });
  auto& held = held_[key];
  held.emplace_hint(held.end(), number, std::move(arrival));
  ++held_count_;
  watch_soon();
}

void Calls::end_hold(Admission::Key key, Number number) {
  Arrival arrival = std::move(held_.at(key).extract(number).mapped());
  --held_count_;
  env_.loop.cancel_timer(arrival.timer);
  if (env_.loop.now() < arrival.deadline) return admit(key, std::move(arrival));
  arrival.done(unstarted({}, EarlyRetries::refusal(), std::move(arrival.route)));
}

void Calls::review_holds() {
  for (auto& [key, held] : held_) {
    for (auto next = held.begin(); next != held.end() && !admission_.is_refusing(key.flow);) {
      const auto& [number, arrival] = *next++;
      // With little time left, the calls held during an overload would only make a second one at its end.
      if (2 * (arrival.deadline - env_.loop.now()) > Duration(arrival.request.deadline_us)) end_hold(key, number);
    }
  }
  std::erase_if(held_, [](const auto& flow) { return flow.second.empty(); });
}

// Clients are taken to use nodes of one role. Many of those are cut into circles, each of which refuses a call once.
std::vector<NodeId> Calls::other_doors() const {
  const Catalog& catalog = *cluster_.catalog();
  const auto* const self = catalog.find(env_.self);
  std::vector<NodeId> circle;
  for (const auto& [id, node] : catalog.nodes) {
    if (self == nullptr || node.profile.role != self->profile.role || !expected_up(node.state)) continue;
    if (circle.size() == kMostDoors) {
      if (id > env_.self) break;
      circle.clear();
    }
    circle.push_back(id);
  }
  std::erase(circle, env_.self);
  return circle;
}

// The word leaves a look before the refusal. If a retry still comes first, it is only refused once more.
void Calls::announce_refusals() {
  if (!unannounced_.calls.empty()) {
    for (const NodeId door : other_doors()) bus_.send(door, unannounced_);
    unannounced_.calls.clear();
  }
  for (const Instant now = env_.loop.now(); !unsent_refusals_.empty() && unsent_refusals_.front().first <= now;) {
    Task refuse = std::move(unsent_refusals_.front().second);
    unsent_refusals_.pop_front();
    refuse();
  }
}

void Calls::read(PrincipalId reader, const CallId& id, Done<StoredResult> done, std::optional<Duration> timeout) {
  const Instant deadline = env_.loop.now() + timeout.value_or(env_.limits.default_deadline);
  const Number number = ++last_number_;
  auto then = [done = std::move(done)](CallOutcome outcome) mutable { done(std::move(outcome.result)); };
  enter(number, {{.group = id.group, .wish = id}, deadline, std::move(then), State::waiting}).reader = reader;
  reads_[id.group].line.emplace(reader, number);
  move_reads(id.group);
}

void Calls::move_reads(GroupId group) {
  Reads& reads = reads_[group];
  while (reads.running < kMostReadsOfAGroup && !reads.line.empty()) {
    const auto next = reads.line.upper_bound({reads.last_served, last_number_});
    const auto [reader, number] = reads.line.extract(next == reads.line.end() ? reads.line.begin() : next).value();
    reads.last_served = reader;
    Pending& pending = pending_.at(number);
    ++reads.running;
    pending.state = State::forwarded;
    forward(number, pending);
  }
}

// The coordinator looks again. Here all calls of a principal that match no route, as far as this node knows, are one
// flow.
std::pair<FlowId, std::string> Calls::find_route(const CallRequest& call) const {
  if (call.service == query::kService) return {flow_of(call.principal, call.service, 0), std::string(query::kRoute)};
  const auto& services = cluster_.catalog()->services;
  const auto service = services.find(call.service);
  if (const auto program =
          service == services.end() ? nullptr : artifacts_.find(service->second.versions.back().native)) {
    if (const auto number = match_route(program->manifest(), call.request.method, call.request.path)) {
      const abi::Route& route = program->manifest().routes[*number];
      return {flow_of(call.principal, call.service, *number), route.method + ' ' + route.path};
    }
  }
  return {flow_of(call.principal, {}, 0), {}};
}

// A key's group is fixed for ever. Without a key any group will do, and one led here saves a hop.
GroupId Calls::group_for(const StartCall& call) {
  const std::optional<CallKey>& key = call.key;
  if (key) return result_group((key->key[0] << 16 | key->key[1] << 8 | key->key[2]) % kResultGroups);
  const auto first = static_cast<std::uint32_t>(call.forwarding.draw % kResultGroups);
  for (std::uint32_t i = 0; i < kResultGroups; ++i) {
    const GroupId group = result_group((first + i) % kResultGroups);
    if (router_.leader(group) == env_.self) return group;
  }
  return result_group(first);
}

void Calls::watch_soon() {
  if (!watch_timer_.pending()) watch_timer_.start(kWatchInterval, [this] { watch(); });
}

Calls::Pending& Calls::enter(Number number, Pending&& pending) {
  pending.timer = env_.loop.start_timer(pending.deadline - env_.loop.now(), [this, number] { give_up(number); });
  watch_soon();
  pending.latest_try.number = number;
  return pending_.emplace_hint(pending_.end(), number, std::move(pending))->second;
}

// No leader has term zero, so this id names no other call and never gets a result.
CallOutcome Calls::unstarted(GroupId group, Error error, std::string route) {
  return {.id = {group, Term{}, env_.loop.random()},
          .result = std::unexpected(std::move(error)),
          .route = std::move(route)};
}

void Calls::on_verdict(Number number, Admission::Verdict verdict) {
  Pending& pending = pending_.at(number);
  if (verdict == Admission::Verdict::start) return release(number, pending);
  early_retries_.note_refusal(request_of(pending.message).identity(), env_.loop.now());
  answer(number, unstarted({}, Admission::refusal(), pending.route));
}

void Calls::release(Number number, Pending& pending) {
  auto& start = std::get<StartCall>(pending.message.wish);
  if (start.request.idempotency_key) start.key = key_of(start.request);
  if (!start.key) start.forwarding = {env_.loop.random(), number};
  pending.message.group = group_for(start);
  pending.state = State::forwarded;
  forward(number, pending);
}

void Calls::forward(Number number, Pending& pending) {
  bus_.abandon(pending.ticket);
  set_asked(pending, router_.way(pending.message.group));
  pending.latest_try.at = env_.loop.now();
  ++pending.tries;
  const Duration time_left = std::max(pending.deadline - pending.latest_try.at, Duration{});
  pending.message.time_left_us = (time_left - std::min(kReturnTrip, time_left / 8)).count();
  pending.own_ask = 0;
  if (pending.asked == Way{env_.self}) return ask_own_coordinator(number, pending);
  pending.ticket =
      detour::ask(bus_, pending.asked, pending.message, time_left + 1s,
                  [this, number](Result<ToCoordinator::Reply> reply) { on_reply(number, std::move(reply)); });
}

void Calls::set_asked(Pending& pending, Way way) {
  pending.asked = way;
  pending.latest_try.unlink();
  tries_[{pending.message.group, way}].push_back(pending.latest_try);
}

// The way through the bus took a sixth of a gateway's loop.
void Calls::ask_own_coordinator(Number number, Pending& pending) {
  pending.own_ask = ++own_asks_;
  coordinator_.serve(pending.message, [this, number, ask = own_asks_](Result<ToCoordinator::Reply> reply) {
    env_.loop.at_end_of_turn([this, number, ask, reply = std::move(reply)]() mutable {
      const auto asker = pending_.find(number);
      if (asker != pending_.end() && asker->second.own_ask == ask) on_reply(number, std::move(reply));
    });
  });
}

void Calls::on_reply(Number number, Result<ToCoordinator::Reply>&& reply) {
  Pending& pending = pending_.at(number);
  if (reply) router_.note_answer(pending.asked);
  if (auto* const outcome = reply ? std::get_if<CallOutcome>(&*reply) : nullptr) {
    if (pending.assembly) return add_piece(number, pending, std::move(outcome->result));
    if (pending.flow && !outcome->result && outcome->result.error().reason == "overloaded") {
      admission_.note_refusal(*pending.flow);
      early_retries_.note_refusal(request_of(pending.message).identity(), env_.loop.now());
    }
    if (outcome->route.empty()) outcome->route = pending.route;
    if (outcome->result && outcome->result->pieces) return begin_assembly(number, pending, std::move(*outcome));
    return finish(number, std::move(*outcome));
  }
  const GroupId group = pending.message.group;
  if (reply) router_.learn(group, std::get<LeaderHint>(*reply));
  const bool new_guess = router_.way(group) != pending.asked;
  set_asked(pending, {});
  if (!new_guess) return router_.doubt(group);
  if (pending.tries == 1) forward(number, pending);
}

void Calls::begin_assembly(Number number, Pending& pending, CallOutcome outcome) {
  pending.assembly = std::make_unique<Assembly>(std::move(outcome));
  StoredResult& result = *pending.assembly->outcome.result;
  if (Result<> room = pending.assembly->lease.adopt(result.pieces->size_bytes); !room) {
    return add_piece(number, pending, std::unexpected(std::move(room).error()));
  }
  result.response.body.reserve(result.pieces->size_bytes);
  ask_for_piece(number, pending, 0);
}

void Calls::ask_for_piece(Number number, Pending& pending, std::uint32_t piece) {
  pending.message.wish = ReadPiece{pending.assembly->outcome.result->id, piece};
  pending.tries = 0;
  forward(number, pending);
}

void Calls::add_piece(Number number, Pending& pending, Result<StoredResult> piece) {
  Result<StoredResult>& whole = pending.assembly->outcome.result;
  const std::uint32_t count = whole->pieces->count;
  // Only the reader of a result has to see whose it was.
  if (piece && piece->erased() && pending.flow) piece = result_gone();
  if (piece && !piece->erased()) {
    whole->response.body += piece->response.body;
    const std::uint32_t next = std::get<ReadPiece>(pending.message.wish).number + 1;
    if (next < count) return ask_for_piece(number, pending, next);
    if (whole->response.body.size() != whole->pieces->size_bytes)
      whole = broken_assertion("the pieces of an answer make the whole");
  } else {
    whole = std::move(piece);
  }
  finish(number, std::move(pending.assembly->outcome));
}

void Calls::watch() {
  admission_.review();
  review_holds();
  announce_refusals();
  review_tries();
  if (!idle()) watch_soon();
}

// Tries again for calls that were turned away, and for those whose coordinator is silent and has a successor or a
// detour. It must not visit every call, or a backlog would slow the loop that is to work it off.
void Calls::review_tries() {
  const Instant silent_since = env_.loop.now() - env_.limits.doubt_host_after;
  std::erase_if(tries_, [](const auto& entry) { return entry.second.empty(); });
  std::vector<Number> again;
  for (const auto& [target, tries] : tries_) {
    const auto [group, way] = target;
    for (const Try& one : tries) {
      if (way.to && one.at > silent_since) break;
      if (way == router_.way(group)) {
        router_.doubt(group);
        break;
      }
      again.push_back(one.number);
    }
  }
  std::ranges::sort(again);
  for (const Number number : again) {
    TH_PROBE("call_forwarded_again");
    forward(number, pending_.at(number));
  }
}

void Calls::give_up(Number number) {
  const Pending& pending = pending_.at(number);
  const GroupId group = pending.message.group;
  Error error = [&] {
    if (pending.state == State::waiting && pending.flow) return Admission::refusal();
    if (pending.state == State::waiting)
      return fail(Code::unavailable, "overloaded", "earlier reads of result group {} have not ended", group).error();
    if (pending.tries > 1 || !pending.asked.to) {
      return fail(Code::unavailable, "no_leader", "no leader answered for result group {}", group).error();
    }
    return fail(Code::deadline, "slow_coordinator", "node {} did not answer in time", pending.asked.to).error();
  }();
  finish(number, unstarted(group, std::move(error), pending.route));
}

void Calls::finish(Number number, CallOutcome&& outcome) {
  const Pending& pending = pending_.at(number);
  if (pending.flow) {
    admission_.leave(*pending.flow, number, ending_of(outcome));
  } else if (Reads& reads = reads_[pending.message.group]; reads.line.erase({pending.reader, number}) == 0) {
    --reads.running;
    move_reads(pending.message.group);
  }
  answer(number, std::move(outcome));
}

void Calls::answer(Number number, CallOutcome&& outcome) {
  auto entry = pending_.extract(number);
  env_.loop.cancel_timer(entry.mapped().timer);
  bus_.abandon(entry.mapped().ticket);
  entry.mapped().done(std::move(outcome));
}

}  // namespace th
