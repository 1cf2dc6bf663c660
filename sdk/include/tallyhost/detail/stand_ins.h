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
  Decision decision = reduce({});
  const std::size_t sources = empty_optionals.null_sources();
  Plan* const plan = std::get_if<Plan>(&decision);
  if (plan == nullptr) return decision;
  const std::vector<std::string>& unsure = plan->filter().unsure;
  if (!plan->has_stage() && !unsure.empty()) fail_null_filter();
  if (!plan->has_stage() || (unsure.empty() && !plan->call()->doubts.may_be_absent)) return decision;

  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): the next run changes the list.
  const std::vector<std::string> absent = empty_optionals.absent_names();
  std::vector<std::string>& doubted = plan->call()->doubts.members;
  std::vector<std::string> trusted = doubted;
  const auto goes_the_same_way = [&](StandIns stand_ins) {
    const Decision again = reduce(stand_ins);
    const Plan* const other = std::get_if<Plan>(&again);
    if (other == nullptr || !other->has_stage() || other->call()->stage != plan->call()->stage) return false;
    if (!unsure.empty() && other->filter().unsure != unsure) fail_null_filter();
    std::vector<std::string> still_empty = take_names(trusted, other->call()->doubts.members);
    if (!stand_ins.for_absent) trusted = std::move(still_empty);
    return true;
  };
  if (!goes_the_same_way({.all = true})) {
    // The reducer tests some null, and may pass on that one or another. Only a member that is named as an absent
    // argument, gets a value with it, and gets none from any one null, is taken for a copy of it.
    if (!unsure.empty()) fail_null_filter();
    trusted = take_names(trusted, absent);
    if (trusted.empty() || !goes_the_same_way({.for_absent = true})) return decision;
    for (std::size_t source = 0; source < std::min(sources, StandIns::kMostTriedAlone); ++source) {
      goes_the_same_way({.only = source});
    }
  }
  take_names(doubted, trusted);
  return decision;
}

}  // namespace tallyhost::detail
