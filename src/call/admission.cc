#include "call/admission.h"

#include <algorithm>
#include <cmath>

#include "base/limits.h"
#include "base/metrics.h"

namespace th {
namespace {

constexpr Duration kSpan = 250ms;
constexpr Duration kRefusing = 400ms;  // How long after a refusal a flow counts as overloaded.
constexpr Duration kLessonLife = 2s;
constexpr Duration kSettling = 2s;
constexpr double kSurgeFactor = 2;
constexpr int kFastestGrowth = 3;  // Of a queue in a surge, against the time that it has lasted.
constexpr double kPlannedInSurgePercent = 70;
constexpr double kRunning = 0.65;  // Of a deadline: the mean time of calls on a loop without rest.
constexpr double kRunningInSurge = 0.2;
constexpr double kPlannedPercent = 90;   // Of a deadline.
constexpr double kTellingPercent = 10;   // Calls behind a shorter wait say little about those behind a long one.
constexpr double kHeavyShedding = 0.25;  // From this share of refusals on, only the drawn limit counts.
constexpr double kFewCalls = 16;         // Added to the calls offered, so that one refusal is no large share.
constexpr std::size_t kRememberedFlows = 4096;

double percent_of(Duration part, Duration whole) {
  return 100.0 * static_cast<double>(part.count()) / static_cast<double>(std::max<std::int64_t>(whole.count(), 1));
}

}  // namespace

void Admission::Reports::age(Instant now) {
  if (now - span_start_ < kSpan) return;
  const bool next_span = now - span_start_ < 2 * kSpan;
  earlier_busy_until_ = next_span ? busy_until_ : Instant{};
  span_start_ = next_span ? span_start_ + kSpan : now;
  busy_until_ = {};
}

void Admission::Reports::note(Instant now, Duration wait) {
  age(now);
  busy_until_ = std::max(busy_until_, now + wait);
}

Duration Admission::Reports::wait(Instant now) {
  age(now);
  return std::max({busy_until_, earlier_busy_until_, now}) - now;
}

void Admission::Fading::add(Instant now) {
  count_ = count(now) + 1;
  at_ = now;
}

double Admission::Fading::count(Instant now) const { return count_ * std::exp(-percent_of(now - at_, life_) / 100); }

double Admission::Fading::rate_s(Instant now) const {
  return count(now) / std::chrono::duration<double>(life_).count();
}

Admission::Admission(Env& env) : env_(env) {
  for (std::size_t cause = 0; const char* name : {"running_calls", "backlog", "loop", "early_retry"}) {
    refusals_[cause++] =
        &env.metrics.counter("coordinator_refusals_total", "Calls refused as overloaded, by cause", {{"cause", name}});
  }
}

void Admission::count(Cause cause) const { refusals_[std::to_underlying(cause)]->Increment(); }

void Admission::note_backlog(const Backlog& backlog) {
  Flow& flow = flows_[backlog.flow];
  flow.lasting.note(env_.loop.now(), Duration(backlog.wait_us));
  flow.queued.note(env_.loop.now(), Duration(std::max(backlog.wait_us, backlog.queued_us)));
}

void Admission::note_new_group() { no_surge_until_ = env_.loop.now() + kSettling; }

Result<> Admission::check_room(std::size_t running_calls) const {
  if (running_calls < env_.limits.running_calls) return {};
  count(Cause::running_calls);
  return fail(Code::unavailable, "overloaded", "node {} is coordinating {} calls", env_.self, running_calls);
}

bool Admission::must_give_way(const Applicant& call) const {
  const Instant now = env_.loop.now();
  const auto flow = flows_.find(call.flow);
  return flow != flows_.end() && now < flow->second.refusing_until && early_retries_.is_early(call.identity, now);
}

Result<Admission::Pass> Admission::admit(const Applicant& call) {
  const Instant now = env_.loop.now();
  if (must_give_way(call)) {
    count(Cause::early_retry);
    return std::unexpected(EarlyRetries::refusal());
  }
  if (flows_.size() > kRememberedFlows) std::erase_if(flows_, [](const auto& one) { return one.second.running == 0; });
  Flow& flow = flows_[call.flow];
  offered_.add(now);
  flow.offered.add(now);
  Result<Duration> wait = check_load(flow, call);
  if (wait) {
    admitted_.add(now);
    ++flow.running;
    return Pass{call.flow, now, call.time_left, *wait};
  }
  early_retries_.note_refusal(call.identity, now);
  flow.refused.add(now);
  flow.refusing_until = now + kRefusing;
  return std::unexpected(std::move(wait).error());
}

Result<Duration> Admission::check_load(Flow& flow, const Applicant& call) {
  TH_TRY(check_room(call.running_calls));
  const Instant now = env_.loop.now();
  const bool surge = now >= no_surge_until_ && offered_.rate_s(now) > kSurgeFactor * admitted_.rate_s(now);
  const Duration lasting = flow.lasting.wait(now);
  const Duration wait = surge ? std::min(flow.queued.wait(now), kFastestGrowth * lasting) : lasting;
  if (wait > Duration{} && percent_of(wait, call.time_left) > allowed_percent(flow, surge)) {
    count(Cause::backlog);
    return fail(Code::unavailable, "overloaded",
                "this route has {} ms of work queued, too much for a deadline of {} ms", wait / 1ms,
                call.time_left / 1ms);
  }
  if (loop_has_room(flow, call.time_left, surge)) return wait;
  count(Cause::loop);
  return fail(Code::unavailable, "overloaded", "node {} is coordinating all the calls that it can", env_.self);
}

bool Admission::loop_has_room(const Flow& flow, Duration time_left, bool surge) {
  const Instant now = env_.loop.now();
  if (!unrest_.check(now, env_.loop.rested())) return true;
  const double allowed_s = std::chrono::duration<double>(time_left).count() * (surge ? kRunningInSurge : kRunning);
  return static_cast<double>(flow.running) < kFewCalls + flow.ended.rate_s(now) * allowed_s;
}

double Admission::allowed_percent(const Flow& flow, bool surge) {
  const Instant now = env_.loop.now();
  const auto low = static_cast<double>(env_.limits.backlog_percent);
  const double high = std::max(low, static_cast<double>(env_.limits.burst_backlog_percent));
  const double other = now - flow.other_at < kLessonLife ? flow.other_percent : 0;
  const double limit = std::clamp((surge ? low : kPlannedPercent) - other, low, high);
  if (now >= flow.refusing_until) return limit;
  const double shed = flow.refused.count(now) / (flow.offered.count(now) + kFewCalls);
  const double luck = static_cast<double>(env_.loop.random() % 101) / 100;
  const double drawn = surge ? std::clamp(kPlannedInSurgePercent - other, low, high) * std::lerp(0.2, 0.7, luck)
                             : limit * std::lerp(0.7, 1.0, luck);
  return std::lerp(limit, drawn, std::min(shed / kHeavyShedding, 1.0));
}

// Rises quickly and falls slowly, and so follows the slower calls.
void Admission::note_end(const Pass& pass) {
  const Instant now = env_.loop.now();
  Flow& flow = flows_.at(pass.flow);
  --flow.running;
  flow.ended.add(now);
  if (percent_of(pass.wait, pass.time_left) < kTellingPercent) return;
  if (now - std::exchange(flow.other_at, now) >= kLessonLife) flow.other_percent = 0;
  const double gap = percent_of(now - pass.at - pass.wait, pass.time_left) - flow.other_percent;
  flow.other_percent += gap / (gap > 0 ? 8 : 128);
}

}  // namespace th
