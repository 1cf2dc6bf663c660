#include "call/calls.h"

#include <algorithm>

#include "base/check.h"
#include "base/ensure.h"
#include "base/limits.h"
#include "base/metrics.h"
#include "call/bound_plan.h"

namespace th {
namespace {

constexpr Duration kWatchInterval = 10ms;  // A tenth of the shortest silence that is acted on.
// The coordinator stops this much earlier, so that its refusal, which names the cause, is the one that arrives.
constexpr Duration kReturnTrip = 5ms;

const CallRequest& request_of(const ToCoordinator& message) { return std::get<StartCall>(message.wish).request; }

Window::Ending ending_of(const CallOutcome& outcome) {
  using enum Window::Ending::Kind;
  if (outcome.result) return {outcome.replayed ? untelling : finished, Duration(outcome.timing.work_us)};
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

Calls::Calls(Env& env, Bus& bus, Cluster& cluster, Artifacts& artifacts)
    : env_(env),
      bus_(bus),
      cluster_(cluster),
      router_(cluster.router()),
      artifacts_(artifacts),
      admission_(env, [this](Number number, Admission::Verdict verdict) { on_verdict(number, verdict); }),
      held_(Admission::refusals(env, "early_retry")),
      watch_timer_(env.loop) {
  bus.serve<NoteRefusals>([this](NodeId /*from*/, const NoteRefusals& refusals, Done<NoteRefusals::Reply> done) {
    const Instant now = env_.loop.now();
    NoteRefusals::Reply early;
    for (std::uint32_t position = 0; position < refusals.calls.size(); ++position) {
      const std::uint64_t call = refusals.calls[position];
      early_retries_.is_early(call, now) ? early.push_back(position) : early_retries_.note_refusal(call, now);
    }
    done(std::move(early));
  });
}

void Calls::call(CallRequest request, Fn<void(CallOutcome)> done) {
  const Instant now = env_.loop.now();
  const Duration time_left(request.deadline_us);
  auto [flow, route] = find_route(request);
  const Admission::Key key(flow, time_left);
  const Number number = ++last_number_;
  const bool refusing = admission_.is_refusing(flow);
  const std::uint64_t identity = refusing ? request.identity() : 0;
  const bool early = refusing && early_retries_.is_early(identity, now);
  if (early) {
    admission_.note_early_retry(key);
    held_.Increment();
    if (!can_hold()) return done(unstarted({}, EarlyRetries::refusal(), std::move(route)));
  }
  const Admission::Verdict verdict = early ? Admission::Verdict::wait : admission_.arrive(key, number, time_left);
  if (verdict == Admission::Verdict::refuse && !(refusing && admission_.retries_early(key) && can_hold())) {
    early_retries_.note_refusal(refusing ? identity : request.identity(), now);
    return done(unstarted({}, Admission::refusal(), std::move(route)));
  }
  Pending& pending = enter(number, {.message = {.wish = StartCall{std::move(request)}},
                                    .deadline = now + time_left,
                                    .done = std::move(done),
                                    .state = State::waiting,
                                    .flow = key,
                                    .route = std::move(route),
                                    .identity = identity});
  if (early) return hold(pending);
  if (verdict == Admission::Verdict::start) release(number, pending);
  if (verdict != Admission::Verdict::refuse) return;
  pending.state = State::turned_away;
  turned_away_.push_back(number);
}

// Held calls keep their connections, and must leave some for new calls and writes.
bool Calls::can_hold() const { return 4 * pending_.size() < 3 * env_.limits.http_connections; }

void Calls::hold(Pending& pending) {
  TH_PROBE("early_retry_held");
  pending.state = State::held;
  pending.held_until = env_.loop.now() + EarlyRetries::kRetryAfter;
}

void Calls::ask_about_refusals() {
  std::map<NodeId, std::pair<NoteRefusals, std::vector<Number>>> by_keeper;
  for (const Number number : std::exchange(turned_away_, {})) {
    const auto found = pending_.find(number);
    if (found == pending_.end()) continue;
    const std::uint64_t identity = found->second.identity;
    auto& [message, numbers] = by_keeper[router_.leader(result_group(identity % kResultGroups))];
    message.calls.push_back(identity);
    numbers.push_back(number);
  }
  for (auto& [keeper, batch] : by_keeper) {
    bus_.ask(keeper, batch.first, env_.limits.heartbeat_interval,
             [this, numbers = std::move(batch.second)](const Result<NoteRefusals::Reply>& early) {
               on_refusals_noted(numbers, early ? std::span(*early) : std::span<const std::uint32_t>());
             });
  }
}

void Calls::on_refusals_noted(const std::vector<Number>& numbers, std::span<const std::uint32_t> early) {
  for (std::uint32_t position = 0; position < numbers.size(); ++position) {
    const auto found = pending_.find(numbers[position]);
    if (found == pending_.end()) continue;
    auto& [number, pending] = *found;
    if (std::ranges::binary_search(early, position)) {
      admission_.note_early_retry(*pending.flow);
      held_.Increment();
      hold(pending);
    } else {
      early_retries_.note_refusal(pending.identity, env_.loop.now());
      answer(number, unstarted({}, Admission::refusal(), pending.route));
    }
  }
}

void Calls::read(const CallId& id, Done<StoredResult> done) {
  const Number number = ++last_number_;
  auto then = [done = std::move(done)](CallOutcome outcome) mutable { done(std::move(outcome.result)); };
  forward(number,
          enter(number,
                {{.group = id.group, .wish = id}, env_.loop.now() + env_.limits.default_deadline, std::move(then)}));
}

// The coordinator looks again. Here all calls of a principal that match no route, as far as this node knows, are one
// flow.
std::pair<FlowId, std::string> Calls::find_route(const CallRequest& call) const {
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
GroupId Calls::group_for(const std::optional<CallKey>& key) {
  if (key) return result_group((key->key[0] << 16 | key->key[1] << 8 | key->key[2]) % kResultGroups);
  const auto first = static_cast<std::uint32_t>(env_.loop.random() % kResultGroups);
  for (std::uint32_t i = 0; i < kResultGroups; ++i) {
    const GroupId group = result_group((first + i) % kResultGroups);
    if (router_.leader(group) == env_.self) return group;
  }
  return result_group(first);
}

Calls::Pending& Calls::enter(Number number, Pending pending) {
  pending.timer = env_.loop.start_timer(pending.deadline - env_.loop.now(), [this, number] { give_up(number); });
  if (!watch_timer_.pending()) watch_timer_.start(kWatchInterval, [this] { watch(); });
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
  pending.state = State::waiting;
  if (verdict == Admission::Verdict::start) release(number, pending);
  if (verdict != Admission::Verdict::refuse) return;
  early_retries_.note_refusal(request_of(pending.message).identity(), env_.loop.now());
  answer(number, unstarted({}, Admission::refusal(), pending.route));
}

void Calls::release(Number number, Pending& pending) {
  auto& start = std::get<StartCall>(pending.message.wish);
  if (start.request.idempotency_key) start.key = key_of(start.request);
  pending.message.group = group_for(start.key);
  pending.state = State::forwarded;
  forward(number, pending);
}

void Calls::forward(Number number, Pending& pending) {
  bus_.abandon(pending.ticket);
  pending.asked = router_.way(pending.message.group);
  pending.asked_at = env_.loop.now();
  ++pending.tries;
  const Duration time_left = std::max(pending.deadline - pending.asked_at, Duration{});
  pending.message.time_left_us = (time_left - std::min(kReturnTrip, time_left / 8)).count();
  pending.ticket =
      detour::ask(bus_, pending.asked, pending.message, time_left + 1s,
                  [this, number](Result<ToCoordinator::Reply> reply) { on_reply(number, std::move(reply)); });
}

void Calls::on_reply(Number number, Result<ToCoordinator::Reply> reply) {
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
  const bool new_guess = router_.way(group) != std::exchange(pending.asked, {});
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
  if (piece) {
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

// Tries again for calls that were turned away, and for those whose coordinator is silent and has a successor or a
// detour.
void Calls::watch() {
  const Instant now = env_.loop.now();
  admission_.review();
  ask_about_refusals();
  for (auto next = pending_.begin(); next != pending_.end();) {
    auto& [number, pending] = *next++;
    if (pending.state == State::held) {
      // With little time left, the calls held during an overload would only make a second one at its end.
      const bool has_time = 2 * (pending.deadline - now) > Duration(request_of(pending.message).deadline_us);
      if (now >= pending.held_until || (has_time && !admission_.is_refusing(pending.flow->flow))) {
        on_verdict(number, admission_.arrive(*pending.flow, number, pending.deadline - now));
      }
      continue;
    }
    if (pending.state != State::forwarded) continue;
    if (pending.asked.to && now - pending.asked_at < env_.limits.doubt_host_after) continue;
    if (pending.asked == router_.way(pending.message.group)) {
      router_.doubt(pending.message.group);
    } else {
      TH_PROBE("call_forwarded_again");
      forward(number, pending);
    }
  }
  if (!pending_.empty()) watch_timer_.start(kWatchInterval, [this] { watch(); });
}

void Calls::give_up(Number number) {
  const Pending& pending = pending_.at(number);
  const GroupId group = pending.message.group;
  Error error = [&] {
    if (pending.state == State::held) return EarlyRetries::refusal();
    if (pending.state != State::forwarded) return Admission::refusal();
    if (pending.tries > 1 || !pending.asked.to) {
      return fail(Code::unavailable, "no_leader", "no leader answered for result group {}", group).error();
    }
    return fail(Code::deadline, "slow_coordinator", "node {} did not answer in time", pending.asked.to).error();
  }();
  finish(number, unstarted(group, std::move(error), pending.route));
}

void Calls::finish(Number number, CallOutcome outcome) {
  const Pending& pending = pending_.at(number);
  if (pending.flow && pending.state >= State::waiting) admission_.leave(*pending.flow, number, ending_of(outcome));
  answer(number, std::move(outcome));
}

void Calls::answer(Number number, CallOutcome outcome) {
  auto entry = pending_.extract(number);
  env_.loop.cancel_timer(entry.mapped().timer);
  bus_.abandon(entry.mapped().ticket);
  entry.mapped().done(std::move(outcome));
}

}  // namespace th
