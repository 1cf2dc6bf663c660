#include "shard/host/dry_runs.h"

#include "base/check.h"
#include "base/metrics.h"
#include "shard/tree/habit.h"

namespace th {
namespace {

// A family with a hundredth of the orders is then met five times, which is enough to get its slices.
constexpr std::size_t kMostJobs = 512;
// Keeps the jobs within 2 MiB. Larger ones have long lists in their filters, and seldom repeat.
constexpr std::size_t kLargestJobBytes = 4_KiB;
// A host that has had no order for this long is not short of time.
constexpr Duration kJobsLast = 1min;
// A notice is repeated with each sweep, and a sweep that meets a dead node takes over a second.
constexpr Duration kNoticeLasts = 2s;
constexpr Duration kAskTimeout = 500ms;
// So that the rests have a length where the clock is too coarse to see the work.
constexpr Duration kLeastCost = 500us;
// Times as long as the job before it worked. A host at its peak has about a third of its time free.
constexpr int kRest = 2;
// After the first pass only the newest rows and windows are missing.
constexpr int kRestOnceWarm = 20;

}  // namespace

DryRuns::DryRuns(Env& env, Bus& bus, Runner runner)
    : env_(env),
      bus_(bus),
      runner_(std::move(runner)),
      rest_(env.loop),
      runs_(env.metrics.counter("dry_runs_total",
                                "Orders that ran again, to fill the caches before a planned change of leaders")) {
  bus.serve<AskRecentJobs>(
      [this](NodeId /*from*/, AskRecentJobs /*ask*/, Done<AskRecentJobs::Reply> reply) { reply(recent_jobs()); });
}

void DryRuns::note(const Bytes& job) {
  if (job.size() > kLargestJobBytes) return;
  if (noted_.size() == kMostJobs) noted_.pop_front();
  noted_.emplace_back(env_.loop.now(), job);
}

void DryRuns::forget() {
  noted_.clear();
  pass_.clear();
  deaf_until_ = env_.loop.now() + slices::kDeafAfterForgetting;
}

// The newest first.
std::vector<Bytes> DryRuns::recent_jobs() const {
  std::vector<Bytes> jobs;
  for (const auto& [when, job] : noted_ | std::views::reverse) {
    if (env_.loop.now() - when < kJobsLast) jobs.push_back(job);
  }
  return jobs;
}

bool DryRuns::prepare(std::vector<PartitionId> partitions, NodeId teacher) {
  const Instant now = env_.loop.now();
  if (partitions != partitions_ || now >= wanted_until_) {
    partitions_ = std::move(partitions);
    pass_.clear();
    warm_ = false;
  }
  teacher_ = teacher;
  wanted_until_ = now + kNoticeLasts;
  if (!std::exchange(running_, true)) begin_pass();
  return !warm_;
}

void DryRuns::begin_pass() {
  const auto begin = [this](std::vector<Bytes> jobs) {
    pass_ = std::move(jobs);
    if (!pass_.empty()) return run_next();
    running_ = false;
    warm_ = true;
  };
  std::vector<Bytes> own = recent_jobs();
  if (!own.empty() || !teacher_) return begin(std::move(own));
  bus_.ask(teacher_, AskRecentJobs{}, kAskTimeout, [this, begin](Result<AskRecentJobs::Reply> theirs) {
    begin(theirs && env_.loop.now() >= deaf_until_ ? *std::move(theirs) : std::vector<Bytes>());
  });
}

void DryRuns::run_next() {
  if (env_.loop.now() >= wanted_until_) {
    running_ = false;
    return pass_.clear();
  }
  if (pass_.empty()) return begin_pass();
  TH_PROBE("order_ran_dry");
  runs_.Increment();
  runner_(pass_.back(), partitions_, [this](Duration worked) {
    if (!pass_.empty()) {
      pass_.pop_back();
      warm_ = warm_ || pass_.empty();
    }
    rest_.start((warm_ ? kRestOnceWarm : kRest) * std::max(worked, kLeastCost), [this] { run_next(); });
  });
}

}  // namespace th
