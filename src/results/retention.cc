#include "results/retention.h"

#include <algorithm>
#include <limits>

namespace th {
namespace {

constexpr std::int64_t kRungsInPeriod = 32;

CallOrder before(CallOrder call) {
  if (call.serial > 0) return {call.term, call.serial - 1};
  return {Term(call.term.value - 1), std::numeric_limits<std::uint64_t>::max()};
}

}  // namespace

void AgeLadder::advance(std::int64_t now_us, CallOrder newest, std::int64_t period_us) {
  if (newest > (rungs.empty() ? passed : rungs.back().through)) {
    // Merging a rung into a later one only makes its calls look younger.
    if (rungs.size() >= 2 && now_us - rungs[rungs.size() - 2].at_us < period_us / kRungsInPeriod) rungs.pop_back();
    rungs.push_back({now_us, newest});
  }
  const auto young = std::ranges::find_if(rungs, [&](const Rung& rung) { return now_us - rung.at_us < period_us; });
  if (young != rungs.begin()) passed = std::prev(young)->through;
  rungs.erase(rungs.begin(), young);
}

bool AgeLadder::exclude(CallOrder call) {
  auto rung = rungs.rbegin();
  for (; rung != rungs.rend() && rung->through >= call; ++rung) rung->through = before(call);
  return rung != rungs.rbegin();
}

void Retention::age(const AgeResults& command, CallOrder newest) {
  // The clock moves first: what was published during this interval has not lived through all of it.
  clock_us += std::max<std::int64_t>(command.elapsed_us, 0);
  if (command.running) newest = std::min(newest, before(order_of(*command.running)));
  results.advance(clock_us, newest, command.result_retention_us);
  tombstones.advance(clock_us, results.passed, command.tombstone_retention_us);
}

}  // namespace th
