#include "archive/archiver.h"

#include "archive/standby/handover.h"
#include "archive/writer.h"
#include "base/log.h"
#include "base/metrics.h"
#include "cluster/routing/ask_all.h"

namespace th::archive {
namespace {

constexpr Duration kTickInterval = 200ms;
constexpr Duration kRetryPause = 1s;
// A failover can oust two writers. After that the rival is another cluster, whose next pause must not cost it the
// archive.
constexpr unsigned kMostOusted = 2;
constexpr Duration kAskTimeout = 5s;
constexpr Duration kCheckInterval = 10s;  // Each check costs each of the catalog's other nodes a read of the label.
constexpr Duration kLongestVisit = 6s;
constexpr Duration kLongestSilence = 60s;  // Of the store, in which even a slow one takes the largest segment.
constexpr Duration kNotableLag = 10s;      // Ten rounds, and longer than a failover.
constexpr Duration kHoldInterval = 2s;     // Far less than the nodes wait for a reader's next round.
constexpr Duration kLongestHold = 45s;     // For a store that stalls or fails. A load bears with refusals for longer.
constexpr std::uint64_t kLeastOfASlowRound = 256_KiB;  // More than refused requests move.
constexpr Duration kLongestBase = 24h;
constexpr Duration kLossShownFor = 24h;  // A new base may be whole before anyone has looked.
constexpr const char* kAdviceOnALostPlace =
    "; bring the archive back there, or run `tallyhost archive stop --abandon` and start a new one";
constexpr const char* kPaused =
    "it is paused, as this may be a copy of a cluster whose data folders were adopted with --original-is-gone";

// A new keeper learns how far the archive goes only from its head.
bool is_lag_unknown(const ArchiveReport& report) { return !report.until_us; }

// Has a node label the place, or only look for the label.
struct VisitArchive {
  static constexpr MessageKind kKind{901, Lane::bulk};
  using Reply = void;
  std::string place;
  bool claims = false;
};

struct StartOver {
  static constexpr MessageKind kKind{902, Lane::calls};
  using Reply = void;
};

std::unexpected<Error> out_of_reach(std::string_view why) {
  return fail(Code::unavailable, "archive_unreached", "the archive cannot be purged: {}", why);
}

std::vector<Problem> diagnose_lag(const Catalog& catalog, const std::optional<ArchiveReport>& report) {
  if (!report) return {{"warning", "No node keeps the archive", "It goes on once the catalog has a leader."}};
  if (*report->is_paused) {
    return {
        {"critical", "The archive is not being written: " + report->trouble,
         fmt::format("If the original cluster is gone for good, run: tallyhost archive start {}. If this is a copy, "
                     "run: tallyhost archive stop --abandon",
                     catalog.archive)}};
  }
  const bool is_stuck = is_lag_unknown(*report) && !report->trouble.empty();
  if (!is_stuck && Duration(report->lag_us) <= kNotableLag) return {};
  const std::string what = is_lag_unknown(*report)
                               ? "The archive is an unknown number of seconds behind"
                               : fmt::format("The archive is {} seconds behind", Duration(report->lag_us) / 1s);
  if (!report->trouble.empty()) {
    return {{"warning", fmt::format("{}: {}", what, report->trouble),
             fmt::format("Later writes would be lost with the cluster. Every group needs a leader, and every node must "
                         "be able to write to {}.",
                         catalog.archive)}};
  }
  return {{"warning", what,
           report->following ? "The logs grow faster than it can be written. Before it gets a gap, writes slow down to "
                               "its pace; `tallyhost archive stop --abandon` would free them."
                             : "It is reading the logs that it lacks, or taking a new base."}};
}

}  // namespace

Archiver::Archiver(Context context, deploy::Blobs& blobs, StoreOpener open_store)
    : context_(context),
      blobs_(blobs),
      open_store_(std::move(open_store)),
      adoption_(context),
      stop_marks_(context, adoption_, std::bind_front(&Archiver::open, this)),
      timer_(context.env.loop) {
  serve_logs(context);
  context.bus.serve<VisitArchive>([this](NodeId /*from*/, const VisitArchive& visit, Done<> done) {
    adoption_.end_doubt();  // A visit comes from `archive start`, or from a keeper that is in no doubt.
    if (visit.place == place_ && std::exchange(ousted_, 0) > kMostOusted) retry_at_ = context_.env.loop.now();
    const Label label{context_.cluster.catalog()->cluster, context_.env.loop.random()};
    const auto work = [label, claims = visit.claims](ObjectStore& store) -> Result<> {
      if (claims) return claim(store, label);
      std::ignore = TH_TRY(read_own_label(store, label.cluster));
      return {};
    };
    const Result<Place> place = open(visit.place);
    if (!place) return done(std::unexpected(place.error()));
    place->run(context_.env, work, unless_hung<void>(context_.env.loop, kLongestVisit, std::move(done)));
  });
  detour::serve<StartOver>(context.bus, [this](NodeId /*hop*/, StartOver /*request*/, Done<> done) {
    if (writer_) return writer_->start_over(std::move(done));
    done(
        fail(Code::unavailable, "no_writer", "{}", report_.trouble.empty() ? "no node keeps it yet" : report_.trouble));
  });
  // A cluster without an archive needs no timer.
  const auto wake = [this] {
    if (!context_.cluster.catalog()->archive.empty() && !timer_.pending()) timer_.start(0us, [this] { tick(); });
  };
  context.cluster.on_catalog(wake);
  wake();
  export_lag();
}

Archiver::~Archiver() = default;

Result<Place> Archiver::open(const std::string& place) {
  std::shared_ptr<ObjectStore> store = TH_TRY(open_store_(place));
  std::erase_if(calls_, [](const auto& one) { return one.second.use_count() == 1; });
  return Place(std::move(store), calls_.try_emplace(place, std::make_shared<Place::Calls>(0)).first->second);
}

void Archiver::prepare(const std::string& place, Done<> done) {
  if (const auto store = open_store_(place); !store) return done(std::unexpected(store.error()));
  const auto refusal = [place](NodeId node, const Error& cause, std::string_view advice) {
    return fail(cause.code == Code::bad_request ? cause.code : Code::conflict, "bad_destination",
                "node {} cannot use {}: {}{}", node, place, cause.detail, advice);
  };
  // A running archive's place is never labelled again: an empty folder there may be a mount point without its share.
  const bool is_new = context_.cluster.catalog()->archive != place;
  auto check_everywhere = [this, place, is_new, refusal, done = std::move(done)](const Result<>& claimed) mutable {
    if (!claimed) {
      const bool may_be_lost = !is_new && claimed.error().reason != "wrong_key";
      return done(refusal(context_.env.self, claimed.error(), may_be_lost ? kAdviceOnALostPlace : ""));
    }
    cluster::ask_all(context_.bus, context_.cluster.catalog()->current_nodes(), VisitArchive{place}, kAskTimeout / 2,
                     [refusal, done = std::move(done)](const cluster::Replies<VisitArchive>& replies) mutable {
                       for (const auto& [node, reply] : replies) {
                         if (!reply && reply.error().code != Code::unavailable)
                           return done(refusal(node, reply.error(),
                                               reply.error().code == Code::not_found
                                                   ? "; every node must find the same folder or bucket there"
                                                   : ""));
                       }
                       done({});
                     });
  };
  context_.bus.ask(context_.env.self, VisitArchive{place, /*claims=*/is_new}, kAskTimeout, std::move(check_everywhere));
}

void Archiver::start_over(Done<> done) {
  context_.cluster.refresh(kAskTimeout, [this, done = std::move(done)](const Result<>& fresh) mutable {
    if (!fresh || context_.cluster.catalog()->archive.empty()) return done(fresh);
    context_.cluster.router().ask_leader(kCatalogGroup, StartOver{}, kLongestBase,
                                         [done = std::move(done)](const Result<>& outcome) mutable {
                                           done(outcome ? outcome : out_of_reach(outcome.error().detail));
                                         });
  });
}

void Archiver::stop(ChangeOrigin origin, Done<Unheard> done) {
  const std::string place = context_.cluster.catalog()->archive;
  stop_marks_.note_running();
  auto mark = [this, place, done = std::move(done)](Result<Unheard> stopped) mutable {
    if (!stopped || place.empty()) return done(std::move(stopped));
    auto end = [stopped = std::move(stopped), done = std::move(done)](const Result<>& marked) mutable {
      if (!marked) log::warn("a standby cannot tell yet that the archive was stopped: {}", marked.error().detail);
      done(std::move(stopped));
    };
    stop_marks_.leave(place, unless_hung<void>(context_.env.loop, kLongestVisit / 2, std::move(end)));
  };
  context_.cluster.change(SetArchive{}, std::move(mark), std::move(origin));
}

void Archiver::end_writer(const Error& cause) {
  handover_.reset();
  if (writer_) std::exchange(writer_, nullptr)->end(cause);
}

void Archiver::tick() {
  const std::string& named = context_.cluster.catalog()->archive;
  const std::string place = context_.replicas.leads(kCatalogGroup) ? named : "";
  const Term term = context_.replicas.hint(kCatalogGroup).term;
  const Instant now = context_.env.loop.now();
  if (place != place_ || term != term_) {
    end_writer({Code::unavailable, "no_writer", "it has been stopped, or has passed to another node"});
    place_ = place;
    term_ = term;
    report_ = {};
    round_ = {};
    ousted_ = 0;
    head_may_be_late_ = true;
    retry_at_ = check_at_ = covered_at_ = now;
  }
  if (writer_) watch_writer();
  hold_logs();
  if (!place_.empty() && adoption_.is_in_doubt()) {
    give_up({Code::conflict, "adopted", kPaused});
    stop_marks_.answer_inquiry(place_);
  } else if (!place_.empty()) {
    if (!writer_ && now >= retry_at_) begin_writer();
    if (now >= check_at_) check_successors();
    if (writer_ && context_.env.level >= kStandbyLevel && (!handover_ || handover_->has_failed())) {
      if (const Result<Place> opened = open(place_)) handover_ = std::make_unique<Handover>(context_, *opened);
    }
  }
  export_lag();
  if (!named.empty()) timer_.start(kTickInterval, [this] { tick(); });
}

void Archiver::begin_writer() {
  // Its first point would be undated for nothing.
  if (!context_.cluster.confirms_time(0, 0).has_value()) return;
  const Result<Place> opened = open(place_);
  report_.encrypted = opened && opened->is_encrypted();
  const Writer::Forerunners before{.were_alone = report_.epoch && ousted_ == 0, .may_put_head = head_may_be_late_};
  opened ? void(writer_ = std::make_unique<Writer>(context_, blobs_, *opened, before)) : give_up(opened.error());
}

void Archiver::watch_writer() {
  const Loop& loop = context_.env.loop;
  const std::optional<Head>& head = writer_->stored_head();
  // An archive that owes a purge comes no nearer to being whole by its logs.
  if (head && !head->spans.empty() && !(report_.until_us && writer_->has_missed_purge())) {
    // A new keeper knows the lag only by the time of day.
    if (!report_.until_us)
      covered_at_ = std::min(covered_at_, loop.now() - Duration(loop.wall_us() - head->spans.back().until.time_us));
    const auto whole = std::ranges::find(head->spans, false, &Span::has_lost);
    report_.from_us = whole == head->spans.end() ? std::nullopt : std::optional(whole->from.time_us);
    report_.until_us = head->spans.back().until.time_us;
  }
  const bool has_lost = head && head->loss && Duration(loop.wall_us() - head->loss->found_us) < kLossShownFor;
  if (head) report_.loss = has_lost ? head->loss->what : "";
  report_.is_undated.set(context_.env.level, writer_->is_undated());
  covered_at_ = writer_->covered_at().value_or(covered_at_);
  report_.following = writer_->covered_at() && head->growing;
  // Not a predecessor's: after all nodes have restarted, new writes may have earlier epochs than that.
  if (report_.following) report_.epoch = head->spans.back().until.epoch;
  if (report_.following) ousted_ = 0;
  const Connection& connection = writer_->connection();
  if (head) note_round(*head);
  if (connection.ending()) return give_up(Error(*connection.ending()));
  if (connection.silence() > kLongestSilence) return give_up({Code::io, "io", Place::kHangs});
  const bool may_recur = ousted_ > 0 || writer_->is_dropping();
  if (head && (!may_recur || !writer_->trouble().empty())) report_.trouble = writer_->trouble();
  if (connection.silence() > kNotableLag / 2) report_.trouble = Place::kHangs;
}

void Archiver::note_round(const Head& head) {
  if (round_.after == head.written) return;
  const Instant now = context_.env.loop.now();
  round_ = {head.written, {}, now, writer_->connection().moved_bytes(), now + kHoldInterval};
  for (const std::optional<LogIndex> logged : head.logged)
    round_.cursors.push_back({GroupId(round_.cursors.size()), logged});
}

// The nodes keep their logs for a reader that is at work, and slow their writes for it. That goes on through a round
// that a slow link carries, and for a while through any other, so a store that is dead stops no write for long.
void Archiver::hold_logs() {
  const Instant now = context_.env.loop.now();
  if (round_.cursors.empty() || now < round_.hold_at || ousted_ > 0) return;
  const bool is_carried = writer_ && !round_.has_failed &&
                          writer_->connection().moved_bytes() - round_.moved_before_bytes >= kLeastOfASlowRound;
  if (!is_carried && now - round_.began > kLongestHold) return;
  round_.hold_at = now + kHoldInterval;
  read_logs(context_, round_.cursors, Epoch(), [](const Reading& /*nothing*/) {});
}

// Only the keeper uses the place, so a wrong key or a missing mount would otherwise show at a failover.
void Archiver::check_successors() {
  check_at_ = context_.env.loop.now() + kCheckInterval;
  std::vector<NodeId> nodes = context_.cluster.catalog()->holders(kCatalogGroup);
  std::erase(nodes, context_.env.self);
  cluster::ask_all(context_.bus, nodes, VisitArchive{place_}, kCheckInterval,
                   [this, place = place_](const cluster::Replies<VisitArchive>& replies) {
                     std::map<NodeId, std::string> unfit;
                     for (const auto& [node, reply] : replies) {
                       if (!reply && reply.error().code != Code::unavailable) unfit[node] = reply.error().detail;
                     }
                     if (place == place_) report_.unfit.set(context_.env.level, std::move(unfit));
                   });
}

void Archiver::give_up(const Error& cause) {
  // Only a full disk has refused a put for certain. One that hangs or has timed out may still arrive.
  if (writer_) head_may_be_late_ = writer_->may_meet_late_head() || cause.code != Code::disk_full;
  if (report_.trouble != cause.detail) log::warn("the archive in {} is held up: {}", place_, cause.detail);
  report_.trouble = cause.detail;
  report_.following = false;
  round_.has_failed = true;
  ousted_ += cause.reason == kOtherWriter ? 1 : 0;
  retry_at_ = ousted_ > kMostOusted ? Instant::max() : context_.env.loop.now() + kRetryPause;
  end_writer(cause);
}

std::optional<ArchiveReport> Archiver::report() const {
  if (place_.empty() || place_ != context_.cluster.catalog()->archive) return std::nullopt;
  ArchiveReport report = report_;
  report.is_paused.set(context_.env.level, adoption_.is_in_doubt());
  report.lag_us = (context_.env.loop.now() - covered_at_).count();
  return report;
}

std::optional<Look> Archiver::last_look() const { return handover_ ? handover_->last_look() : std::nullopt; }

void Archiver::export_lag() const {
  const ArchiveReport shown = report().value_or(ArchiveReport());
  context_.env.metrics.gauge("archive_lag_seconds", "How far the archive is behind, on the node that keeps it.")
      .Set(report() && is_lag_unknown(shown) ? std::numeric_limits<double>::infinity()
                                             : static_cast<double>(shown.lag_us) / 1e6);
  context_.env.metrics.gauge("archive_recent_loss", "1 for a day after something went missing from the archive.")
      .Set(shown.loss.empty() ? 0 : 1);
  context_.env.metrics.gauge("archive_paused", "1 while the archive waits for `archive start`, after an adoption.")
      .Set(report() && adoption_.is_in_doubt() ? 1 : 0);
}

Result<> check_purgeable(const std::optional<ArchiveReport>& report) {
  if (!report || report->following || report->trouble.empty()) return {};
  return out_of_reach(report->trouble);
}

std::vector<Problem> diagnose(const Catalog& catalog, const std::optional<ArchiveReport>& report) {
  if (catalog.archive.empty()) return {};
  std::vector<Problem> problems = diagnose_lag(catalog, report);
  if (report && !report->loss.empty()) {
    problems.push_back(
        {"warning", "The archive has lost " + report->loss,
         fmt::format("{} Find out what has happened to {}. If an older copy was put there, repeat the later purges.",
                     report->following ? "It can be restored to the present, but not to every earlier time."
                                       : "It cannot be restored to the present until its new base is whole.",
                     catalog.archive)});
  }
  if (!report || !report->following) return problems;
  if (*report->is_undated) {
    problems.push_back({"warning", "The archive cannot date the latest writes, as too few clocks agree",
                        "It keeps them, but `restore --to` will refuse these times. Set the nodes' clocks right, and "
                        "start the nodes that are away."});
  }
  for (const auto& [node, why] : *report->unfit) {
    problems.push_back({"warning", fmt::format("Node {} could not take the archive over: {}", node, why),
                        fmt::format("A failover would stop the archive. Give that node the same key and the same {} as "
                                    "the catalog's leader.",
                                    catalog.archive)});
  }
  return problems;
}

}  // namespace th::archive
