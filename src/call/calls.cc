#include "call/calls.h"

#include <algorithm>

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
constexpr unsigned kMostQuickMoves = 2;    // Of a call without a key. Further ones wait for the watch.
constexpr Duration kBreakCounts = 5s;      // Longer than a leader lasts without a majority.
constexpr Duration kCancelPoll = 100ms;
// The coordinator stops this much earlier, so that its refusal, which names the cause, is the one that arrives.
constexpr Duration kReturnTrip = 5ms;
// The kernel dates a request by its tick. A refusal that came that much before the client's deadline would be retried.
constexpr Duration kKernelTick = 4ms;
// Each read holds a whole body, at its group's leader and here, before its size is known. So a node has this many out
// in a group, which is at most 48 MiB in all with the usual pieces, and the others wait for their turn.
constexpr std::size_t kMostReadsOfAGroup = 2;
// Bodies up to this size take none of Limits::bodies_in_flight_bytes.
constexpr std::size_t kSmallBodyBytes = 16_KiB;

Admission::Ending ending_of(const CallOutcome& outcome) {
  using enum Admission::Ending::Kind;
  if (!outcome.result) {
    const Error& error = outcome.result.error();
    return {error.code == Code::deadline ? timed_out : error.reason == "overloaded" ? untelling : failed};
  }
  const CallTiming& timing = outcome.timing;
  const FanOutTiming& hosts = *timing.fan_out;
  return {.kind = outcome.replayed ? untelling : finished,
          .work = Duration(timing.work_us),
          .passed_every_queue = timing.asked_all,
          // Before level 3 no coordinator tells the CPU, and the work's time stands for it.
          .cpu = Duration(*timing.cpu_us != 0 ? *timing.cpu_us : timing.work_us),
          .host_queue = Duration(*timing.queue_us),
          .last_host = timing.last_host,
          .lag = Duration(hosts.all_us) - Duration(hosts.most_us) - Duration(hosts.last_work_us),
          .wave_gap = Duration(hosts.gap_us)};
}

Repeats::Mark mark_of(const CallRequest& call) {
  return static_cast<Repeats::Mark>(checksum(*call.idempotency_key, call.principal.value));
}

// The same at every door, but drawn again each minute, so that no key loses for as long as an overload lasts.
std::uint32_t lot_of(const CallRequest& call, Loop& loop) {
  const auto minute = static_cast<std::uint64_t>(Duration(loop.wall_us()) / 1min);
  return static_cast<std::uint32_t>(call.idempotency_key ? checksum(*call.idempotency_key, minute) : loop.random());
}

// It is fixed for ever.
GroupId group_of(const CallKey& key) {
  return result_group((key.key[0] << 16 | key.key[1] << 8 | key.key[2]) % kResultGroups);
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
      breaks_(env, bus),
      admission_(env, std::bind_front(&Calls::on_decision, this)),
      repeats_(env.loop, [this](std::vector<Repeats::Mark> marks) { tell_coordinators({std::move(marks)}); }),
      bodies_(env.limits.bodies_in_flight_bytes / 2),
      watch_timer_(env.loop) {
  Breaks::serve(env.loop, bus);
  bus.on<CallWaits>([this](NodeId /*from*/, const CallWaits& waits) {
    const auto found = pending_.find(waits.forwarding.number);
    const auto* const call = found != pending_.end() ? std::get_if<StartCall>(&found->second.message.wish) : nullptr;
    if (call == nullptr || call->forwarding != waits.forwarding) return;
    if (pending_.size() <= env_.limits.http_connections / 2) return admission_.set_aside(found->first);
    // Nothing sheds a call that is set aside.
    Pending& pending = found->second;
    pending.may_linger = true;
    const Error refusal{Code::unavailable, "no_leader", "a partition has no leader, and too many calls wait"};
    finish(found->first, unstarted(pending.message.group, refusal, pending.route));
  });
  bus.on<WaitingKeys>([this](NodeId /*from*/, const WaitingKeys& keys) { repeats_.hear(keys.marks); });
}

void Calls::call(CallRequest request, Fn<void(CallOutcome)> done, GivenUp given_up) {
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
  const Admission::Key key(flow, time_left, request.request.body.size() + request.request.query.size(),
                           request.service == query::kService);
  const auto mark = request.idempotency_key ? std::optional(mark_of(request)) : std::nullopt;
  const std::uint32_t lot = mark && repeats_.is_repeat(*mark) ? Admission::kLotOfARepeat : lot_of(request, env_.loop);
  const Number number = ++last_number_;
  if (given_up && !request.idempotency_key) cancel_once(number, std::move(given_up));
  enter(number, {.message = {.wish = StartCall{std::move(request)}},
                 .deadline = now + time_left,
                 .done = std::move(done),
                 .state = State::waiting,
                 .is_call = true,
                 .route = std::move(route)});
  admission_.arrive(key, number, time_left, lot);
  const auto waiting = pending_.find(number);
  if (waiting == pending_.end() || waiting->second.state != State::waiting) return;
  give_up_at(number, waiting->second, now + time_left + kKernelTick);
  if (mark) repeats_.note_waiting(*mark);
}

void Calls::tell_coordinators(const WaitingKeys& keys) {
  std::set<NodeId> told{env_.self, NodeId()};
  for (std::uint32_t i = 0; i < kResultGroups; ++i) {
    if (const NodeId coordinator = router_.leader(result_group(i)); told.insert(coordinator).second)
      bus_.send(coordinator, keys);
  }
}

void Calls::read(PrincipalId reader, const CallId& id, Done<StoredResult> done, std::optional<Duration> timeout) {
  const Instant deadline = env_.loop.now() + timeout.value_or(env_.limits.default_deadline);
  const Number number = ++last_number_;
  auto then = [done = std::move(done)](CallOutcome outcome) mutable { done(std::move(outcome.result)); };
  Pending& pending = enter(number, {{.group = id.group, .wish = id}, deadline, std::move(then), State::waiting});
  pending.reader = reader;
  give_up_at(number, pending, deadline);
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

// One that is led here saves a hop. A leader takes calls for a moment after it has lost its majority, so the groups of
// nodes that have just been lost come last.
std::optional<GroupId> Calls::free_group(const Pending& pending) {
  const auto seems_whole = [this, since = env_.loop.now() - kBreakCounts](GroupId group) {
    const std::vector<NodeId>& nodes = cluster_.catalog()->placement[group.value];
    return 2 * std::ranges::count_if(nodes, [&](NodeId node) { return breaks_.has_broken(node, since); }) <
           std::ssize(nodes);
  };
  const std::uint64_t draw = pending.turned_away > 0 ? env_.loop.random() : pending.forwarding->draw;
  const auto first = static_cast<std::uint32_t>(draw % kResultGroups);
  for (std::uint32_t i = 0; i < kResultGroups && pending.turned_away == 0; ++i) {
    const GroupId group = result_group((first + i) % kResultGroups);
    if (router_.leader(group) == env_.self && seems_whole(group)) return group;
  }
  for (std::uint32_t i = 0; i < kResultGroups; ++i) {
    const std::optional<GroupId> group = live_leaders_.find(first + i);
    if (!group || seems_whole(*group)) return group;
  }
  return live_leaders_.find(first);
}

void Calls::watch_soon() {
  if (!watch_timer_.pending()) watch_timer_.start(kWatchInterval, [this] { watch(); });
}

Calls::Pending& Calls::enter(Number number, Pending&& pending) {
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

void Calls::on_decision(Number number, std::optional<Priority> priority) {
  if (!priority) return give_up(number);
  Pending& pending = pending_.at(number);
  auto& start = std::get<StartCall>(pending.message.wish);
  give_up_at(number, pending, pending.deadline);
  start.priority.set(env_.level, *priority);
  if (start.request.idempotency_key) start.key = key_of(start.request);
  start.forwarding = {start.key ? 0 : env_.loop.random(), number};
  if (!start.key) pending.forwarding = start.forwarding;
  pending.is_free = !start.key;
  pending.message.group = start.key ? group_of(*start.key) : result_group(0);
  pending.state = State::forwarded;
  forward(number, pending);
}

void Calls::forward(Number number, Pending& pending) {
  if (pending.is_free) {
    const std::optional<GroupId> group = free_group(pending);
    if (!group) return set_asked(pending, {});
    pending.message.group = *group;
    pending.is_free = false;
  }
  const Way way = router_.way(pending.message.group);
  const Instant now = env_.loop.now();
  pending.may_linger |= pending.tries > 0;
  if (std::holds_alternative<StartCall>(pending.message.wish)) {
    Result<bool> goes_on = pending.trail.may_go_on(breaks_);
    if (!goes_on) return finish(number, unstarted(pending.message.group, std::move(goes_on).error(), pending.route));
    if (!*goes_on) return;  // review_tries() comes back to it.
    pending.trail.add(way.to, now);
  }
  pending.latest_try.at = now;
  if (pending.asked.to && pending.asked.to != way.to) abandon_tries(pending);
  // On a slow link the way may change faster than any reply arrives.
  if (pending.earlier_ticket == 0) std::swap(pending.earlier_ticket, pending.ticket);
  bus_.abandon(std::exchange(pending.ticket, 0));
  set_asked(pending, way);
  ++pending.tries;
  const Duration time_left = std::max(pending.deadline - pending.latest_try.at, Duration{});
  pending.message.time_left_us = (time_left - std::min(kReturnTrip, time_left / 8)).count();
  pending.own_ask = 0;
  if (pending.asked == Way{env_.self}) return ask_own_coordinator(number, pending);
  auto then = [this, number, way, count = pending.tries](Result<ToCoordinator::Reply> reply) {
    Pending& asker = pending_.at(number);
    const bool is_latest = count == asker.tries;
    (is_latest ? asker.ticket : asker.earlier_ticket) = 0;
    if (is_latest || (reply && std::holds_alternative<CallOutcome>(*reply))) on_reply(number, way, std::move(reply));
  };
  pending.ticket = detour::ask(bus_, way, pending.message, time_left + 1s, std::move(then));
}

void Calls::abandon_tries(Pending& pending) {
  bus_.abandon(std::exchange(pending.ticket, 0));
  bus_.abandon(std::exchange(pending.earlier_ticket, 0));
  pending.own_ask = 0;
}

void Calls::set_asked(Pending& pending, Way way) {
  pending.asked = way;
  pending.latest_try.unlink();
  tries_[{pending.message.group, way}].push_back(pending.latest_try);
}

// The way through the bus took a sixth of a gateway's loop.
void Calls::ask_own_coordinator(Number number, Pending& pending) {
  pending.own_ask = ++own_asks_;
  coordinator_.serve(pending.message, env_.self, [this, number, ask = own_asks_](Result<ToCoordinator::Reply> reply) {
    env_.loop.at_end_of_turn([this, number, ask, reply = std::move(reply)]() mutable {
      const auto asker = pending_.find(number);
      if (asker != pending_.end() && asker->second.own_ask == ask) on_reply(number, {env_.self}, std::move(reply));
    });
  });
}

void Calls::on_reply(Number number, Way way, Result<ToCoordinator::Reply>&& reply) {
  Pending& pending = pending_.at(number);
  if (reply) router_.note_answer(way);
  if (reply) live_leaders_.note_answer(way.to);
  if (auto* const outcome = reply ? std::get_if<CallOutcome>(&*reply) : nullptr)
    return on_outcome(number, pending, way.to, std::move(*outcome));
  const GroupId group = pending.message.group;
  if (reply) router_.learn(group, std::get<LeaderHint>(*reply));
  if (reply) pending.trail.remove(way.to);
  const bool new_guess = router_.way(group) != pending.asked;
  set_asked(pending, {});
  if (!new_guess) router_.doubt(group);
  // Its only try was turned away. After a later one, an earlier one may have been published.
  if (reply && pending.forwarding && pending.tries == 1 && !pending.may_linger && !pending.assembly) {
    pending.is_free = true;
    pending.tries = 0;
    if (++pending.turned_away <= kMostQuickMoves) forward(number, pending);
  } else if (new_guess && pending.tries == 1) {
    forward(number, pending);
  }
}

void Calls::on_outcome(Number number, Pending& pending, NodeId from, CallOutcome&& outcome) {
  abandon_tries(pending);
  // A coordinator that leads again may still hold the rows of an earlier run, and under the same id.
  if (pending.assembly && pending.assembly->call && from != pending.assembly->holder)
    outcome.result = fail(Code::unavailable, "no_leader", "node {} holds another answer", from);
  if (pending.assembly) return add_piece(number, pending, std::move(outcome.result));
  if (outcome.route.empty()) outcome.route = pending.route;
  if (pending.is_call && !outcome.result &&
      (outcome.result.error().reason == "overloaded" ||
       (outcome.result.error().code == Code::deadline && pending.deadline - env_.loop.now() <= kReturnTrip)))
    return hold_refusal(number, pending, std::move(outcome));
  if (outcome.result && outcome.result->pieces) return begin_assembly(number, pending, from, std::move(outcome));
  finish(number, std::move(outcome));
}

// The call keeps its room in the window meanwhile, so a full coordinator or host is asked no faster than it answers.
// A coordinator's own deadline is a little early. Its refusal would start a retry that the client cannot wait for.
void Calls::hold_refusal(Number number, Pending& pending, CallOutcome refusal) {
  TH_PROBE("refusal_held");
  pending.latest_try.unlink();
  env_.loop.cancel_timer(pending.timer);
  pending.timer = env_.loop.start_timer(
      std::clamp<Duration>(pending.deadline + kKernelTick - env_.loop.now(), 0us, env_.limits.call_wait_target),
      [this, number, refusal = std::move(refusal)]() mutable { finish(number, std::move(refusal)); });
}

void Calls::begin_assembly(Number number, Pending& pending, NodeId from, CallOutcome outcome) {
  pending.assembly = std::make_unique<Assembly>(std::move(outcome), from);
  Assembly& assembly = *pending.assembly;
  StoredResult& result = *assembly.outcome.result;
  pending.may_linger |= *assembly.outcome.is_held;
  if (Result<> room = assembly.lease.adopt(result.pieces->size_bytes); !room) {
    return add_piece(number, pending, std::unexpected(std::move(room).error()));
  }
  auto* const call = std::get_if<StartCall>(&pending.message.wish);
  if (*assembly.outcome.is_held && call != nullptr) assembly.call = std::move(*call);
  result.response.body.reserve(result.pieces->size_bytes);
  ask_for_piece(number, pending);
}

void Calls::ask_for_piece(Number number, Pending& pending) {
  const Assembly& assembly = *pending.assembly;
  if (assembly.call) {
    pending.message.wish = ReadHeld{assembly.call->forwarding, assembly.pieces};
  } else {
    pending.message.wish = ReadPiece{assembly.outcome.result->id, assembly.pieces};
  }
  pending.tries = 0;
  forward(number, pending);
}

void Calls::add_piece(Number number, Pending& pending, Result<StoredResult> piece) {
  if (!piece && pending.assembly->call) {
    TH_PROBE("held_answer_lost");
    pending.message.wish = *std::move(std::exchange(pending.assembly, nullptr)->call);
    return forward(number, pending);
  }
  Result<StoredResult>& whole = pending.assembly->outcome.result;
  const std::uint32_t count = whole->pieces->count;
  // Only the reader of a result has to see whose it was.
  if (piece && piece->erased() && pending.is_call) piece = result_gone();
  if (piece && !piece->erased()) {
    whole->response.body += piece->response.body;
    if (++pending.assembly->pieces < count) return ask_for_piece(number, pending);
    if (whole->response.body.size() != whole->pieces->size_bytes)
      whole = broken_assertion("the pieces of an answer make the whole");
  } else {
    whole = std::move(piece);
  }
  finish(number, std::move(pending.assembly->outcome));
}

void Calls::watch() {
  admission_.review();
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
        if (way.to) live_leaders_.note_silence(way.to);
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

void Calls::give_up_at(Number number, Pending& pending, Instant at) {
  if (pending.timer != 0) env_.loop.cancel_timer(pending.timer);
  pending.timer = env_.loop.start_timer(std::max(at - env_.loop.now(), 0us), [this, number] { give_up(number); });
}

void Calls::give_up(Number number) {
  const Pending& pending = pending_.at(number);
  const GroupId group = pending.message.group;
  Error error = [&] {
    if (pending.state == State::waiting && pending.is_call) return Admission::refusal();
    if (pending.state == State::waiting)
      return fail(Code::unavailable, "overloaded", "earlier reads of result group {} have not ended", group).error();
    if (pending.tries > 1 || !pending.asked.to) {
      return fail(Code::unavailable, "no_leader", "no leader answered for result group {}", group).error();
    }
    return fail(Code::deadline, "slow_coordinator", "node {} did not answer in time", pending.asked.to).error();
  }();
  finish(number, unstarted(group, std::move(error), pending.route));
}

void Calls::cancel_once(Number number, GivenUp given_up) {
  env_.loop.start_timer(kCancelPoll, [this, number, given_up = std::move(given_up)]() mutable {
    const auto found = pending_.find(number);
    if (found == pending_.end()) return;
    if (!*given_up) return cancel_once(number, std::move(given_up));
    Pending& pending = found->second;
    pending.may_linger = true;
    finish(number, unstarted(pending.message.group, cancelled_call(), pending.route));
  });
}

void Calls::finish(Number number, CallOutcome&& outcome) {
  const Pending& pending = pending_.at(number);
  if (pending.is_call) {
    admission_.leave(number, ending_of(outcome));
  } else if (Reads& reads = reads_[pending.message.group]; reads.line.erase({pending.reader, number}) == 0) {
    --reads.running;
    move_reads(pending.message.group);
  }
  auto entry = pending_.extract(number);
  env_.loop.cancel_timer(entry.mapped().timer);
  abandon_tries(entry.mapped());
  if (pending.may_linger && pending.forwarding) {
    for (const Trail::Stop& stop : pending.trail.stops()) bus_.send(stop.node, CancelCall{*pending.forwarding});
  }
  entry.mapped().done(std::move(outcome));
}

}  // namespace th
