#include "archive/standby/keeper.h"

#include "archive/image.h"
#include "archive/standby/sounding.h"
#include "base/log.h"
#include "base/metrics.h"
#include "catalog/standby.h"
#include "cluster/membership/changer.h"

namespace th::archive {
namespace {

using Stage = Standby::Stage;

constexpr Duration kTickInterval = 100ms;
constexpr Duration kRetryPause = 1s;
constexpr Duration kPurgeRetryPause = 5s;
constexpr Duration kLongestSilence = 60s;  // Of the store.
constexpr Duration kLongestVisit = 8s;
constexpr Duration kNotableLag = 10s;
// For how long a promotion without the archive bears with one that fails, or gives no byte.
constexpr Duration kPatienceWithout = 8s;

struct StandbyTime {
  static constexpr MessageKind kKind{905, Lane::calls};
  std::uint64_t catalog_version = 0;
  std::int64_t time_us = 0;
};

auto& lag_gauge(Env& env) {
  return env.metrics.gauge("standby_lag_seconds", "How far a standby is behind its primary.");
}

Result<BeginStandby> inspect(ObjectStore& store, const std::string& place, const Catalog& own) {
  const Label label = TH_TRY(read_label(store));
  if (label.cluster == own.cluster) return fail(Code::conflict, "own_archive", "it is this cluster's own archive");
  const std::optional<Span> span = later_span(TH_TRY(read_head(store)), Epoch());
  if (!span) return fail(Code::conflict, "unfinished", "it has no whole base yet");
  const Base base = TH_TRY(read<Base>(store, name_in(kBases, span->base)));
  if (base.groups.empty()) return fail(Code::corrupt, "bad_base", "its base lacks groups");
  const Catalog primary = TH_TRY(read_catalog(store, name_in(kBlocks, span->era), base.groups));
  TH_TRY(check_level_of(primary, own.level));
  if (primary.partitions != own.partitions) {
    return fail(Code::conflict, "partitions_differ",
                "a standby needs the {} partitions of its primary, and this cluster has {}", primary.partitions,
                own.partitions);
  }
  return BeginStandby{place, label.id, label.cluster, primary.partitions};
}

bool may_do_without_archive(const Standby& standby) { return is_being_promoted(standby) && !standby.awaits_primary; }

bool has_work(const Catalog& catalog) { return catalog.is_standby() || owes_purge(catalog); }

}  // namespace

StandbyKeeper::StandbyKeeper(Context context, Deployer& deployer, Opener open, HeaderFetcher fetch,
                             Fn<void(Done<Unheard>)> purge)
    : context_(context),
      deployer_(deployer),
      open_(std::move(open)),
      fetch_(std::move(fetch)),
      purge_(std::move(purge)),
      timer_(context.env.loop) {
  context.bus.on<StandbyTime>([this](NodeId /*from*/, const StandbyTime& heard) {
    context_.cluster.note_standby_time(heard.catalog_version, heard.time_us);
  });
  const auto wake = [this] {
    if (has_work(*context_.cluster.catalog()) && !timer_.pending()) timer_.start(0us, [this] { tick(); });
  };
  context.cluster.on_catalog(wake);
  lag_gauge(context.env).Set(0);
  wake();
}

void StandbyKeeper::begin(const std::string& place, ChangeOrigin origin, Done<Unheard> done) {
  const Result<Place> opened = open_(place);
  if (!opened) return done(std::unexpected(opened.error()));
  auto change = [this, place, origin = std::move(origin), done = std::move(done)](Result<BeginStandby> found) mutable {
    if (found) return context_.cluster.change(*std::move(found), std::move(done), std::move(origin));
    done(fail(Code::conflict, "bad_source", "node {} cannot follow {}: {}", context_.env.self, place,
              found.error().detail));
  };
  opened->run(
      context_.env,
      [place, own = context_.cluster.catalog()](ObjectStore& store) { return inspect(store, place, *own); },
      unless_hung<BeginStandby>(context_.env.loop, kLongestVisit, std::move(change)));
}

// The follower leaves the mark, once nothing can refuse the promotion any more.
void StandbyKeeper::promote(bool awaits_primary, ChangeOrigin origin, Done<Unheard> done) {
  const std::shared_ptr<const Catalog> catalog = context_.cluster.catalog();
  Catalog trial = *catalog;
  if (Result<> possible = apply_change(trial, AskPromotion{}); !possible)
    return done(std::unexpected(possible.error()));
  auto change = [this, awaits_primary, origin = std::move(origin),
                 done = std::move(done)](const Result<>& possible) mutable {
    if (!possible) return done(std::unexpected(possible.error()));
    if (origin.given_up && *origin.given_up) return done(fail(Code::unavailable, "timeout", "the client did not wait"));
    origin.arrived = context_.env.loop.now();
    context_.cluster.change(AskPromotion{awaits_primary}, std::move(done), std::move(origin));
  };
  if (!awaits_primary || !catalog->is_standby()) return change({});
  const Standby& standby = *catalog->standby;
  const Result<Place> opened = open_(standby.place);
  const Place place = opened ? *opened : Place(opened.error());
  const Successor own{standby.label, catalog->cluster};
  Result<Catalog> primary = primary_catalog(standby);
  if (is_being_promoted(standby) || !primary) return check_archive(context_.env, place, own, std::move(change));
  sound_primary(context_.env, fetch_, place, *std::move(primary), own, std::move(change));
}

void StandbyKeeper::tick() {
  const std::shared_ptr<const Catalog> catalog = context_.cluster.catalog();
  const Instant now = context_.env.loop.now();
  const bool leads = has_work(*catalog) && context_.replicas.leads(kCatalogGroup);
  const auto term = leads ? std::optional(context_.replicas.hint(kCatalogGroup).term) : std::nullopt;
  if (std::exchange(term_, term) != term) {
    follower_.reset();
    trouble_.clear();
    failed_at_.reset();
    retry_at_ = purge_at_ = now;
  }
  if (!catalog->is_standby()) follower_.reset();
  if (catalog->is_standby() && !may_do_without_archive(*catalog->standby)) {
    unasked_at_ = now;
    failed_at_.reset();
  }
  if (follower_) watch_follower();
  if (leads && catalog->is_standby() && !follower_ && now >= retry_at_) {
    follower_ = std::make_unique<Follower>(context_, deployer_, open_(catalog->standby->place), fetch_,
                                           std::bind_front(&StandbyKeeper::spread_time, this));
  }
  if (follower_ && gives_up_on_archive()) follower_->promote();
  if (leads) purge_if_due();
  const bool is_filling = catalog->is_standby() && catalog->restoring;
  const std::int64_t lag_us =
      catalog->is_standby() ? context_.env.loop.wall_us() - context_.cluster.standby_time_us() : 0;
  lag_gauge(context_.env).Set(is_filling ? std::numeric_limits<double>::infinity() : static_cast<double>(lag_us) / 1e6);
  if (has_work(*catalog)) timer_.start(kTickInterval, [this] { tick(); });
}

void StandbyKeeper::watch_follower() {
  const Connection& connection = follower_->connection();
  std::optional<Error> ending = connection.ending();
  if (connection.silence() > kLongestSilence) ending = {Code::io, "io", Place::kHangs};
  if (follower_->is_outdated()) return follower_.reset();
  const std::optional<Error> failure = ending ? ending : follower_->take_failure();
  if (!failure) return;
  if (trouble_ != failure->detail) log::warn("the standby is held up: {}", failure->detail);
  trouble_ = failure->detail;
  const Instant now = context_.env.loop.now();
  if (may_do_without_archive(*context_.cluster.catalog()->standby)) {
    // The time in which a link carried bytes before it broke is no part of its failure.
    const Instant since = std::max(retry_at_, is_of_link(*failure) ? connection.moved_at() : Instant());
    held_for_ = failed_at_ ? held_for_ + kRetryPause + (now - since) : 0us;
    failed_at_ = now;
  }
  retry_at_ = now + kRetryPause;
  if (ending) follower_.reset();
}

void StandbyKeeper::spread_time(std::int64_t time_us) {
  trouble_.clear();
  // A new follower takes the cuts since the stored cursor again, which is no progress.
  if (time_us > context_.cluster.standby_time_us()) failed_at_.reset();
  const Catalog& catalog = *context_.cluster.catalog();
  context_.cluster.note_standby_time(catalog.version, time_us);
  for (const NodeId node : catalog.current_nodes()) {
    if (node != context_.env.self) context_.bus.send(node, StandbyTime{catalog.version, time_us});
  }
}

bool StandbyKeeper::gives_up_on_archive() const {
  const Standby& standby = *context_.cluster.catalog()->standby;
  if (!may_do_without_archive(standby) || standby.stage < Stage::following || follower_->is_changing()) return false;
  const Duration silence = std::min(follower_->connection().silence(), context_.env.loop.now() - unasked_at_);
  return (failed_at_ && held_for_ >= kPatienceWithout) || silence >= kPatienceWithout;
}

// The logs of this cluster have the deleted rows, also if it has been filled again since.
void StandbyKeeper::purge_if_due() {
  const Catalog& catalog = *context_.cluster.catalog();
  const Epoch owed = catalog.standby->primary_purge;
  if (is_purging_ || catalog.restoring || !owes_purge(catalog) || context_.env.loop.now() < purge_at_) return;
  is_purging_ = true;
  auto end = [this](const Result<>& noted) {
    is_purging_ = false;
    purge_trouble_ = noted ? "" : noted.error().detail;
    purge_at_ = context_.env.loop.now() + kPurgeRetryPause;
  };
  purge_([this, owed, end](const Result<Unheard>& purged) {
    if (!purged) return end(std::unexpected(purged.error()));
    cluster::submit_command(context_.cluster.proposer(), NotePurge{owed}, context_.env.loop.now() + kPurgeRetryPause,
                            end);
  });
}

std::optional<ArchiveReport> StandbyKeeper::report() const {
  if (!term_ || !context_.cluster.catalog()->is_standby()) return std::nullopt;
  ArchiveReport report;
  report.following = follower_ && follower_->has_caught_up();
  report.trouble = trouble_;
  if (follower_ && !follower_->trouble().empty()) report.trouble = follower_->trouble();
  if (follower_ && follower_->connection().silence() > kNotableLag / 2) report.trouble = Place::kHangs;
  report.loss = purge_trouble_;
  if (context_.cluster.catalog()->restoring) return report;
  report.until_us = context_.cluster.standby_time_us();
  report.lag_us = std::max<std::int64_t>(context_.env.loop.wall_us() - *report.until_us, 0);
  return report;
}

std::vector<Problem> diagnose_standby(const Catalog& catalog, const std::optional<ArchiveReport>& report) {
  if (*catalog.has_handed_over) {
    return {{"critical", "This cluster has handed over to its standby",
             "It refuses all work for good. Stop it once `tallyhost promote` has ended there."}};
  }
  if (!catalog.is_standby() && owes_purge(catalog)) {
    return {{"warning", "The old primary's last purge has yet to reach this cluster's files",
             "It does so by itself, once every node answers. An archive then loses its earlier times."}};
  }
  if (!catalog.is_standby()) return {};
  if (!report) return {{"warning", "No node follows the archive", "It goes on once the catalog has a leader."}};
  std::vector<Problem> problems;
  const std::string cause = report->trouble.empty() ? "" : ": " + report->trouble;
  const std::string advice = fmt::format(
      "Every group needs a leader, every node must be able to read {}, and the primary must be writing it. If the "
      "primary is lost, run: tallyhost promote",
      catalog.standby->place);
  if (catalog.restoring) {
    problems.push_back({"critical", "The standby is being filled" + cause, "It refuses requests until it is whole."});
  } else if (Duration(report->lag_us) > kNotableLag) {
    problems.push_back({report->lag_us > catalog.lease.us ? "critical" : "warning",
                        fmt::format("The standby is {} seconds behind{}", Duration(report->lag_us) / 1s, cause),
                        advice});
  }
  if (owes_purge(catalog)) {
    problems.push_back({"warning",
                        "The primary's last purge has yet to reach the standby's files" +
                            (report->loss.empty() ? "" : ": " + report->loss),
                        "It does so by itself, once every node answers."});
  }
  return problems;
}

}  // namespace th::archive
