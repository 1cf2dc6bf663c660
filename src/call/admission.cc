#include "call/admission.h"

#include <cmath>

#include "base/check.h"
#include "base/limits.h"
#include "base/metrics.h"

namespace th {
namespace {

// An overload is not over until the calls that it has refused are due to come back. Retry-After can say no less.
constexpr Duration kRetryAfter = 1s;
// Half of the default deadline, so a client that retries at once makes two attempts at most.
constexpr Duration kShortestHold = 400ms;
// A stall builds up a line of at most this many windows, since its calls have no more time.
constexpr int kWindowsInABacklog = 3;
constexpr std::uint32_t kLotOfAnOldCall = Admission::kLotOfARepeat - 1;
// A window and a few filters take half of this.
constexpr std::size_t kMostShortArgumentBytes = 384;

constexpr Duration kCostOfAnyCall = 100us;  // Its messages and its publication.
// Until one of the kind has finished. A query may well scan, so hosts take it for long work.
constexpr Duration kGuessedCost = 1ms;
constexpr Duration kGuessedQueryCost = 25ms;
// A cost is the mean of so many calls, or of all in this time if they are more. The calls of a wave share their luck.
constexpr double kSamplesInACost = 32;
constexpr Duration kTimeInACost = 1s;
// A call is due later by this many times its cost, so that cheap calls pass expensive ones on the hosts too.
constexpr int kDelayForCost = 4;

// Of the usual one. The rest is room for spikes, and in a lasting overload would only lengthen the queues of loops,
// which writes and other principals share.
constexpr double kTargetInAnOverload = 0.75;
// Calls that start together end together, and such a batch makes a long turn of a full loop, for which writes and
// refusals wait. So in an overload they start at most this much faster than a full window turns over, as in TCP.
constexpr double kPacingGain = 1.25;
constexpr int kReviewsInTheMean = 16;
constexpr Duration kLongestReviewGap = 80ms;

// A kind that has no call running gets one past a full window, to show whether it is quick. Such probes take
// one part in this many of a core, or a storm on a thousand routes would consist of them.
constexpr int kPauseForProbe = 16;
// Nothing but their deadlines holds stragglers back, so they may crowd each other out. That is worth it if at least one
// call in eight is quick.
constexpr double kStragglersForQuickCall = 7;
constexpr double kMostStragglerCredit = 64 * kStragglersForQuickCall;

Duration scaled(Duration time, double factor) { return std::chrono::duration_cast<Duration>(factor * time); }

}  // namespace

Admission::Key::Key(FlowId flow_id, Duration time_allowed, std::size_t argument_bytes, bool query)
    : flow(flow_id),
      is_patient(time_allowed > kLongestPromptDeadline),
      has_long_arguments(argument_bytes > kMostShortArgumentBytes),
      is_query(query) {}

Admission::Lane::Lane(Duration target) : window(target, kRetryAfter), line(target) {}

Admission::Admission(Env& env, Decided decided)
    : env_(env),
      decided_(std::move(decided)),
      prompt_(env.limits.call_wait_target),
      patient_(env.limits.call_wait_target),
      stuck_(env.limits.call_wait_target),
      waiting_gauge_(env.metrics.gauge("waiting_calls", "Calls that wait at this node for their turn to start")),
      refusals_(refusals(env, "backlog")),
      stragglers_(env.metrics.counter(
          "straggling_calls_total", "Calls that later ones of their route overtook by far, or that lacked a leader")) {}

prometheus::Counter& Admission::refusals(Env& env, const char* cause) {
  return env.metrics.counter("coordinator_refusals_total", "Calls refused as overloaded, by cause", {{"cause", cause}});
}

Error Admission::refusal() {
  return {Code::unavailable, "overloaded", "the cluster has too many calls to finish this one in time"};
}

Admission::Kind& Admission::kind_of(Key key) {
  if (const auto found = kinds_.find(key); found != kinds_.end()) return found->second;
  // At least half of these are idle.
  if (kinds_.size() >= env_.limits.running_calls + 2 * calls_.size())
    std::erase_if(kinds_, [](const auto& one) { return one.second.open_calls == 0; });
  const Kind kind{.lane = key.is_patient ? &patient_ : &prompt_,
                  .cost = key.is_query ? kGuessedQueryCost : kGuessedCost};
  return kinds_.emplace(key, kind).first->second;
}

std::size_t Admission::held_calls() const {
  return prompt_.line.size() + patient_.line.size() + stuck_.line.size() + hopeless_.size();
}

bool Admission::is_lately(Instant at) const { return at > env_.loop.now() - kRetryAfter; }

bool Admission::is_overloaded(const Lane& lane, PrincipalId principal) const {
  const auto refused = lane.principals_refused_at.find(principal);
  return refused != lane.principals_refused_at.end() && is_lately(refused->second);
}

// A storm shows in the length of its line before any of its calls has been refused.
bool Admission::has_calls_to_spare(const Lane& lane, PrincipalId principal) const {
  return is_overloaded(lane, principal) ||
         lane.line.waiting_cost(principal) > kWindowsInABacklog * lane.window.usual_size();
}

// ---- Starting

void Admission::arrive(Key key, Number number, Duration time_left, std::uint32_t lot) {
  const Limits& limits = env_.limits;
  const Instant now = env_.loop.now();
  Kind& kind = kind_of(key);
  Lane& lane = *kind.lane;
  lane.window.advance(now);
  if (lane.line.empty()) renew_trust(lane);

  ++kind.open_calls;
  const PrincipalId principal = principal_of(key.flow);
  // A shorter deadline is divided as the default one is. No call takes more of a window than one core could do in it.
  const Window::Claim claim{
      std::min(kind.cost, limits.call_wait_target),
      scaled(limits.call_wait_target, std::min(1.0, time_left * 1.0 / Limits().default_deadline))};
  Call& call = calls_.emplace(number, Call{number, principal, kind, claim, now, now + time_left}).first->second;
  if ((lane.line.empty() && has_room(lane)) || may_pass(call)) return start(call);
  join_line(call, lot);
  // Each keeps a connection, and the rest of those are for running calls, writes, health checks and newcomers.
  while (held_calls() > limits.http_connections - limits.http_connections / 8 && shed_one()) {
  }
}

// Refusals alone prove no overload: a window that one has shut holds back most of each batch on an idle cluster too.
void Admission::renew_trust(Lane& lane) const {
  const bool is_calm = !is_lately(lane.refused_at);
  const bool has_kept_up = lane.held_back_at < env_.loop.now() - env_.limits.call_wait_target / 2;
  if (is_calm) lane.window.note_calm();
  if (lane.window.is_quick() ? is_calm || has_kept_up : is_calm && lane.window.running().calls == 0)
    lane.window.trust();
}

bool Admission::has_room(const Lane& lane) const {
  if (!lane.window.has_room()) return false;
  return !is_lately(lane.refused_at) ||
         lane.started_since_review <= kPacingGain * lane.window.starts_in(between_reviews_);
}

// Whether the call may start although the window is full, or others wait.
bool Admission::may_pass(const Call& call) const {
  const Lane& lane = *call.kind.lane;
  const Instant now = env_.loop.now();
  // A principal's only patient call does not wait for another's scan of a minute.
  if (&lane == &patient_ && !lane.running.contains(call.principal)) return true;
  if (!lane.window.has_room_beside(lane.quick)) return false;
  return is_proven(call.kind) ||
         (call.kind.load.calls == 0 && lane.probes_paid_at < now + env_.limits.call_wait_target);
}

bool Admission::is_proven(const Kind& kind) const {
  return kind.is_quick && kind.finished_at > env_.loop.now() - env_.limits.call_wait_target;
}

// In an overload there are calls enough that are nearly sure to finish. Otherwise a good chance will do.
bool Admission::has_time(const Call& call) const {
  const Duration wait = call.kind.lane->window.likely_wait(call.claim.target);
  const Duration likely = wait + call.kind.work;
  const Duration spare = is_overloaded(*call.kind.lane, call.principal) ? wait + call.kind.work / 2 : likely / 4;
  // The calls of its kind may take most of their time, and another must still get its chance.
  return call.deadline - env_.loop.now() > std::min(likely + spare, 3 * call.claim.target);
}

// A principal who has its whole share of the window running waits for the target, and one with less for so much less.
Priority Admission::priority_of(const Call& call) const {
  const Lane& lane = *call.kind.lane;
  const double used = lane.running.at(call.principal) * static_cast<double>(lane.running.size()) / lane.window.size();
  const Duration time_left = call.deadline - call.started;
  const Duration due_in = scaled(call.claim.target, std::min(used, 1.0)) + kDelayForCost * call.kind.cost;
  return {std::max<std::int64_t>((time_left - std::min(due_in, time_left / 2)).count(), 1),
          static_cast<std::uint32_t>(call.kind.cost.count())};
}

void Admission::start(Call& call) {
  Lane& lane = *call.kind.lane;
  const Duration cost = call.claim.cost;
  if (!lane.window.has_room() && !is_proven(call.kind))
    lane.probes_paid_at = std::max(lane.probes_paid_at, env_.loop.now()) + kPauseForProbe * cost;
  call.state = State::running;
  call.started = env_.loop.now();
  call.kind.running.emplace(call.started, call.number);
  count(call, +1);
  lane.window.start(call.claim);
  lane.started_since_review += cost;
  lane.line.charge(call.principal, cost);
  decided_(call.number, priority_of(call));
}

// ---- Waiting

void Admission::join_line(Call& call, std::uint32_t lot) {
  TH_PROBE("call_waited_at_door");
  Lane& lane = *call.kind.lane;
  const bool goes_by_lot = has_calls_to_spare(lane, call.principal);
  // A kind that was shed for its guessed cost would never show its true one.
  call.entry = {call.principal, call.number, call.kind.samples == 0 ? kCostOfAnyCall : call.claim.cost,
                goes_by_lot || lot == kLotOfARepeat ? lot : 0};
  lane.line.add(call.entry);
  call.kind.waiting.insert(call.kind.waiting.end(), call.number);
}

void Admission::leave_line(Call& call) {
  call.kind.lane->line.remove(call.entry);
  call.kind.waiting.erase(call.number);
  call.kind.lane->held_back_at = env_.loop.now();
}

void Admission::note_refusal(const Call& call) {
  call.kind.lane->principals_refused_at[call.principal] = call.kind.lane->refused_at = env_.loop.now();
}

// Its answer would come after half of its time, when many clients repeat a call.
bool Admission::yield_to_fresh_calls(Call& call) {
  if (call.entry.lot == 0 || call.entry.lot >= kLotOfAnOldCall) return false;
  if (env_.loop.now() - call.arrived < call.claim.target / 2) return false;
  FairLine& line = call.kind.lane->line;
  line.remove(call.entry);
  call.entry.lot = kLotOfAnOldCall;
  line.add(call.entry);
  return true;
}

void Admission::admit(Call& call) {
  leave_line(call);
  if (has_time(call)) return start(call);
  note_refusal(call);
  call.state = State::hopeless;
  hopeless_.insert(call.number);
}

void Admission::move_line(Lane& lane) {
  while (!lane.line.empty() && has_room(lane)) {
    if (Call& call = calls_.at(lane.line.next()); !yield_to_fresh_calls(call)) admit(call);
  }
}

void Admission::move_past_line(Kind& kind) {
  while (!kind.waiting.empty()) {
    Call& oldest = calls_.at(*kind.waiting.begin());
    if (!may_pass(oldest)) return;
    admit(is_overloaded(*kind.lane, oldest.principal) ? calls_.at(*kind.waiting.rbegin()) : oldest);
  }
}

void Admission::free_a_connection() {
  if (held_calls() > env_.limits.http_connections / 8) shed_one();
}

// Its client may well come straight back, so a call that has not waited long stays, and new connections wait instead.
bool Admission::shed_one() {
  const FairLine& longer = *std::ranges::max({&prompt_.line, &patient_.line, &stuck_.line}, {}, &FairLine::size);
  const Number oldest = std::min(longer.empty() ? UINT64_MAX : longer.first_to_shed(),
                                 hopeless_.empty() ? UINT64_MAX : *hopeless_.begin());
  if (env_.loop.now() - calls_.at(oldest).arrived < kShortestHold) return false;
  decided_(oldest, std::nullopt);
  return true;
}

// ---- Ending

void Admission::leave(Number number, Ending ending) {
  Call& call = calls_.at(number);
  Kind& kind = call.kind;
  const State state = call.state;
  if (state == State::running) {
    end(call, ending);
  } else if (state == State::waiting) {
    leave_line(call);
    note_refusal(call);
    refusals_.Increment();
  } else if (state == State::hopeless) {
    hopeless_.erase(number);
    refusals_.Increment();
  }
  calls_.erase(number);
  if (state == State::running) {
    move_line(*kind.lane);
    move_past_line(kind);
  }
  --kind.open_calls;
}

void Admission::count(const Call& call, int times) {
  Lane& lane = *call.kind.lane;
  const Window::Load load{1, call.claim.cost};
  call.kind.load.add(load, times);
  if (call.kind.is_quick) lane.quick.add(load, times);
  if ((lane.running[call.principal] += times * load.cost) == 0us) lane.running.erase(call.principal);
}

void Admission::stop_counting(Call& call) {
  call.kind.running.erase({call.started, call.number});
  count(call, -1);
  call.kind.lane->window.advance(env_.loop.now());
}

void Admission::set_aside(Number number) {
  if (Call& call = calls_.at(number); call.state == State::running) set_aside(call, 0us);
}

void Admission::set_aside(Call& call, Duration keeps_room_for) {
  stragglers_.Increment();
  stop_counting(call);
  call.state = State::straggling;
  call.kind.lane->window.give_back(call.claim, keeps_room_for);
}

// Does nothing to a kind that is elsewhere.
void Admission::change_lane(Kind& kind, Lane& from, Lane& to) {
  if (kind.lane != &from) return;
  for (const auto& [started, number] : kind.running) {
    count(calls_.at(number), -1);
    from.window.give_back(calls_.at(number).claim, 0us);
  }
  kind.lane = &to;
  for (const auto& [started, number] : kind.running) {
    count(calls_.at(number), +1);
    to.window.start(calls_.at(number).claim);
  }
  for (const Number number : kind.waiting) {
    from.line.remove(calls_.at(number).entry);
    to.line.add(calls_.at(number).entry);
  }
}

// How long calls like this one should wait from now on. Those whose work takes most of their time can wait little.
Duration Admission::aim_of(const Call& call) const {
  const Duration spare = std::max<Duration>(call.deadline - call.arrived - call.kind.work, 0us);
  const double patience = is_overloaded(*call.kind.lane, call.principal) ? kTargetInAnOverload : 1;
  return scaled(std::clamp(spare / 3, call.claim.target / 4, call.claim.target), patience);
}

void Admission::end(Call& call, const Ending& ending) {
  const Instant now = env_.loop.now();
  const Duration took = now - call.started;
  Kind& kind = call.kind;
  const bool hung =
      ending.kind == Ending::Kind::timed_out || (ending.kind == Ending::Kind::failed && 2 * took >= call.claim.target);
  if (hung && kind.finished_at <= call.started) change_lane(kind, prompt_, stuck_);
  if (ending.kind == Ending::Kind::finished) change_lane(kind, stuck_, prompt_);
  Window& window = kind.lane->window;
  stop_counting(call);
  // One that timed out while others of its kind were quick has met trouble of its own.
  if (ending.kind == Ending::Kind::timed_out && !(kind.is_quick && kind.finished_at > call.started)) {
    set_quick(kind, false);
    return window.time_out(call.claim, took);
  }
  if (ending.kind != Ending::Kind::finished) return window.give_back(call.claim, took);
  call.kind.lane->line.charge(call.principal, kCostOfAnyCall + ending.cpu - call.claim.cost);
  // A host that is stopped again and again is last again and again, however few calls there are. It counts as full only
  // once calls are refused all the same, or more come than the cluster has lately borne.
  const Duration bad_luck = laggards_.excuse(ending.last_host, ending.lag, now);
  const bool may_only_stall = window.is_below_calm() && !is_lately(kind.lane->refused_at);
  const Duration excused = may_only_stall ? std::max(ending.lag, 0us) : bad_luck;
  const Duration idle = ending.wave_gap + std::min(excused, call.claim.target);
  learn(kind, ending.cpu, ending.work + ending.wave_gap + std::min(bad_luck, call.claim.target));
  window.finish({call.claim.cost, aim_of(call)}, took, ending.work, kind.cost, idle);
  const bool met_no_queue = ending.passed_every_queue && 8 * ending.host_queue < call.claim.target &&
                            took - ending.work - idle < scaled(call.claim.target, kTargetInAnOverload);
  if (met_no_queue && !kind.lane->line.empty() && window.recover(took)) kind.lane->principals_refused_at.clear();
  set_quick(kind, 2 * took < call.claim.target);
  kind.finished_at = now;
  if (4 * std::max(took - ending.work, ending.host_queue) < call.claim.target) {
    kind.straggler_credit = std::min(kind.straggler_credit + kStragglersForQuickCall, kMostStragglerCredit);
    if (ending.passed_every_queue) kind.overtaken_before = std::max(kind.overtaken_before, call.started);
  }
}

// The geometric mean, since one call on cold hosts can take a thousand times as long as the next.
void Admission::learn(Kind& kind, Duration cpu, Duration work) const {
  const double kept = kind.samples == 0 ? 0 : std::exp((kind.finished_at - env_.loop.now()) * 1.0 / kTimeInACost);
  kind.samples = std::max(std::min(kind.samples + 1, kSamplesInACost), kept * kind.samples + 1);
  const auto move_towards = [share = 1.0 / kind.samples](Duration& typical, Duration sample) {
    const auto typical_us = static_cast<double>(std::max<Duration>(typical, 1us).count());
    typical = Duration(std::llround(typical_us * std::pow(static_cast<double>(sample.count()) / typical_us, share)));
  };
  move_towards(kind.cost, kCostOfAnyCall + cpu);
  move_towards(kind.work, kCostOfAnyCall + work);
}

void Admission::set_quick(Kind& kind, bool is_quick) {
  if (std::exchange(kind.is_quick, is_quick) != is_quick) kind.lane->quick.add(kind.load, is_quick ? 1 : -1);
}

// ---- Reviewing

void Admission::review() {
  const Instant now = env_.loop.now();
  const Duration gap = now - std::exchange(reviewed_at_, now);
  between_reviews_ += (std::min(gap, kLongestReviewGap) - between_reviews_) / kReviewsInTheMean;
  for (auto& [key, kind] : kinds_) review_running(kind);
  for (Lane* const lane : {&prompt_, &patient_, &stuck_}) {
    lane->started_since_review = {};
    lane->window.advance(now);
    move_line(*lane);
  }
  for (auto& [key, kind] : kinds_) move_past_line(kind);
  waiting_gauge_.Set(static_cast<double>(held_calls()));
}

void Admission::review_running(Kind& kind) {
  const Instant now = env_.loop.now();
  while (!kind.running.empty()) {
    Call& call = calls_.at(kind.running.begin()->second);
    const Duration age = now - call.started;
    if (2 * age < call.claim.target) return;
    if (call.started >= kind.overtaken_before || kind.straggler_credit < 1) return set_quick(kind, false);
    if (age < call.claim.target / 2 + kind.work) return;
    --kind.straggler_credit;
    set_aside(call, call.claim.target + kind.work);
  }
}

}  // namespace th
