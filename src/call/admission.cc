#include "call/admission.h"

#include <algorithm>

#include "base/limits.h"

namespace th {
namespace {

constexpr Duration kSpan = 250ms;

}  // namespace

Admission::Reports& Admission::reports_of(FlowId flow) {
  Reports& reports = reports_[flow];
  const Instant now = env_.loop.now();
  const Duration age = now - reports.span_start;
  if (age >= 2 * kSpan) return reports = {now};
  if (age >= kSpan) reports = {reports.span_start + kSpan, {}, reports.busy_until};
  return reports;
}

void Admission::note_backlog(FlowId flow, Duration wait) {
  Instant& until = reports_of(flow).busy_until;
  until = std::max(until, env_.loop.now() + wait);
}

Result<> Admission::check_room(std::size_t running_calls) const {
  if (running_calls < env_.limits.running_calls) return {};
  return fail(Code::unavailable, "overloaded", "node {} is coordinating {} calls", env_.self, running_calls);
}

Result<> Admission::admit(FlowId flow, Duration time_left, std::size_t running_calls) {
  TH_TRY(check_room(running_calls));
  TH_TRY(check_backlog(flow, time_left));
  if (throttle_.admit(env_.loop.now(), env_.loop.rested())) return {};
  return fail(Code::unavailable, "overloaded", "node {} is coordinating all the calls that it can", env_.self);
}

Result<> Admission::check_backlog(FlowId flow, Duration time_left) {
  if (!reports_.contains(flow)) return {};
  const Reports& reports = reports_of(flow);
  const Duration wait = std::max(reports.busy_until, reports.earlier_busy_until) - env_.loop.now();
  if (wait <= Duration{}) {
    reports_.erase(flow);
    return {};
  }
  if (wait * 100 <= time_left * static_cast<std::int64_t>(env_.limits.backlog_percent)) return {};
  return fail(Code::unavailable, "overloaded", "this route has {} ms of work queued, too much for a deadline of {} ms",
              wait / 1ms, time_left / 1ms);
}

}  // namespace th
