#include "archive/standby/keeper.h"

#include "archive/image.h"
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
// A primary that is alive writes its archive within this time, also across a failover.
constexpr Duration kSilenceOfTheDead = 8s;
// And it hands over within this, unless it is of an earlier release or lacks a leader.
constexpr Duration kLongestHandover = 20s;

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

Result<> ask_to_hand_over(ObjectStore& store, const Successor& own) {
  std::ignore = TH_TRY(read_followed_head(store, own.label));
  const std::optional<Successor> first = TH_TRY(read_mark<Successor>(store, kSuccessorName, own.label));
  if (first && first->cluster != own.cluster)
    return fail(Code::conflict, "other_successor", "another standby has been promoted from it");
  return write(store, kSuccessorName, own);
}

}  // namespace

StandbyKeeper::StandbyKeeper(Context context, Deployer& deployer, Opener open, Fn<void(Done<Unheard>)> purge)
    : context_(context),
      deployer_(deployer),
      open_(std::move(open)),
      purge_(std::move(purge)),
      timer_(context.env.loop) {
  context.bus.on<StandbyTime>([this](NodeId /*from*/, const StandbyTime& heard) {
    context_.cluster.note_standby_time(heard.catalog_version, heard.time_us);
  });
  const auto wake = [this] {
    if (context_.cluster.catalog()->is_standby() && !timer_.pending()) timer_.start(0us, [this] { tick(); });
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

void StandbyKeeper::promote(bool awaits_primary, ChangeOrigin origin, Done<Unheard> done) {
  // The primary must not stop for a promotion that is refused.
  Catalog trial = *context_.cluster.catalog();
  if (Result<> possible = apply_change(trial, AskPromotion{}); !possible)
    return done(std::unexpected(possible.error()));
  auto change = [this, awaits_primary, origin = std::move(origin),
                 done = std::move(done)](const Result<>& asked) mutable {
    if (asked) return context_.cluster.change(AskPromotion{awaits_primary}, std::move(done), std::move(origin));
    done(fail(
        Code::conflict, "archive_unreached",
        "the primary cannot be told through its archive: {}; make sure that it is stopped, and give --without-archive",
        asked.error().detail));
  };
  if (!awaits_primary || !trial.is_standby()) return change({});
  const Result<Place> opened = open_(trial.standby->place);
  if (!opened) return change(std::unexpected(opened.error()));
  opened->run(
      context_.env,
      [own = Successor{trial.standby->label, trial.cluster}](ObjectStore& store) {
        return ask_to_hand_over(store, own);
      },
      unless_hung<void>(context_.env.loop, kLongestVisit, std::move(change)));
}

void StandbyKeeper::tick() {
  const std::shared_ptr<const Catalog> catalog = context_.cluster.catalog();
  const Instant now = context_.env.loop.now();
  const bool leads = catalog->is_standby() && context_.replicas.leads(kCatalogGroup);
  const auto term = leads ? std::optional(context_.replicas.hint(kCatalogGroup).term) : std::nullopt;
  if (std::exchange(term_, term) != term) {
    follower_.reset();
    trouble_.clear();
    retry_at_ = purge_at_ = heard_at_ = now;
  }
  if (catalog->standby->stage < Stage::asked) asked_at_.reset();
  if (catalog->standby->stage >= Stage::asked && !asked_at_) asked_at_ = now;
  if (follower_) watch_follower();
  if (leads && !follower_ && now >= retry_at_) {
    follower_ = std::make_unique<Follower>(context_, deployer_, open_(catalog->standby->place),
                                           std::bind_front(&StandbyKeeper::spread_time, this));
  }
  if (follower_ && may_promote()) follower_->promote();
  if (leads) purge_if_due();
  const bool is_filling = catalog->is_standby() && catalog->restoring;
  const std::int64_t lag_us =
      catalog->is_standby() ? context_.env.loop.wall_us() - context_.cluster.standby_time_us() : 0;
  lag_gauge(context_.env).Set(is_filling ? std::numeric_limits<double>::infinity() : static_cast<double>(lag_us) / 1e6);
  if (catalog->is_standby()) timer_.start(kTickInterval, [this] { tick(); });
}

void StandbyKeeper::watch_follower() {
  heard_at_ = std::max(heard_at_, follower_->heard_at());
  const Connection& connection = follower_->connection();
  std::optional<Error> ending = connection.ending();
  if (connection.silence() > kLongestSilence) ending = {Code::io, "io", Place::kHangs};
  if (follower_->is_outdated()) return follower_.reset();
  if (!ending) return;
  if (trouble_ != ending->detail) log::warn("the standby is held up: {}", ending->detail);
  trouble_ = ending->detail;
  retry_at_ = context_.env.loop.now() + kRetryPause;
  follower_.reset();
}

void StandbyKeeper::spread_time(std::int64_t time_us) {
  trouble_.clear();
  const Catalog& catalog = *context_.cluster.catalog();
  context_.cluster.note_standby_time(catalog.version, time_us);
  for (const NodeId node : catalog.current_nodes()) {
    if (node != context_.env.self) context_.bus.send(node, StandbyTime{catalog.version, time_us});
  }
}

bool StandbyKeeper::may_promote() const {
  if (!asked_at_ || follower_->is_changing()) return false;
  const Instant now = context_.env.loop.now();
  const bool is_current = follower_->current_at() >= asked_at_;
  const bool is_silent = now - heard_at_ >= kSilenceOfTheDead;
  if (!is_current) return is_silent && now - *asked_at_ >= kSilenceOfTheDead;
  return follower_->has_all() || !context_.cluster.catalog()->standby->awaits_primary || is_silent ||
         now - *asked_at_ >= kLongestHandover;
}

// The logs of this cluster have the deleted rows, also if it has been filled again since.
void StandbyKeeper::purge_if_due() {
  const Catalog& catalog = *context_.cluster.catalog();
  const Epoch owed = catalog.standby->primary_purge;
  if (is_purging_ || catalog.restoring || owed <= *catalog.last_purge || context_.env.loop.now() < purge_at_) return;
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
  if (!term_) return std::nullopt;
  ArchiveReport report;
  report.following = follower_ && follower_->current_at().has_value();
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
  if (catalog.standby->primary_purge > *catalog.last_purge) {
    problems.push_back({"warning",
                        "The primary's last purge has yet to reach the standby's files" +
                            (report->loss.empty() ? "" : ": " + report->loss),
                        "It does so by itself, once every node answers."});
  }
  return problems;
}

}  // namespace th::archive
