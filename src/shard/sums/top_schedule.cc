#include "shard/sums/top_schedule.h"

namespace th::sums {
namespace {

constexpr Duration kLeastGap = 500ms;
constexpr int kMostDoublings = 10;
constexpr int kLeastUnitsOfAGap = 8;
constexpr int kMostUnitsOfAGap = 40;
constexpr int kUnitsOfAnOldEdition = 8;

}  // namespace

std::optional<TopAudit::Scope> AuditSchedule::take_due(const std::vector<abi::Rank>& ranks, List list, Instant now) {
  const bool is_outdated = list == List::outdated && now >= next_renewal_;
  const bool is_whole = list == List::none || is_outdated || now >= next_whole_ || ranks != ranks_;
  if (now < next_attempt_ || (!is_whole && (list == List::common || now < next_recent_))) return std::nullopt;
  const bool has_longer_ranks = !ranks_.empty() && ranks != ranks_;
  const bool is_new_filter = ranks_.empty() && !are_sums_made_;
  next_attempt_ = now + kLeastGap * (1 << std::min(failures_++, kMostDoublings));
  return TopAudit::Scope{.job = {.ranks = ranks},
                         .is_borrowed = list == List::common,
                         .is_recent = !is_whole,
                         .is_outdated = is_outdated,
                         // Calls scan, or hosts make sums that they may have to make again.
                         .is_urgent = list == List::none || (list == List::common ? is_new_filter : has_longer_ranks)};
}

void AuditSchedule::on_verdict(const TopAudit& audit, bool has_changed, Instant now) {
  failures_ = 0;
  next_attempt_ = now + kLeastGap;
  next_recent_ = now + unit_;
  if (has_changed) std::tie(has_changed_, changed_at_) = std::pair(true, now);
  if (audit.scope().is_outdated) next_renewal_ = now + unit_;
  if (audit.scope().is_recent) return;
  // A small table is cheap to audit, and may soon be quite another.
  const Duration least = audit.is_table_small() ? kLeastGap : kLeastUnitsOfAGap * unit_;
  gap_ = std::max(least, std::min(2 * gap_, kMostUnitsOfAGap * unit_));
  next_whole_ = now + gap_;
  ranks_ = audit.scope().job.ranks;
}

bool AuditSchedule::needs_old_editions(Instant now) const { return now < changed_at_ + kUnitsOfAnOldEdition * unit_; }

}  // namespace th::sums
