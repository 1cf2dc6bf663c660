#include "archive/standby/promotion.h"

namespace th::archive {
namespace {

// A primary that is alive answers the mark within this time: across a failover, or with two requests of 6 s each.
constexpr Duration kLeastSilence = 15s;
constexpr Duration kMostSilence = 60s;
constexpr Duration kLongestBlink = 3s;  // What the time between two readings counts for at most.
constexpr Duration kPauseCountsFor = 10min;

}  // namespace

void Promotion::Watch::extend(Instant now) {
  if (now > until) length += std::min<Duration>(now - std::exchange(until, now), kLongestBlink);
}

void Promotion::note_head(const Stretch& stretch, Instant began, Instant ended, bool is_asked) {
  if (is_asked && !goal_) goal_ = stretch.latest;
  if (unheard_) unheard_->extend(began);
  if (std::exchange(written_, stretch.written) == stretch.written) {
    if (silence_) silence_->extend(began);
    same_until_ = began;
    return;
  }
  if (const Duration pause = same_until_ - written_by_; pause > longest_pause_ || ended - paused_at_ > kPauseCountsFor)
    std::tie(longest_pause_, paused_at_) = std::pair(pause, ended);
  written_by_ = same_until_ = ended;
  if (silence_) silence_ = {ended};
}

Duration Promotion::silence_of_the_dead() const { return std::clamp(2 * longest_pause_, kLeastSilence, kMostSilence); }

Result<Promotion::Step> Promotion::next(const Stretch& stretch, const Catalog& primary, bool awaits_primary) const {
  if (!goal_ || !stretch.end || !(stretch.is_latest || stretch.end->point.epoch >= *goal_)) return Step::read_on;
  if (!awaits_primary) return Step::end;
  if (!silence_) return Step::ask_primary;
  if (!stretch.is_latest) return Step::read_on;
  const std::optional<Epoch> last_write = stretch.marks.handed_over;
  if (last_write && *last_write <= stretch.end->point.epoch) return Step::end_with_all;
  const bool has_stopped = last_write || *primary.has_handed_over;
  if (stretch.marks.is_stopped && !has_stopped) return archive_stopped();
  if (silence_->length < silence_of_the_dead()) {
    if (primary.level >= kStandbyLevel) return Step::read_on;
    return fail(Code::unavailable, "old_primary", "the primary is too old to hand over, and must be stopped");
  }
  if (!has_stopped && unheard_ && unheard_->length < kLeastSilence) {
    return fail(Code::unavailable, "primary_unreached",
                "the primary still runs, but has yet to answer through the archive; mend its link, or stop it");
  }
  if (!has_stopped) return Step::end;
  return fail(Code::unavailable, "archive_behind",
              "the primary has handed over, but its last writes have yet to reach the archive");
}

}  // namespace th::archive
