#pragma once

// An argument such as 23:59:59.9999999 is no Time, which counts microseconds. Rounding it up keeps `ts >= t` and
// `ts < t` exact, and no other use. So each function that gets it runs with it rounded down too. The call goes on only
// if each comparison of times comes out the same in both runs, since then it does so for the time between them too,
// and if the outcomes agree. The outcomes alone prove nothing: each run may count a row too many, at another edge.
//
// The first run also initialises statics, which may compare times. So if its comparisons differ, it is repeated.

#include "tallyhost/abi/codec.h"
#include "tallyhost/detail/time_comparisons.h"
#include "tallyhost/plan.h"
#include "tallyhost/rfc3339.h"

namespace tallyhost::detail {

// Runs a handler or reducer, with times rounded up or down. It only refers to its function, so each module has one copy
// of the code that calls it.
class Decider {
 public:
  template <class Function>
  Decider(const Function& function)
      : function_(&function),
        call_([](const void* given, bool down) -> Decision { return (*static_cast<const Function*>(given))(down); }) {}

  // With a hash of its comparisons of times.
  std::pair<Decision, std::uint64_t> operator()(bool down) const {
    time_comparisons.begin();
    return {call_(function_, down), time_comparisons.end()};
  }

 private:
  const void* function_;
  Decision (*call_)(const void*, bool);
};

// Whether `up` is right for the `count` times that were rounded: it is the same answer, or the same plan but for at
// least one bound of >= or < for each time.
inline bool survives_rounding(const Decision& up, const Decision& down, std::size_t count) {
  if (up.index() != down.index()) return false;
  if (const auto* response = std::get_if<Response>(&up)) {
    return abi::encode(*response) == abi::encode(std::get<Response>(down));
  }
  const auto& higher = std::get<Plan>(up).filter().conditions;
  const auto& lower = std::get<Plan>(down).filter().conditions;
  if (higher.size() != lower.size() || std::get<Plan>(up).selected_keys() != std::get<Plan>(down).selected_keys()) {
    return false;
  }
  std::size_t bounds = 0;
  for (std::size_t i = 0; i < higher.size(); ++i) {
    const abi::Filter& condition = higher[i].second;
    abi::Filter raised = lower[i].second;
    if (condition.values == raised.values && condition.compare == raised.compare) continue;
    auto* const values = std::get_if<std::vector<std::int64_t>>(&raised.values);
    const bool half_open = condition.compare == abi::Compare::ge || condition.compare == abi::Compare::lt;
    if (!half_open || values == nullptr || values->size() != 1 || values->front() == INT64_MAX) return false;
    ++values->front();
    if (abi::encode(condition) != abi::encode(raised)) return false;
    ++bounds;
  }
  return bounds >= count;
}

[[gnu::noinline]] inline Response refuse_fine_time() {
  return bad_request("a time must have at most six digits after the second, and no leap second, for this route");
}

// `has_lower` says that the function's arguments hold such a time, and `needs_bounds` that each time which it parses
// must be a bound of its plan.
[[gnu::noinline]] inline Decision decide_exactly(Decider decide, bool has_lower, bool needs_bounds) {
  fine_times = {};
  auto [up, compared_up] = decide(false);
  const std::size_t parsed = fine_times.count;
  if (parsed == 0 && !has_lower) return std::move(up);
  fine_times.round_down = true;
  const auto [down, compared_down] = decide(true);
  fine_times = {};
  if (compared_up != compared_down && decide(false).second != compared_down) return refuse_fine_time();
  if (!survives_rounding(up, down, needs_bounds ? parsed : 0)) return refuse_fine_time();
  if (Plan* const plan = std::get_if<Plan>(&up); plan != nullptr && plan->has_stage()) {
    StageCall& call = *plan->call();
    const std::optional<StageCall>& lower = std::get<Plan>(down).call();
    if (!lower || lower->stage != call.stage || lower->doubts != call.doubts) return refuse_fine_time();
    if (lower->args != call.args) call.lower_args = lower->args;
    if (lower->state != call.state) call.lower_state = lower->state;
  }
  return std::move(up);
}

}  // namespace tallyhost::detail
