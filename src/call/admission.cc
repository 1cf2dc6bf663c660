#include "call/admission.h"

#include <bit>

#include "base/check.h"
#include "base/limits.h"
#include "base/metrics.h"

namespace th {
namespace {

// A line this young refuses nothing, since its window may still be growing. A refusal is due within 100 ms.
constexpr Duration kYoungLine = 80ms;
// A call needs this many times the median's time to be nearly sure of finishing: see journal/overload.md.
constexpr int kSlowCallFactor = 2;
// While a standing line is cut, one call in this many is refused for that. Goodput is to stay above 70% in every
// second.
constexpr int kCuttingSlowness = 8;
// Once half of its refusals are held, few of a storm's retries come back to the same node, so one must count for long.
constexpr Duration kEarlyRetriesRemembered = 5s;
constexpr std::size_t kRememberedFlows = 4096;  // Beyond this the idle ones are forgotten. Each takes a few KiB.

}  // namespace

Admission::Key::Key(FlowId flow_id, Duration time_allowed)
    : flow(flow_id), deadline_class(static_cast<int>(std::bit_width(static_cast<std::uint64_t>(time_allowed / 1ms)))) {}

Admission::Admission(Env& env, Fn<void(Number, Verdict)> decided)
    : env_(env),
      decided_(std::move(decided)),
      waiting_gauge_(env.metrics.gauge("waiting_calls", "Calls that wait at this node for their turn to start")),
      refusals_(refusals(env, "backlog")) {}

prometheus::Counter& Admission::refusals(Env& env, const char* cause) {
  return env.metrics.counter("coordinator_refusals_total", "Calls refused as overloaded, by cause", {{"cause", cause}});
}

Error Admission::refusal() {
  return {Code::unavailable, "overloaded", "this route has too many calls waiting to finish another in time"};
}

Admission::Flow& Admission::flow_of(Key key, Duration time_left) {
  if (const auto found = flows_.find(key); found != flows_.end()) return found->second;
  if (flows_.size() >= kRememberedFlows) {
    std::erase_if(flows_, [](const auto& one) { return one.second.window.running() == 0 && one.second.line.empty(); });
  }
  // A short deadline must leave as much time for the call itself as for its waits.
  return flows_.emplace(key, Flow{Window(std::min(env_.limits.call_wait_target, time_left / 2))}).first->second;
}

Admission::Verdict Admission::arrive(Key key, Number number, Duration time_left) {
  Flow& flow = flow_of(key, time_left);
  if (flow.line.empty() && flow.window.has_room()) {
    start(flow, number);
    return Verdict::start;
  }
  const Instant now = env_.loop.now();
  if (flow.line.empty() && now >= flow.refusing_until) {
    flow.line_since = now;
    flow.reviewed = false;
  }
  if (waiting_ >= env_.limits.running_calls || !can_wait(flow, flow.line.size() + 1, now + time_left)) {
    refuse(flow);
    return Verdict::refuse;
  }
  TH_PROBE("call_waited_at_door");
  flow.line.emplace(number, now + time_left);
  ++waiting_;
  return Verdict::wait;
}

// A spike may use all the time that calls have. A line that has stood for longer than that is no spike, and only adds
// to every call's time, so it is slowly cut to what keeps the window full.
bool Admission::can_wait(const Flow& flow, std::size_t place, Instant deadline) const {
  const Instant now = env_.loop.now();
  const Duration age = now - flow.line_since;
  if (age < kYoungLine) return true;
  const Duration running = flow.window.time_when_full();
  const Duration spare = deadline - now - kSlowCallFactor * std::max(running, flow.window.likely_time());
  const Duration cut = std::max(age - (deadline - now), 0us) / kCuttingSlowness;
  return flow.window.time_to_end(place) < std::max(spare - cut, std::min(spare, running / 2));
}

void Admission::leave(Key key, Number number, Window::Ending ending) {
  Flow& flow = flows_.at(key);
  if (const auto pass = passes_.extract(number)) {
    using enum Window::Overloaded;
    const Instant now = env_.loop.now();
    flow.window.set_overloaded(now < flow.refusing_until ? this_flow : now < any_refusing_until_ ? another_flow : none);
    flow.window.end(pass.mapped(), now, ending);
    return move_line(flow);
  }
  TH_CHECK(flow.line.erase(number) == 1);
  --waiting_;
}

void Admission::move_line(Flow& flow) {
  while (!flow.line.empty() && flow.window.has_room()) {
    const auto [number, deadline] = *flow.line.begin();
    flow.line.erase(number);
    --waiting_;
    const bool has_time = deadline - env_.loop.now() > flow.window.likely_time();
    has_time ? start(flow, number) : refuse(flow);
    decided_(number, has_time ? Verdict::start : Verdict::refuse);
  }
}

// Those that joined a line while it was young are judged when it no longer is.
void Admission::review() {
  for (auto& [key, flow] : flows_) {
    if (env_.loop.now() - flow.line_since < kYoungLine || std::exchange(flow.reviewed, true)) continue;
    while (!flow.line.empty()) {
      const auto [number, deadline] = *flow.line.rbegin();
      if (can_wait(flow, flow.line.size(), deadline)) break;
      flow.line.erase(number);
      --waiting_;
      refuse(flow);
      decided_(number, Verdict::refuse);
    }
  }
  waiting_gauge_.Set(static_cast<double>(waiting_));
}

void Admission::start(Flow& flow, Number number) { passes_.emplace(number, flow.window.start(env_.loop.now())); }

void Admission::refuse(Flow& flow) {
  refusals_.Increment();
  any_refusing_until_ = flow.refusing_until = env_.loop.now() + env_.limits.call_wait_target;
}

void Admission::note_refusal(Key key) {
  flows_.at(key).refusing_until = env_.loop.now() + env_.limits.call_wait_target;
}

void Admission::note_early_retry(Key key) {
  const auto found = flows_.find(key);
  if (found != flows_.end()) found->second.retries_early_until = env_.loop.now() + kEarlyRetriesRemembered;
}

bool Admission::retries_early(Key key) const { return env_.loop.now() < flows_.at(key).retries_early_until; }

bool Admission::is_refusing(FlowId flow) const {
  for (auto one = flows_.lower_bound({flow, {}}); one != flows_.end() && one->first.flow == flow; ++one) {
    if (env_.loop.now() < one->second.refusing_until) return true;
  }
  return false;
}

}  // namespace th
