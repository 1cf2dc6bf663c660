#include "call/admission.h"

#include <algorithm>

#include "base/limits.h"

namespace th {

void Admission::note_backlog(FlowId flow, Duration wait) {
  Instant& until = busy_until_[flow];
  until = std::max(until, env_.loop.now() + wait);
}

Result<> Admission::admit(FlowId flow, Duration time_left, std::size_t running_calls) {
  if (running_calls >= env_.limits.running_calls) {
    return fail(Code::unavailable, "overloaded", "node {} is coordinating {} calls", env_.self, running_calls);
  }
  const auto busy = busy_until_.find(flow);
  if (busy == busy_until_.end()) return {};
  const Duration wait = busy->second - env_.loop.now();
  if (wait <= Duration{}) busy_until_.erase(busy);
  if (wait * 100 <= time_left * static_cast<std::int64_t>(env_.limits.backlog_percent)) return {};
  return fail(Code::unavailable, "overloaded", "this route has {} ms of work queued, too much for a deadline of {} ms",
              wait / 1ms, time_left / 1ms);
}

}  // namespace th
