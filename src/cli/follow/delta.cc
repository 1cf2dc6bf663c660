// Follows a Delta table by updating its mirror whenever its log changes. The feed's record only has the lag.

#include <absl/time/clock.h>

#include "cli/follow/folder.h"
#include "cli/load/delta_mirror.h"

namespace th::follow {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPause = 100ms;
// A copy reads the whole table, and leaves calls with cold caches.
constexpr Duration kBetweenCopies = 1min;

class DeltaFollower {
 public:
  DeltaFollower(Follower& follower, std::string root) : follower_(follower), root_(std::move(root)) {}

  Result<load::DeltaUpdate> plan() {
    return load::DeltaUpdate::plan(follower_.client(), follower_.table(), root_, loading_of(follower_.options()),
                                   follower_.owes_copy());
  }

  Result<> run() {
    seen_.reset();
    for (Clock::time_point reported; !is_stopping(); pause_for(kPause)) {
      const std::int64_t began_us = absl::ToUnixMicros(absl::Now());
      if (has_changed()) TH_TRY(update());
      if (Clock::now() - reported < kReportInterval) continue;
      FeedState state = follower_.state();
      if (!is_waiting_) {
        state.current_us = began_us;
        state.copying = false;
      }
      TH_TRY(follower_.save(std::move(state)));
      reported = Clock::now();
    }
    return {};
  }

 private:
  struct Seen {
    fs::file_time_type time;  // Of the log's folder. It is coarse.
    std::uint64_t next_version = 0;
  };

  fs::file_time_type time_of_log() const {
    std::error_code ignored;
    return fs::last_write_time(root_ + "/_delta_log", ignored);
  }

  bool has_changed() const {
    if (is_waiting_) return Clock::now() >= next_copy_;
    std::error_code ignored;
    return !seen_ || seen_->time != time_of_log() ||
           fs::exists(fmt::format("{}/_delta_log/{:020}.json", root_, seen_->next_version), ignored);
  }

  Result<> update() {
    const fs::file_time_type time = time_of_log();
    TH_TRY(follower_.save(follower_.state()));  // It fails if the new commits may be for other columns.
    const load::DeltaUpdate update = TH_TRY(plan());
    is_waiting_ = update.is_copy() && Clock::now() < next_copy_;
    if (is_waiting_) return {};
    const std::uint64_t version = TH_TRY(update.is_copy() ? copy() : apply(update, follower_));
    seen_ = {time, version + 1};
    return {};
  }

  Result<std::uint64_t> copy() {
    next_copy_ = std::max(next_copy_, Clock::now() - kBetweenCopies) + kBetweenCopies;
    Follower stage = TH_TRY(follower_.begin_copy());
    const load::DeltaUpdate update = TH_TRY(plan());
    if (!update.is_copy()) return fail(Code::unavailable, kSourceChanged, "{} has changed meanwhile", root_);
    const std::uint64_t version = TH_TRY(apply(update, stage));
    TH_TRY(follower_.swap(std::move(stage)));
    return version;
  }

  static Result<std::uint64_t> apply(const load::DeltaUpdate& update, Follower& follower) {
    FeedState state = follower.state();
    const auto see = [&](load::CheckedFile& file, std::uint64_t passed_rows) {
      return note_rows(follower, file, passed_rows, state);
    };
    Result<load::Totals> totals = update.apply(follower.client(), follower.table(), see);
    if (!totals && totals.error().reason == kSourceChanged) totals.error().code = Code::unavailable;
    std::ignore = TH_TRY(totals);
    TH_TRY(follower.save(std::move(state)));
    return update.version();
  }

  Follower& follower_;
  const std::string root_;
  std::optional<Seen> seen_;
  Clock::time_point next_copy_;
  bool is_waiting_ = false;  // For that time.
};

}  // namespace

Result<> follow_delta(const Options& options, const std::string& root) {
  Follower follower = TH_TRY(Follower::open(options, load::mirror_name(root)));
  DeltaFollower delta(follower, root);
  std::ignore = TH_TRY(delta.plan());  // A start that is refused leaves no record.
  TH_TRY(follower.take_over());
  fmt::print(stderr, "Following the Delta table {}.\n", root);
  follower.begin_with_a_copy();
  return follower.keep_trying([&] { return delta.run(); });
}

}  // namespace th::follow
