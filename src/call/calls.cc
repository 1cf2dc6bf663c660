#include "call/calls.h"

#include <algorithm>

#include "base/check.h"
#include "base/limits.h"

namespace th {
namespace {

constexpr Duration kWatchInterval = 10ms;
// The coordinator stops this much earlier, so that its refusal, which names the cause, is the one that arrives.
constexpr Duration kReturnTrip = 5ms;
constexpr Duration kOverloadLasts = 200ms;  // After the last refusal seen here.
constexpr std::size_t kRememberedOverloads = 4096;

std::uint64_t target_of(const CallRequest& call) { return checksum(call.request.path, checksum(call.service)); }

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

Calls::Calls(Env& env, Bus& bus, Cluster& cluster)
    : env_(env), bus_(bus), router_(cluster.router()), watch_timer_(env.loop) {}

void Calls::call(CallRequest request, Fn<void(CallOutcome)> done) {
  const Duration time_left(request.deadline_us);
  enter({.wish = StartCall{std::move(request)}}, time_left, std::move(done));
}

void Calls::read(const CallId& id, Done<StoredResult> done) {
  enter({.group = id.group, .wish = id}, env_.limits.default_deadline,
        [done = std::move(done)](CallOutcome outcome) mutable { done(std::move(outcome.result)); });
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

void Calls::enter(ToCoordinator message, Duration time_left, Fn<void(CallOutcome)> done) {
  const Number number = ++last_number_;
  Pending& pending = pending_[number] = {std::move(message), env_.loop.now() + time_left, std::move(done)};
  pending.timer = env_.loop.start_timer(time_left, [this, number] { give_up(number); });
  if (!watch_timer_.pending()) watch_timer_.start(kWatchInterval, [this] { watch(); });
  const auto* const start = std::get_if<StartCall>(&pending.message.wish);
  if (start == nullptr) return forward(number, pending);
  const bool early =
      overload_of(start->request) != nullptr && early_retries_.is_early(start->request.identity(), env_.loop.now());
  if (!early || !hold(pending)) release(number, pending);
}

const Calls::Overload* Calls::overload_of(const CallRequest& call) const {
  const auto found = overloads_.find(target_of(call));
  return found != overloads_.end() && env_.loop.now() < found->second.until ? &found->second : nullptr;
}

void Calls::note_overload(const CallRequest& call, const CallOutcome& outcome) {
  if (overloads_.size() >= kRememberedOverloads) overloads_.clear();
  overloads_[target_of(call)] = {env_.loop.now() + kOverloadLasts, outcome.route};
  if (!outcome.gave_way) early_retries_.note_refusal(call.identity(), env_.loop.now());
}

// Those who wait must leave room for new calls.
bool Calls::hold(Pending& pending) {
  if (2 * pending_.size() > env_.limits.running_calls) return false;
  TH_PROBE("early_retry_held");
  pending.held_until = env_.loop.now() + EarlyRetries::kRetryAfter;
  return true;
}

void Calls::release(Number number, Pending& pending) {
  auto& start = std::get<StartCall>(pending.message.wish);
  if (start.request.idempotency_key && !start.key) start.key = key_of(start.request);
  pending.message.group = group_for(start.key);
  pending.held_until.reset();
  pending.tries = 0;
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
    const auto* const start = std::get_if<StartCall>(&pending.message.wish);
    if (start != nullptr && !outcome->result && outcome->result.error().reason == "overloaded") {
      note_overload(start->request, *outcome);
      if (outcome->gave_way && hold(pending)) return;
    }
    return finish(number, std::move(*outcome));
  }
  const GroupId group = pending.message.group;
  if (reply) router_.learn(group, std::get<LeaderHint>(*reply));
  const bool new_guess = router_.way(group) != std::exchange(pending.asked, {});
  if (!new_guess) return router_.doubt(group);
  if (pending.tries == 1) forward(number, pending);
}

// Tries again for calls that were turned away, and for those whose coordinator is silent and has a successor or a
// detour.
void Calls::watch() {
  const Instant now = env_.loop.now();
  for (auto& [number, pending] : pending_) {
    if (pending.held_until) {
      const CallRequest& call = std::get<StartCall>(pending.message.wish).request;
      // With little time left, the calls held during an overload would only make a second one at its end.
      const bool has_time = 2 * (pending.deadline - now) > Duration(call.deadline_us);
      if (now >= *pending.held_until || (has_time && overload_of(call) == nullptr)) release(number, pending);
      continue;
    }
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
  // No leader has term zero, so this id names no other call and never gets a result.
  CallOutcome outcome{.id = {group, Term{}, env_.loop.random()}};
  if (pending.held_until) {
    const Overload* const overload = overload_of(std::get<StartCall>(pending.message.wish).request);
    if (overload != nullptr) outcome.route = overload->route;
    outcome.result = std::unexpected(EarlyRetries::refusal());
  } else if (pending.tries > 1 || !pending.asked.to) {
    outcome.result = fail(Code::unavailable, "no_leader", "no leader answered for result group {}", group);
  } else {
    outcome.result = fail(Code::deadline, "slow_coordinator", "node {} did not answer in time", pending.asked.to);
  }
  finish(number, std::move(outcome));
}

void Calls::finish(Number number, CallOutcome outcome) {
  auto entry = pending_.extract(number);
  env_.loop.cancel_timer(entry.mapped().timer);
  bus_.abandon(entry.mapped().ticket);
  entry.mapped().done(std::move(outcome));
}

}  // namespace th
