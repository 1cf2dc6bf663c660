#pragma once

// An argument such as 23:59:59.9999999 is no Time, which counts microseconds. Rounding it up keeps `ts >= t` and
// `ts < t` exact, and no other use. So each function that gets it runs with it rounded down too. The call goes on only
// if each comparison of times comes out the same in both runs, since then it does so for the time between them too,
// and if the outcomes agree. The outcomes alone prove nothing: each run may count a row too many, at another edge.
//
// Two times that are rounded alike keep their span, though that is wrong too if their remainders differ: from .9 to
// 7.1 is less than 7. So there are mixed runs as well, which round down only the times with the smaller remainders.
// Among all runs, each span then takes the whole number of microseconds on either side of its true length.
//
// The first run also initialises statics, which may compare times. So if its comparisons differ, it is repeated.

#include "tallyhost/abi/codec.h"
#include "tallyhost/detail/near_answers.h"
#include "tallyhost/detail/time_comparisons.h"
#include "tallyhost/plan.h"
#include "tallyhost/rfc3339.h"

namespace tallyhost::detail {

// The number of a run. The mixed ones follow these two.
using Rounding = std::size_t;
inline constexpr Rounding kUp = 0;
inline constexpr Rounding kDown = 1;

// Runs a handler or reducer, with times rounded in some way. It only refers to its function, so each module has one
// copy of the code that calls it.
class Decider {
 public:
  template <class Function>
  Decider(const Function& function)
      : function_(&function), call_([](const void* given, Rounding rounding) -> Decision {
          return (*static_cast<const Function*>(given))(rounding);
        }) {}

  // With a hash of its comparisons of times.
  std::pair<Decision, std::uint64_t> operator()(Rounding rounding) const {
    time_comparisons.begin();
    return {call_(function_, rounding), time_comparisons.end()};
  }

 private:
  const void* function_;
  Decision (*call_)(const void*, Rounding);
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

// Whether a mixed run has decided as the two others, which agree: nearly the same answer, or a plan with their bounds.
inline bool survives_mixing(const Decision& up, const Decision& down, const Decision& mixed) {
  if (up.index() != mixed.index()) return false;
  if (const auto* response = std::get_if<Response>(&up)) {
    const auto& other = std::get<Response>(mixed);
    return response->status == other.status && response->content_type == other.content_type &&
           are_near(response->body, other.body);
  }
  const auto& higher = std::get<Plan>(up).filter().conditions;
  const auto& lower = std::get<Plan>(down).filter().conditions;
  const auto& between = std::get<Plan>(mixed).filter().conditions;
  if (higher.size() != between.size() || std::get<Plan>(up).selected_keys() != std::get<Plan>(mixed).selected_keys()) {
    return false;
  }
  for (std::size_t i = 0; i < between.size(); ++i) {
    const auto condition = abi::encode(between[i].second);
    if (condition != abi::encode(higher[i].second) && condition != abi::encode(lower[i].second)) return false;
  }
  return true;
}

// Gives the stage of `up` the arguments of the other runs. partition() gets each set that is new. The reducer gets the
// state of every run in its order, unless all are the same. False if the runs chose different stages.
inline bool pass_on_roundings(Decision& up, const std::vector<Decision>& others) {
  Plan* const plan = std::get_if<Plan>(&up);
  if (plan == nullptr || !plan->has_stage()) return true;
  StageCall& call = *plan->call();
  bool states_differ = false;
  for (auto run = others.begin(); run != others.end(); ++run) {
    const std::optional<StageCall>& other = std::get<Plan>(*run).call();
    if (!other || other->stage != call.stage || other->doubts != call.doubts) return false;
    const auto has_these_args = [&](const Decision& earlier) {
      return std::get<Plan>(earlier).call()->args == other->args;
    };
    if (other->args != call.args && std::none_of(others.begin(), run, has_these_args)) call.other_args += other->args;
    states_differ = states_differ || other->state != call.state;
    put_sortable<std::size_t>(call.other_states, other->state.size());
    call.other_states += other->state;
  }
  if (!states_differ) call.other_states.clear();
  return true;
}

[[gnu::noinline]] inline Response refuse_fine_time() {
  return bad_request("a time must have at most six digits after the second, and no leap second, for this route");
}

// `given` says for how many other roundings the function has arguments, and `needs_bounds` that each time which it
// parses must be a bound of its plan.
[[gnu::noinline]] inline Decision decide_exactly(Decider decide, std::size_t given, bool needs_bounds) {
  fine_times = {};
  auto [up, compared_up] = decide(kUp);
  FineTimes parsed = fine_times;
  if (parsed.count == 0 && given == 0) return std::move(up);
  fine_times = {.least_raised = UINT64_MAX};
  auto [down, compared_down] = decide(kDown);
  fine_times = {};
  if (compared_up != compared_down && decide(kUp).second != compared_down) return refuse_fine_time();
  if (!survives_rounding(up, down, needs_bounds ? parsed.count : 0)) return refuse_fine_time();
  std::vector<Decision> others;
  others.push_back(std::move(down));
  // To raise all from the least remainder on is the first run, so that one is put aside.
  const auto first = parsed.remainders.begin();
  std::iter_swap(first, std::min_element(first, first + parsed.kept));
  for (std::size_t mix = 1; mix < std::max(parsed.kept, given); ++mix) {
    fine_times = {.least_raised = mix < parsed.kept ? parsed.remainders[mix] : 0};
    auto [mixed, compared] = decide(kDown + mix);
    fine_times = {};
    if (compared != compared_down || !survives_mixing(up, others.front(), mixed)) return refuse_fine_time();
    others.push_back(std::move(mixed));
  }
  if (!pass_on_roundings(up, others)) return refuse_fine_time();
  return std::move(up);
}

}  // namespace tallyhost::detail
