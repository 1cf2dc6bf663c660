#include "call/admission.h"

#include <bit>
#include <cmath>

#include "base/check.h"
#include "base/limits.h"
#include "base/metrics.h"
#include "call/early_retries.h"

namespace th {
namespace {

// A refusal is due within 100 ms, of which the review of the lines takes up to 10. So a line this young refuses
// nothing, since its window may still be growing. A line is also never cut to less, as calls end in batches.
constexpr Duration kShortWait = 80ms;
// While a standing line is cut, one call in this many is refused for that. Goodput is to stay above 70% in every
// second, and the start of a storm and the machines' own swings take up to a quarter.
constexpr int kCuttingSlowness = 32;
// Clients that retry at once also repeat calls that take long, and have less time left than their repeats say.
constexpr int kCuttingSlownessInAStorm = 2;
// Calls that start together end together, and such a batch makes a long turn of a full loop, for which writes and
// refusals wait. So in an overload they start at most this much faster than a full window turns over, as in TCP.
constexpr double kPacingGain = 1.25;
constexpr int kReviewsInTheMean = 16;
// A window and a few filters take half of this.
constexpr std::size_t kMostShortArgumentBytes = 384;

}  // namespace

Admission::Key::Key(FlowId flow_id, Duration time_allowed, std::size_t argument_bytes)
    : flow(flow_id),
      deadline_class(static_cast<int>(std::bit_width(static_cast<std::uint64_t>(time_allowed / 1ms)))),
      has_long_arguments(argument_bytes > kMostShortArgumentBytes) {}

Admission::Admission(Env& env, Fn<void(Number, Verdict)> decided)
    : env_(env),
      decided_(std::move(decided)),
      waiting_gauge_(env.metrics.gauge("waiting_calls", "Calls that wait at this node for their turn to start")),
      refusals_(refusals(env, "backlog")),
      stragglers_(
          env.metrics.counter("straggling_calls_total", "Calls that later ones of their route overtook by far")) {}

prometheus::Counter& Admission::refusals(Env& env, const char* cause) {
  return env.metrics.counter("coordinator_refusals_total", "Calls refused as overloaded, by cause", {{"cause", cause}});
}

Error Admission::refusal() {
  return {Code::unavailable, "overloaded", "this route has too many calls waiting to finish another in time"};
}

Admission::Flow& Admission::flow_of(Key key, Duration time_left) {
  if (const auto found = flows_.find(key); found != flows_.end()) return found->second;
  // Idle flows are forgotten once there are more than could all have a call in line.
  if (flows_.size() >= env_.limits.running_calls) {
    std::erase_if(flows_, [](const auto& one) {
      return one.second.started.empty() && one.second.stragglers == 0 && one.second.line.empty();
    });
    std::erase_if(refused_at_, [this](const auto& one) { return !is_lately(one.second); });
  }
  // A shorter deadline is divided as the default one is.
  const double share = std::min(1.0, time_left * 1.0 / Limits().default_deadline);
  const Window window(std::chrono::duration_cast<Duration>(share * env_.limits.call_wait_target),
                      EarlyRetries::kRetryAfter);
  return flows_.emplace(key, Flow{principal_of(key.flow), window}).first->second;
}

// An overload is not over until the calls that it has refused are due to come back.
bool Admission::is_lately(Instant at) const { return at > env_.loop.now() - EarlyRetries::kRetryAfter; }

Admission::Verdict Admission::arrive(Key key, Number number, Duration time_left) {
  Flow& flow = flow_of(key, time_left);
  const Instant now = env_.loop.now();
  flow.window.advance(now);
  const bool calm = flow.line.empty() && !is_lately(flow.refused_at);
  // Refusals alone prove no overload: a window that one has shut refuses most of each batch on an idle cluster too.
  const bool recovered = flow.line.empty() && flow.window.has_recovered(flow.held_back_at);
  if (calm) flow.window.trust();
  if (recovered) flow.window.trust_warily();
  if (flow.line.empty() && may_start(flow)) {
    start(flow, number);
    return Verdict::start;
  }
  if (calm || recovered) {
    flow.line_since = now;
    flow.reviewed = false;
    flow.latecomers = 0;
  }
  if (waiting_ >= env_.limits.running_calls || !can_wait(flow, flow.line.size() + 1, now + time_left)) {
    refuse(flow);
    return Verdict::refuse;
  }
  TH_PROBE("call_waited_at_door");
  if (now - flow.line_since >= kShortWait / 2) ++flow.latecomers;
  flow.line.emplace(number, now + time_left);
  ++waiting_;
  return Verdict::wait;
}

// A spike may use all the time that calls have. A line that has stood for longer than that is no spike, and only adds
// to every call's time, so it is slowly cut to what keeps the window full.
bool Admission::can_wait(const Flow& flow, std::size_t place, Instant deadline) const {
  const Instant now = env_.loop.now();
  const Duration age = now - flow.line_since;
  if (age < kShortWait) return true;
  // A line that grows no faster than calls used to end is a failover's backlog. That soon drains, so its first refusal
  // is put off for as long as may be.
  const bool is_backlog = !is_lately(flow.refused_at) && flow.window.time_to_end(place) <= age;
  const Duration spare =
      deadline - now - (is_backlog ? flow.window.least_time_to_allow() : flow.window.time_to_allow());
  const Duration cut = is_lately(flow.retried_early_at) ? age / kCuttingSlownessInAStorm
                                                        : std::max(age - (deadline - now), 0us) / kCuttingSlowness;
  return flow.window.time_to_end(place) < std::max(spare - cut, std::min(spare, kShortWait));
}

void Admission::leave(Key key, Number number, Window::Ending ending) {
  Flow& flow = flows_.at(key);
  if (const auto started = flow.started.extract(number)) {
    const Instant now = env_.loop.now();
    const auto refused = refused_at_.find(flow.principal);
    const bool greedy = refused != refused_at_.end() && is_lately(refused->second);
    flow.window.advance(now);
    flow.window.end(now - started.mapped(), ending, greedy ? Window::Manner::giving_way : Window::Manner::ordinary);
    return move_line(flow);
  }
  std::size_t& count = flow.line.erase(number) == 1 ? waiting_ : flow.stragglers;
  TH_CHECK(count > 0);
  --count;
}

void Admission::set_stragglers_aside(Flow& flow) {
  if (flow.started.empty()) return;
  const std::size_t before = flow.started.size();
  flow.window.advance(env_.loop.now());
  while (!flow.started.empty() && flow.window.set_aside(flow.started.begin()->second))
    flow.started.erase(flow.started.begin());
  if (flow.started.size() == before) return;
  flow.stragglers += before - flow.started.size();
  stragglers_.Increment(static_cast<double>(before - flow.started.size()));
}

bool Admission::may_start(const Flow& flow) const {
  const double most_starts =
      is_lately(flow.refused_at) ? kPacingGain * flow.window.starts_in(between_reviews_) : HUGE_VAL;
  return flow.window.has_room() && flow.starts_since_review < most_starts;
}

void Admission::move_line(Flow& flow) {
  while (!flow.line.empty() && may_start(flow)) {
    const auto [number, deadline] = *flow.line.begin();
    flow.line.erase(number);
    --waiting_;
    flow.held_back_at = env_.loop.now();
    const bool has_time = deadline - env_.loop.now() > flow.window.likely_time();
    has_time ? start(flow, number) : refuse(flow);
    decided_(number, has_time ? Verdict::start : Verdict::refuse);
  }
}

// Those that joined a line while it was young are judged when it no longer is. If it had stopped growing by then, it
// is a burst. The queues behind the door drain as that ends, so its last calls need no time to spare for a full window.
void Admission::review() {
  const Duration gap = env_.loop.now() - std::exchange(reviewed_at_, env_.loop.now());
  between_reviews_ += (std::min(gap, kShortWait) - between_reviews_) / kReviewsInTheMean;
  for (auto& [key, flow] : flows_) {
    flow.starts_since_review = 0;
    set_stragglers_aside(flow);
    move_line(flow);
    if (env_.loop.now() - flow.line_since < kShortWait || std::exchange(flow.reviewed, true)) continue;
    const bool burst = flow.window.time_to_end(flow.latecomers) < kShortWait / 2;
    while (!flow.line.empty()) {
      const auto [number, deadline] = *flow.line.rbegin();
      const Duration least_time = flow.window.time_to_end(flow.line.size()) + flow.window.likely_time();
      if (can_wait(flow, flow.line.size(), deadline) || (burst && least_time < deadline - env_.loop.now())) break;
      flow.line.erase(number);
      --waiting_;
      refuse(flow);
      decided_(number, Verdict::refuse);
    }
  }
  waiting_gauge_.Set(static_cast<double>(waiting_));
}

void Admission::start(Flow& flow, Number number) {
  flow.window.start();
  ++flow.starts_since_review;
  flow.started.emplace_hint(flow.started.end(), number, env_.loop.now());
}

void Admission::refuse(Flow& flow) {
  refusals_.Increment();
  note_refusal(flow);
}

void Admission::note_refusal(Flow& flow) {
  refused_at_[flow.principal] = flow.refused_at = flow.held_back_at = env_.loop.now();
}

void Admission::note_refusal(Key key) { note_refusal(flows_.at(key)); }

void Admission::note_early_retry(Key key) {
  if (const auto found = flows_.find(key); found != flows_.end()) found->second.retried_early_at = env_.loop.now();
}

bool Admission::retries_early(Key key) const { return is_lately(flows_.at(key).retried_early_at); }

bool Admission::is_refusing(FlowId flow) const {
  for (auto one = flows_.lower_bound({flow, {}}); one != flows_.end() && one->first.flow == flow; ++one) {
    if (one->second.refused_at > env_.loop.now() - env_.limits.call_wait_target) return true;
  }
  return false;
}

}  // namespace th
