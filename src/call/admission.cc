#include "call/admission.h"

#include <algorithm>

#include "base/limits.h"

namespace th {
namespace {

constexpr Duration kSpan = 250ms;
constexpr Duration kBurst = 1s;
constexpr Duration kRefusing = 400ms;  // How long after a refusal a flow counts as overloaded.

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

bool Admission::must_give_way(const Applicant& call) const {
  const Instant now = env_.loop.now();
  const auto strain = strains_.find(call.flow);
  return strain != strains_.end() && now < strain->second.refusing_until && early_retries_.is_early(call.identity, now);
}

Duration Admission::hold(const Applicant& call) const {
  // Those who wait must leave room for new calls.
  if (2 * call.running_calls >= env_.limits.running_calls || !must_give_way(call)) return {};
  return std::min(call.time_left, EarlyRetries::kRetryAfter) / 2;
}

Result<> Admission::admit(const Applicant& call) {
  const Instant now = env_.loop.now();
  if (must_give_way(call)) {
    early_retries_.note_refusal(call.identity, now);
    return fail(Code::unavailable, "overloaded", "this route is overloaded, and the retry came before Retry-After");
  }
  Result<> admitted = check_load(call);
  if (!admitted) {
    early_retries_.note_refusal(call.identity, now);
    strains_[call.flow].refusing_until = now + kRefusing;
  }
  return admitted;
}

Result<> Admission::check_load(const Applicant& call) {
  TH_TRY(check_room(call.running_calls));
  TH_TRY(check_backlog(call.flow, call.time_left));
  if (throttle_.admit(env_.loop.now(), env_.loop.rested())) return {};
  return fail(Code::unavailable, "overloaded", "node {} is coordinating all the calls that it can", env_.self);
}

// With one threshold, an overloaded flow would take all calls and then none, and overshoot while reports travel. So
// once it refuses, each call draws a lower one, and the share that is admitted falls smoothly as the backlog grows.
std::uint64_t Admission::allowed_percent(Strain& strain, bool strained) {
  const Instant now = env_.loop.now();
  const std::uint64_t usual = env_.limits.backlog_percent;
  const bool refusing = now < strain.refusing_until;
  if (strained && !refusing && now >= strain.lasts_until) strain.burst_until = now + kBurst;
  if (strained || refusing) strain.lasts_until = now + kBurst;
  if (refusing) return usual / 5 + env_.loop.random() % (usual / 2 + 1);
  return now < strain.burst_until ? std::max(usual, env_.limits.burst_backlog_percent) : usual;
}

Result<> Admission::check_backlog(FlowId flow, Duration time_left) {
  if (!reports_.contains(flow)) return {};
  const Reports& reports = reports_of(flow);
  const Instant now = env_.loop.now();
  const Duration wait = std::max(reports.busy_until, reports.earlier_busy_until) - now;
  if (wait <= Duration{}) {
    reports_.erase(flow);
    return {};
  }
  const auto within = [&](std::uint64_t percent) {
    return wait * 100 <= time_left * static_cast<std::int64_t>(percent);
  };
  if (within(allowed_percent(strains_[flow], !within(env_.limits.backlog_percent)))) return {};
  return fail(Code::unavailable, "overloaded", "this route has {} ms of work queued, too much for a deadline of {} ms",
              wait / 1ms, time_left / 1ms);
}

}  // namespace th
