#include "call/coordinator.h"

#include "base/check.h"
#include "base/metrics.h"
#include "call/admission.h"

namespace th {
namespace {

// A door that has only lost its connection sends the call again within some milliseconds.
constexpr Duration kPatienceWithADoor = 500ms;

CallOutcome refusal(const CallId& id, std::unexpected<Error> error) { return {.id = id, .result = std::move(error)}; }

}  // namespace

Coordinator::Coordinator(Env& env, Bus& bus, Replicas& replicas, Cluster& cluster, Artifacts& artifacts, Waves& waves)
    : env_(env),
      bus_(bus),
      guests_(env, Pool::request),
      forecasts_(env.limits.forecast_bytes),
      parts_{env,
             replicas,
             cluster,
             artifacts,
             waves,
             guests_,
             forecasts_,
             routes_with_rounds_,
             env.metrics.counter("broken_assertions_total",
                                 "Calls refused because their answer rested on something false")},
      last_serial_(env.loop.random() >> 1),
      running_gauge_(env.metrics.gauge("coordinator_running_calls", "Calls running or waiting for one that is")),
      refusals_(Admission::refusals(env, "running_calls")) {
  detour::serve<ToCoordinator>(bus, [this](NodeId from, ToCoordinator message, Respond respond) {
    serve(std::move(message), from, std::move(respond));
  });
  bus.on<CancelCall>([this](NodeId /*from*/, const CancelCall& cancel) {
    const auto found = unkeyed_.find(cancel.forwarding);
    if (found == unkeyed_.end()) return;
    found->second.held.reset();
    if (const auto execution = found->second.execution.lock()) execution->cancel();
  });
  bus.on_peer_reset([this](NodeId peer, Lane lane) {
    if (lane == Lane::calls) orphan_calls(peer);
  });
  replicas.on_leader_change([this](GroupId group, LeaderHint /*hint*/) {
    if (kind_of(group) == GroupKind::results) env_.loop.post([this, group] { open_term(group); });
  });
}

// If the door has died, so have its clients' connections, and nobody can ask for a call without a key again.
void Coordinator::orphan_calls(NodeId door) {
  const Instant now = env_.loop.now();
  for (auto& [forwarding, call] : unkeyed_) {
    if (call.door != door || call.orphaned_at || call.execution.expired() ||
        call.deadline <= now + 2 * kPatienceWithADoor)
      continue;
    call.orphaned_at = now;
    env_.loop.start_timer(kPatienceWithADoor, [this, forwarding, now] {
      const auto found = unkeyed_.find(forwarding);
      if (found == unkeyed_.end() || found->second.orphaned_at != now) return;
      found->second.is_abandoned = true;
      if (const auto execution = found->second.execution.lock()) execution->cancel();
    });
  }
}

void Coordinator::serve(ToCoordinator message, NodeId door, Respond respond) {
  if (const auto* id = std::get_if<CallId>(&message.wish)) return read(*id, {}, std::move(respond));
  if (const auto* piece = std::get_if<ReadPiece>(&message.wish))
    return read(piece->id, piece->number, std::move(respond));
  if (const auto* held = std::get_if<ReadHeld>(&message.wish)) return read_held(*held, std::move(respond));
  accept({message.group, env_.loop.now() + Duration(message.time_left_us), std::get<StartCall>(std::move(message.wish)),
          std::move(respond), door});
}

void Coordinator::accept(Arrival arrival) {
  if (arrival.call.key) {
    const auto running = running_.find(arrival.call.key->key);
    if (running != running_.end()) return join(running->second, std::move(arrival));
  } else if (const auto first = unkeyed_.find(arrival.call.forwarding); first != unkeyed_.end()) {
    return join(first->second, std::move(arrival));
  }
  const LeaderHint hint = parts_.replicas.hint(arrival.group);
  const auto machine = parts_.replicas.leads(arrival.group) ? parts_.replicas.machine(arrival.group) : nullptr;
  if (!machine) return arrival.respond(hint);
  open_term(arrival.group);
  const Term open = terms_[arrival.group].open;
  execute(std::move(arrival), hint.term,
          {static_cast<const ResultStore&>(*machine).catalog_floor(), open == hint.term ? open : Term{}});
}

// A new leader knows the group's floor only after a fence. Calls do not wait for it.
void Coordinator::open_term(GroupId group) {
  Terms& terms = terms_[group];
  if (!parts_.replicas.leads(group) || terms.open == parts_.replicas.hint(group).term) return;
  if (std::exchange(terms.fencing, true)) return;
  parts_.replicas.fence({group}, env_.limits.fence_patience, [&terms](const std::vector<Fenced>& fence) {
    terms.fencing = false;
    if (fence[0].passed) terms.open = fence[0].hint.term;
  });
}

void Coordinator::execute(Arrival arrival, Term term, Execution::Floor floor) {
  const CallId id{arrival.group, Term(term.value + parts_.cluster.catalog()->restored_term.value), ++last_serial_};
  if (const Result<> room = check_room(); !room) return arrival.respond(refusal(id, std::unexpected(room.error())));
  const std::optional<CallKey> key = arrival.call.key;
  const Forwarding forwarding = arrival.call.forwarding;
  Execution::Setup setup{id, std::move(arrival.call), arrival.deadline, floor};
  if (env_.level >= kPinningLevel && arrival.deadline - env_.loop.now() > Admission::kLongestPromptDeadline)
    setup.on_leaderless = [this, door = arrival.door, forwarding] { bus_.send(door, CallWaits{forwarding}); };
  const auto execution = std::make_shared<Execution>(
      parts_, std::move(setup),
      [this, key, forwarding, id, door = arrival.door, respond = std::move(arrival.respond)](
          CallOutcome outcome, Execution::Unstored unstored) mutable {
        executing_.erase(id);
        const CallTiming& timing = outcome.timing;
        if (on_host_queue_) on_host_queue_(Duration(std::min(*timing.queue_us, timing.fan_out->most_us)));
        count_calls(-1);
        if (key) release_key(key->key, outcome);
        if (!key) outcome.replayed = false;  // Its caller asked once.
        const bool is_stored = !unstored;
        if (!key && unstored && door != env_.self)
          hold_if_large(unkeyed_.at(forwarding), outcome, *std::move(unstored));
        const bool superseded = !outcome.result && outcome.result.error().reason == kSuperseded;
        Result<ToCoordinator::Reply> reply = std::move(outcome);
        if (superseded) reply = parts_.replicas.hint(id.group);
        // A door that still waits sends it again.
        if (!key && unkeyed_.at(forwarding).is_abandoned)
          reply = fail(Code::unavailable, "unreachable", "the connection to node {} broke", door);
        if (!key) end_unkeyed(forwarding, reply, is_stored);
        respond(std::move(reply));
      });
  if (key) running_.emplace(key->key, Running{id, term, key->fingerprint, execution});
  if (!key) unkeyed_[forwarding] = {.execution = execution, .door = arrival.door, .deadline = arrival.deadline};
  count_calls(+1);
  executing_.insert(id);
  execution->start();
}

std::optional<CallId> Coordinator::oldest_running(GroupId group) const {
  const auto oldest = executing_.lower_bound({.group = group});
  if (oldest == executing_.end() || oldest->group != group) return std::nullopt;
  return *oldest;
}

void Coordinator::join(Unkeyed& first, Arrival arrival) {
  TH_PROBE("unkeyed_call_came_again");
  first.door = arrival.door;
  first.orphaned_at.reset();
  Respond& respond = arrival.respond;
  if (first.held) return respond(first.held->head);
  if (!first.stored) return first.repeats.push_back(std::move(respond));
  auto find = [id = *first.stored](const ResultStore& results) {
    CallOutcome outcome{.id = id, .result = results.read(id, {})};
    if (outcome.result) outcome.result->receipt.reset();
    return outcome;
  };
  look_up(first.stored->group, std::move(find), std::move(respond));
}

// In one message it would hold up the link for so long that the door took this node for silent, and asked again.
void Coordinator::hold_if_large(Unkeyed& call, CallOutcome& outcome, MemoryAccount::Lease lease) {
  const std::uint64_t piece_bytes = env_.limits.transfer_chunk_bytes;
  if (env_.level < kPinningLevel || !outcome.result || outcome.result->response.body.size() <= piece_bytes) return;
  Bytes body = std::exchange(outcome.result->response.body, {});
  if (Result<> room = lease.adopt(body.size()); !room) return void(outcome.result = std::unexpected(room.error()));
  outcome.result->pieces = {static_cast<std::uint32_t>((body.size() - 1) / piece_bytes + 1), body.size()};
  outcome.is_held.set(env_.level, true);
  call.held = std::make_unique<Held>(outcome, std::move(body), std::move(lease));
}

void Coordinator::read_held(const ReadHeld& wish, Respond respond) {
  const auto found = unkeyed_.find(wish.forwarding);
  const Held* const held = found != unkeyed_.end() ? found->second.held.get() : nullptr;
  if (held == nullptr || wish.number >= held->head.result->pieces->count)
    return respond(refusal({}, fail(Code::unavailable, "no_leader", "node {} does not hold that answer", env_.self)));
  CallOutcome piece = held->head;
  const std::uint64_t piece_bytes = env_.limits.transfer_chunk_bytes;
  piece.result->response.body = held->body.substr(wish.number * piece_bytes, piece_bytes);
  respond(std::move(piece));
}

void Coordinator::end_unkeyed(const Forwarding& forwarding, const Result<ToCoordinator::Reply>& reply, bool is_stored) {
  Unkeyed& call = unkeyed_.at(forwarding);
  for (Respond& repeat : std::exchange(call.repeats, {})) repeat(reply);
  const auto* const outcome = reply ? std::get_if<CallOutcome>(&*reply) : nullptr;
  if (outcome == nullptr || !outcome->result || !(is_stored || call.held)) return void(unkeyed_.erase(forwarding));
  if (is_stored) call.stored = outcome->id;
  env_.loop.start_timer(std::max(call.deadline - env_.loop.now(), 0us),
                        [this, forwarding] { unkeyed_.erase(forwarding); });
}

void Coordinator::join(Running& running, Arrival arrival) {
  TH_PROBE("retry_joined_running_call");
  if (arrival.call.key->fingerprint != running.fingerprint && running.execution->owns_key()) {
    // The running request may be the intruder, whose unfenced look-up missed the result of this one.
    return replay(running.id, std::move(arrival),
                  {Code::key_reused, "key_reused", "a different request is running under this key"});
  }
  if (const Result<> room = check_room(); !room) {
    return arrival.respond(refusal(running.id, std::unexpected(room.error())));
  }
  count_calls(+1);
  const Duration time_left = std::max(arrival.deadline - env_.loop.now(), Duration{});
  const auto joined = running.joined.emplace_back(std::make_shared<Joined>(std::move(arrival)));
  joined->timer = env_.loop.start_timer(time_left, [this, joined, id = running.id] {
    std::erase(running_.at(joined->arrival.call.key->key).joined, joined);
    count_calls(-1);
    joined->arrival.respond(
        refusal(id, fail(Code::deadline, "still_running", "the call under this key has not finished yet")));
  });
}

void Coordinator::release_key(const Digest& key, const CallOutcome& outcome) {
  const Running running = std::move(running_.extract(key).mapped());
  const bool settled = outcome.result || !outcome.result.error().retryable();
  const bool deposed = parts_.replicas.hint(running.id.group).term != running.term;
  for (const auto& joined : running.joined) {
    count_calls(-1);
    Arrival& arrival = joined->arrival;
    env_.loop.cancel_timer(joined->timer);
    const bool same = arrival.call.key->fingerprint == running.fingerprint;
    if (same && outcome.result && (outcome.replayed || deposed)) {
      // It may have come after that look-up's fence, or after another leader served the result, and after an erasure.
      replay(running.id, std::move(arrival), {Code::unavailable, "result_store", "the key has just been forgotten"});
    } else if (same && settled) {
      CallOutcome shared = outcome;
      shared.replayed = outcome.result.has_value();
      arrival.respond(std::move(shared));
    } else {
      accept(std::move(arrival));  // It has time of its own left, or is another request.
    }
  }
}

void Coordinator::replay(const CallId& running, Arrival arrival, Error if_none) {
  auto find = [key = *arrival.call.key, running,
               if_none = std::move(if_none)](const ResultStore& results) -> CallOutcome {
    PublishOutcome stored = results.find(key);
    if (!stored) return refusal(running, std::unexpected(std::move(stored).error()));
    if (!*stored) return refusal(running, std::unexpected(if_none));
    (*stored)->receipt.reset();
    return {.id = (*stored)->id, .result = **std::move(stored), .replayed = true};
  };
  look_up(arrival.group, std::move(find), std::move(arrival.respond));
}

void Coordinator::read(const CallId& id, std::optional<std::uint32_t> piece, Respond respond) {
  // The store would take the id of a call that never started for one of the oldest.
  if (!id.term) return respond(refusal(id, fail(Code::not_found, "unknown_call", "that call never started")));
  auto find = [id, piece](const ResultStore& results) {
    return CallOutcome{.id = id, .result = results.read_even_if_erased(id, piece)};
  };
  look_up(id.group, std::move(find), std::move(respond));
}

void Coordinator::look_up(GroupId group, Fn<CallOutcome(const ResultStore&)> find, Respond respond) {
  auto fenced = [this, group, find = std::move(find), respond = std::move(respond)](std::vector<Fenced> fence) mutable {
    const auto machine = fence[0].passed ? parts_.replicas.machine(group) : nullptr;
    if (!machine) return respond(fence[0].hint);
    auto work = [machine, find = std::move(find)]() mutable { return find(static_cast<const ResultStore&>(*machine)); };
    offload(env_, Pool::request, std::move(work), std::move(respond));
  };
  parts_.replicas.fence({group}, env_.limits.fence_patience, std::move(fenced));
}

Result<> Coordinator::check_room() {
  if (running_calls_ < env_.limits.running_calls) return {};
  refusals_.Increment();
  return fail(Code::unavailable, "overloaded", "node {} is coordinating {} calls", env_.self, running_calls_);
}

void Coordinator::count_calls(int change) {
  running_calls_ += change;
  running_gauge_.Set(static_cast<double>(running_calls_));
  parts_.waves.set_busy(running_calls_ > 1);
}

}  // namespace th
