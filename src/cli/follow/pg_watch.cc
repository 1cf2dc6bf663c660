#include "cli/follow/pg_watch.h"

namespace th::follow {
namespace {

// With thousands of partitions a look is slow, and then those without a batch take this share of the time at most.
constexpr int kTimesIdle = 10;
constexpr Duration kLongestGap = 5s;
constexpr Duration kLongestVisibilityPause = 100ms;
constexpr std::size_t kMostMoments = 100'000;

}  // namespace

Result<PgWatch> PgWatch::open(const std::string& url, const PgTable& table, const Schema& schema, PgMirror& mirror,
                              Aim aim) {
  auto connection = std::make_unique<PgConnection>(TH_TRY(PgConnection::open(url, PgConnection::Use::only_sql)));
  const PgCatalog catalog = TH_TRY(PgCatalog::open(*connection, table, mirror.publication));
  PgWatch watch(std::move(connection), catalog, schema, mirror, aim);
  TH_TRY(watch.look());
  return watch;
}

Result<> PgWatch::check_catalog() {
  PgLook now = TH_TRY(catalog_.look());
  if (now.server_start != mirror_->server_start) return server_restarted();
  if (only_completes() && !mirror_->past.is_left_out()) {
    mirror_->past->put_into(now);
  } else {
    TH_TRY((only_completes() ? judge_columns : judge_look)(mirror_->catalog, now, *schema_));
  }
  if (!only_completes())
    mirror_->catalog = PgCatalogHash::of(now, *schema_, PgColumns::match(*schema_, now, mirror_->catalog.numbers));
  last_ = std::move(now);
  std::erase_if(unseen_, [this](std::uint32_t transaction) { return last_.covers(transaction); });
  return {};
}

Result<> PgWatch::look() {
  const Clock::time_point began = Clock::now();
  TH_TRY(check_catalog());
  if (moments_.size() == kMostMoments) moments_.pop_back();
  if (!last_.is_being_altered && !only_completes()) moments_.push_back({last_.flushed, last_.time_us});
  const auto took = std::chrono::duration_cast<Duration>(Clock::now() - began);
  due_ = began + std::clamp(kTimesIdle * took, kReportInterval / 2, took + kLongestGap);
  return {};
}

void PgWatch::expect(std::uint32_t transaction) {
  if (!last_.covers(transaction) && (unseen_.empty() || unseen_.back() != transaction)) unseen_.push_back(transaction);
}

Result<> PgWatch::see_expected() {
  for (Duration pause = 1ms; !unseen_.empty(); pause = std::min(2 * pause, kLongestVisibilityPause)) {
    TH_TRY(check_catalog());
    if (!unseen_.empty()) pause_for(pause);
  }
  return {};
}

Result<> PgWatch::explain(const Result<>& outcome) {
  if (outcome || outcome.error().retryable()) return outcome;
  TH_TRY(see_expected());
  TH_TRY(check_catalog());
  return outcome;
}

Result<bool> PgWatch::is_awaited(const PgConnection& holder) {
  return connection_->has_row("pg_locks WHERE CASE WHEN NOT granted THEN {} = ANY(pg_blocking_pids(pid)) END",
                              holder.pid());
}

std::optional<std::int64_t> PgWatch::reach(Lsn lsn) {
  std::optional<std::int64_t> time_us;
  for (; !moments_.empty() && moments_.front().flushed <= lsn; moments_.pop_front()) time_us = moments_.front().time_us;
  return time_us;
}

}  // namespace th::follow
