#include "results/result_clock.h"

#include <algorithm>

#include "base/limits.h"
#include "results/result_store.h"

namespace th {

ResultClock::ResultClock(Env& env, Replicas& replicas, OldestRunning oldest_running)
    : env_(env), replicas_(replicas), oldest_running_(std::move(oldest_running)), timer_(env.loop) {
  schedule();
}

void ResultClock::schedule() {
  const Duration shortest = std::min(env_.limits.result_retention, env_.limits.tombstone_retention);
  timer_.start(std::clamp<Duration>(shortest / 16, 100ms, 10s), [this] {
    for (std::uint32_t ordinal = 0; ordinal < kResultGroups; ++ordinal) age(result_group(ordinal));
    schedule();
  });
}

void ResultClock::age(GroupId group) {
  Interval& interval = intervals_[group];
  if (interval.proposing) return;
  const auto store = std::static_pointer_cast<ResultStore>(replicas_.leads(group) ? replicas_.machine(group) : nullptr);
  if (!store || !store->needs_ageing()) return interval.start.reset();

  const Term term = replicas_.hint(group).term;
  const Duration elapsed = interval.start && interval.term == term ? env_.loop.now() - *interval.start : Duration();
  interval = {.term = term, .proposing = true};
  const AgeResults command{elapsed.count(), env_.limits.result_retention.count(),
                           env_.limits.tombstone_retention.count(), oldest_running_(group)};
  replicas_.propose(
      group, encode(ResultCommand(command)),
      [this, &interval](const Result<Bytes>& outcome) {
        interval.proposing = false;
        if (outcome) interval.start = env_.loop.now();
      },
      /*from_reserve=*/true);
}

}  // namespace th
