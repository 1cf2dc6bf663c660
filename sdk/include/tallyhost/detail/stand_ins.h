#pragma once

// The further runs of a reducer that empty_optionals.h describes.

#include "tallyhost/plan.h"

namespace tallyhost::detail {

[[noreturn]] inline void fail_null_filter() {
  fail(
      "a filter got an empty optional that may be a null key or a measure of no values, and would pass every row: test "
      "it first, and use is_null() to select nulls. If it is an absent argument, pass the member of the Args by "
      "reference");
}

// Removes one of each name in `others`, and returns those that it removed.
inline std::vector<std::string> take_names(std::vector<std::string>& names, const std::vector<std::string>& others) {
  std::vector<std::string> taken;
  for (const std::string& name : others) {
    const auto found = std::ranges::find(names, name);
    if (found == names.end()) continue;
    taken.push_back(name);
    names.erase(found);
  }
  return taken;
}

// Ends the call if a null may have turned a filter off, and leaves only those members of the next Args in doubt that
// may hold one.
[[gnu::noinline]] inline Decision decide_beside_nulls(Decider<StandIns> reduce) {
  constexpr std::size_t kMostTriedAlone = 16;
  Decision decision = reduce({});
  const std::size_t nulls = empty_optionals.nulls();
  Plan* const plan = std::get_if<Plan>(&decision);
  if (plan == nullptr) return decision;
  const std::vector<std::string>& unsure = plan->filter().unsure;
  if (!plan->has_stage() && !unsure.empty()) fail_null_filter();
  if (!plan->has_stage() || (unsure.empty() && !plan->call()->doubts.may_be_absent)) return decision;

  std::vector<std::string>& doubted = plan->call()->doubts.members;
  std::vector<std::string> always_empty = doubted;
  const auto goes_the_same_way = [&](StandIns stand_ins) {
    const Decision again = reduce(stand_ins);
    const Plan* const other = std::get_if<Plan>(&again);
    if (other == nullptr || !other->has_stage() || other->call()->stage != plan->call()->stage) return false;
    if (!unsure.empty() && other->filter().unsure != unsure) fail_null_filter();
    always_empty = take_names(always_empty, other->call()->doubts.members);
    return true;
  };
  // If the reducer goes another way, it tests some null. It may still pass on another, so each is then tried alone.
  if (!goes_the_same_way({.all = true})) {
    if (nulls > kMostTriedAlone && !unsure.empty()) fail_null_filter();
    if (nulls > kMostTriedAlone) return decision;
    for (std::size_t null = 0; null < nulls; ++null) goes_the_same_way({.only = null});
  }
  take_names(doubted, always_empty);
  return decision;
}

}  // namespace tallyhost::detail
