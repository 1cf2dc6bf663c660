#include "archive/writer.h"

#include <ranges>

#include "archive/image.h"
#include "archive/standby/route.h"
#include "base/contains.h"
#include "base/limits.h"
#include "base/log.h"
#include "ingest/formats/timestamps.h"

namespace th::archive {
namespace {

constexpr Duration kRoundInterval = 1s;     // What a lost cluster loses. Each round costs a fence and four syncs.
constexpr Duration kRetryPause = 200ms;     // Time for the router to find a new leader.
constexpr Duration kLongestHandover = 10s;  // From one writer's last head to the next writer, as in a failover.
constexpr Duration kSilenceOfARival = 3s;   // A writer at work stores a head in this time.
constexpr Duration kSweepInterval = 10s;    // Each costs five listings.
constexpr std::string_view kGap = "the times from";  // How the Loss of a gap begins.

std::unexpected<Error> other_writer() {
  return fail(Code::conflict, kOtherWriter,
              "another node writes it; if that is of a copy of this cluster, run `tallyhost archive stop --abandon` in "
              "one of the two, and `tallyhost archive start` in the other");
}

void move_all(std::vector<Done<>>& from, std::vector<Done<>>& to) {
  for (Done<>& done : std::exchange(from, {})) to.push_back(std::move(done));
}

bool is_cut(const Result<LogPage>& page) { return !page && page.error().code == Code::expired; }

bool has_doubt_about_time(const LogPage& of_catalog) {
  return std::ranges::any_of(of_catalog.commands, [](const LoggedCommand& logged) {
    const Result<CatalogCommand> command = decode<CatalogCommand>(logged.bytes);
    return command && doubts_time(*command);
  });
}

// A restore and a standby fill the groups by steps, which no replay of a log repeats.
bool has_filling(const LogPage& of_catalog) {
  return std::ranges::any_of(of_catalog.commands, [](const LoggedCommand& logged) {
    const Result<CatalogCommand> command = decode<CatalogCommand>(logged.bytes);
    const auto* request = command ? std::get_if<RequestChange>(&*command) : nullptr;
    return request != nullptr && (std::holds_alternative<BeginRestore>(request->change) ||
                                  std::holds_alternative<BeginStandby>(request->change));
  });
}

// Release 0.9.0 went on from such a base. One that cannot be read is left to the audit.
bool is_from_before(ObjectStore& store, const Span& span, const std::string& restored_from) {
  const Result<Base> base = read<Base>(store, name_in(kBases, span.base));
  if (!base || base->groups.empty()) return false;
  const Result<Catalog> catalog = read_catalog(store, name_in(kBlocks, span.era), base->groups);
  return catalog && catalog->restored_from != restored_from;
}

// A head shows that a damaged label was this one, under this key. A missing one is never put back.
Result<> check_label(ObjectStore& store, const Label& label, Epoch head_name) {
  const Result<Label> found = read<Label>(store, kLabelName);
  if (found == label) return {};
  if (!found && !is_unreadable(found)) return std::unexpected(found.error());
  if (is_unreadable(found) && (read<Head>(store, name_in(kHeads, head_name)) || read_label(store) == label))
    return write(store, kLabelName, label);
  if (TH_TRY(read_own_label(store, label.cluster)) == label) return {};
  return fail(Code::conflict, "replaced", "it was emptied and started anew");
}

bool has_later_writer(const Result<Head>& head, Epoch writer) {
  return head && !head->writers.empty() && head->writers.rbegin()->second > writer;
}

// Comes between finding an object and removing it. A writer may have stood still for any time, while a new archive
// began there, or a successor that has lost the heads used the first era again.
Result<> check_still_own(ObjectStore& store, const Label& label, Epoch writer) {
  if (has_later_writer(TH_TRY(read_head(store)), writer)) return other_writer();
  return check_label(store, label, writer);
}

// Removes all that was begun before the head's first span. A purge also removes what failed puts have left.
Result<> remove_unnamed_past(ObjectStore& store, const Head& head, const Label& label, bool purges) {
  const auto remove = [&](const std::string& folder, std::uint64_t first_kept) {
    return remove_before(store, folder, first_kept,
                         [&] { return check_still_own(store, label, head.writers.rbegin()->second); });
  };
  const auto clear = [&](const std::string& folder, Epoch first_kept) -> Result<> {
    if (purges)
      TH_TRY(
          store.remove_unfinished(folder, [&](const std::string& name) { return is_before(name, first_kept.value); }));
    return remove(folder, first_kept.value);
  };
  const Span& kept = head.spans.front();
  const Epoch writer = head.writers.begin()->second;
  TH_TRY(clear(kBlocks, kept.era));
  TH_TRY(clear(kLogs, writer));
  TH_TRY(remove(name_in(kLogs, writer), kept.first_segment / kSegmentsOfAFolder));
  TH_TRY(remove(folder_of(head.segment_name(kept.first_segment)), kept.first_segment));
  // Last, as an old base tells the next writer that this is unfinished.
  TH_TRY(clear(kBases, kept.base));
  return purges ? store.remove_old_versions() : Result<>();
}

}  // namespace

Writer::Writer(Context context, deploy::Blobs& blobs, Place place, Forerunners forerunners)
    : context_(context),
      blobs_(blobs),
      connection_(std::make_shared<Connection>(context.env, std::move(place))),
      audit_(std::make_shared<Audit>(context.env.loop.random())),
      term_(context.replicas.hint(kCatalogGroup).term),
      forerunners_(forerunners) {
  using Found = std::tuple<Label, Head, std::vector<std::string>, std::vector<std::string>>;
  connection_->run(
      [cluster = context.cluster.catalog()->cluster,
       restored_from = context.cluster.catalog()->restored_from](ObjectStore& objects) -> Result<Found> {
        const Label label = TH_TRY(read_own_label(objects, cluster));
        const auto bases = TH_TRY(objects.list(kBases));  // First, as a head precedes every base.
        const auto eras = TH_TRY(objects.list(kBlocks));
        const Result<Head> head = read_head(objects);
        if (!head && head.error().code == Code::corrupt) return std::tuple(label, Head(), bases, eras);
        Head found = TH_TRY(head);
        if (found.growing && !restored_from.empty() && is_from_before(objects, found.spans.back(), restored_from))
          found.growing = false;
        return std::tuple(label, std::move(found), bases, eras);
      },
      [this](Found found) { std::apply(std::bind_front(&Writer::resume, this), found); });
}

Writer::~Writer() { connection_->end({}); }

void Writer::start_over(Done<> done) { asked_purges_.push_back(std::move(done)); }

void Writer::end(const Error& cause) {
  connection_->end(cause);
  move_all(purges_before_round_, asked_purges_);
  if (coming_) move_all(coming_->purges, asked_purges_);
  move_all(purges_before_removal_, asked_purges_);
  for (Done<>& done : std::exchange(asked_purges_, {})) done(std::unexpected(cause));
}

std::string Writer::trouble() const { return trouble_.empty() && coming_ ? coming_->copy->trouble() : trouble_; }

void Writer::resume(Label label, Head head, const std::vector<std::string>& bases,
                    const std::vector<std::string>& eras) {
  context_.bus.epochs().witness(context_.cluster.catalog()->last_purge->next());
  context_.bus.epochs().witness(head.written.next());
  head_name_ = id_ = context_.bus.epochs().now();
  label_ = label;
  stored_ = head_ = std::move(head);
  head_.writers[head_.segments] = id_;
  head_.logged.resize(context_.cluster.catalog()->placement.size());
  head_.sums.resize(head_.logged.size());
  unchecked_sums_ = head_.sums;
  found_old_head_ = head_.written && Duration(context_.bus.epochs().time_us() - head_.written_us) > kLongestHandover;
  may_have_rival_ = head_.written && !found_old_head_;
  if (!bases.empty() && !head_.written) note_loss("its heads, and with them all earlier times");
  head_.release = context_.env.release.name;
  first_era_ = contains(eras, "0") ? Epoch() : label.first_era();
  stray_eras_ = find_stray_eras(head_, bases, eras, label.first_era());
  if (!head_.growing) break_off("its base was not whole", /*is_planned=*/true);
  make_up_for_purge(bases);
  if (!may_have_rival_ || forerunners_.were_alone) return begin_round();
  const Duration age(std::max<std::int64_t>(context_.bus.epochs().time_us() - head_.written_us, 0));
  await_silence(std::max(kSilenceOfARival - age, Duration(0)), [this] { begin_round(); });
}

// A base that was begun before a purge may hold what that erased, and so may logs that follow no base.
void Writer::make_up_for_purge(const std::vector<std::string>& bases) {
  const Epoch purge = *context_.cluster.catalog()->last_purge;
  const auto is_older = [purge](const std::string& base) { return is_before(base, purge.value); };
  has_missed_purge_ = std::ranges::any_of(bases, is_older) ||
                      (head_.spans.empty() ? head_.writers.begin()->second : head_.spans.front().base) < purge;
  if (!has_missed_purge_) return;
  Done<> done = [this](const Result<>& dropped) { has_missed_purge_ = !dropped; };
  if (!head_.spans.empty() && head_.spans.front().era >= purge)
    return purges_before_removal_.push_back(std::move(done));
  log::warn("the archive was stopped during a purge, so it drops all earlier times now");
  start_over(std::move(done));
}

void Writer::begin_round() {
  // A later head would void the mark of the stop.
  if (context_.cluster.catalog()->archive.empty())
    return void(context_.env.loop.start_timer(kRetryPause, connection_->guard([this] { begin_round(); })));
  move_all(asked_purges_, purges_before_round_);
  round_began_ = context_.env.loop.now();
  std::vector<LogCursor> cursors;
  for (const std::optional<LogIndex> logged : head_.logged)
    cursors.push_back({GroupId(cursors.size()), logged, unchecked_sums_[cursors.size()]});
  const Epoch epoch = context_.bus.epochs().now();
  const bool leads = context_.replicas.leads(kCatalogGroup) && context_.replicas.hint(kCatalogGroup).term == term_;
  read_logs(context_, cursors, epoch, connection_->guard([this, epoch, leads](Reading reading) {
    // The catalog's fence shows that no successor has begun yet. So any will start from the last head, or a later one.
    if (const auto& own = reading.pages[kCatalogGroup.value]; !leads || (!own && own.error().code != Code::expired)) {
      trouble_ = "the catalog has no leader";
      context_.env.loop.start_timer(kRetryPause, connection_->guard([this] { begin_round(); }));
      return;
    }
    if (may_have_rival_ && std::ranges::any_of(reading.pages, is_cut)) {
      trouble_ = "its logs are not this cluster's, so a copy of this cluster may be writing it";
      may_have_rival_ = false;
      return await_silence(kSilenceOfARival, [this] { begin_round(); });
    }
    if (std::ranges::all_of(reading.pages, [](const auto& page) { return page.has_value(); })) may_have_rival_ = false;
    // A round that only catches up claims nothing, and the next is waiting.
    const bool has_more = std::ranges::any_of(reading.pages, [](const auto& page) { return page && !page->complete; });
    if (has_more && !coming_ && !is_dropping() && stray_eras_.empty()) return take(epoch, std::move(reading));
    audit(epoch, [this, epoch, reading = std::move(reading)]() mutable {
      drop_stray_eras([this, epoch, reading = std::move(reading)]() mutable {
        drop_older([this, epoch, reading = std::move(reading)]() mutable { take(epoch, std::move(reading)); });
      });
    });
  }));
}

void Writer::await_silence(Duration silence, Task then) {
  const auto compare = [written = head_.written](ObjectStore& store) -> Result<> {
    return TH_TRY(read_head(store)).written == written ? Result<>() : other_writer();
  };
  context_.env.loop.start_timer(silence, connection_->guard([this, compare, then = std::move(then)]() mutable {
    connection_->run(compare, std::move(then));
  }));
}

void Writer::audit(Epoch epoch, Task then) {
  connection_->run(
      [audit = audit_, head = head_, modules = stored_artifacts_, label = label_, writer = id_,
       head_name = head_name_](ObjectStore& store) -> Result<Lack> {
        Lack lack;
        const Result<Head> found = read_head(store);
        if (has_later_writer(found, writer)) return other_writer();
        if (is_lost(found) || TH_TRY(found).written < head.written) {
          lack = {"its latest state"};
        } else if (head.growing) {
          lack = TH_TRY(audit->step(store, head, modules));
        }
        if (!lack.what.empty()) lack.first_whole = TH_TRY(audit->find_first_whole(store, head, lack.what));
        // Last, because a folder that is not mounted lacks everything and has lost nothing.
        TH_TRY(check_label(store, label, head_name));
        return lack;
      },
      [this, epoch, then = std::move(then)](const Lack& lack) mutable {
        if (lack.what.empty()) return then();
        if (lack.span) head_.spans[*lack.span].has_lost = true;
        for (Span& span : head_.spans | std::views::take(lack.first_whole)) span.has_lost = true;
        if (lack.spares_latest && lack.first_whole < head_.spans.size()) {
          note_loss(lack.what);
          return then();
        }
        head_.written = epoch;
        stored_artifacts_.clear();
        break_off("it has lost " + lack.what, /*is_planned=*/false);
        note_loss(lack.what);
        move_all(purges_before_removal_, asked_purges_);
        store_round({}, std::nullopt, kRetryPause);
      });
}

// They may have filled the disk, so they go before the first write, unless a deposed writer could yet name them.
void Writer::drop_stray_eras(Task then) {
  std::vector<Epoch> eras = std::exchange(stray_eras_.unfinished, {});
  if (!may_meet_late_head()) std::ranges::copy(std::exchange(stray_eras_.whole, {}), std::back_inserter(eras));
  if (eras.empty()) return then();
  connection_->run(
      [eras = std::move(eras), label = label_, writer = id_](ObjectStore& store) -> Result<> {
        TH_TRY(check_still_own(store, label, writer));
        // Only room depends on it, so a refusal must not hold up the archive.
        for (const Epoch era : eras) {
          if (const Result<> removed = store.remove(name_in(kBlocks, era)); !removed)
            log::warn("the archive keeps what a failed purge has left: {}", removed.error().detail);
        }
        return {};
      },
      std::move(then));
}

void Writer::drop_older(Task then) {
  if (!has_stored_head_) return then();
  if (!is_dropping()) return sweep(std::move(then));
  connection_->run([head = head_, label = label_](
                       ObjectStore& store) { return remove_unnamed_past(store, head, label, /*purges=*/true); },
                   [this, then = std::move(then)]() mutable {
                     for (Done<>& done : std::exchange(purges_before_removal_, {})) done({});
                     then();
                   });
}

// A put that a deposed writer began before a purge may end at any time after it, and no store lets us prevent that.
void Writer::sweep(Task then) {
  const bool was_purged = head_.growing && head_.spans.front().era > label_.first_era();
  if (!was_purged || context_.env.loop.now() < sweep_at_) return then();
  sweep_at_ = context_.env.loop.now() + kSweepInterval;
  connection_->run(
      [head = head_, label = label_](ObjectStore& store) -> Result<> {
        if (const Result<> removed = remove_unnamed_past(store, head, label, /*purges=*/false); !removed)
          log::warn("the archive may keep objects from before its last purge: {}", removed.error().detail);
        return {};
      },
      std::move(then));
}

void Writer::break_off(std::string_view why, bool is_planned) {
  if (head_.growing || coming_follows_logs_) log::warn("the archive needs a new base, as {}", why);
  if ((head_.growing && !is_planned) || std::exchange(found_old_head_, false)) {
    const std::int64_t last_us = head_.spans.empty() ? head_.written_us : head_.spans.back().until.time_us;
    note_loss(fmt::format("{} {} to its next base, as {}", kGap, format_timestamp(last_us), why));
  }
  head_.growing = coming_follows_logs_ = false;
  std::ranges::fill(head_.logged, std::nullopt);
  unchecked_sums_ = head_.sums = std::vector<std::uint64_t>(head_.logged.size());
}

void Writer::note_loss(std::string what) {
  log::warn("the archive has lost {}", what);
  head_.loss = {std::move(what), context_.bus.epochs().time_us()};
}

void Writer::take(Epoch epoch, Reading reading) {
  head_.written = epoch;
  // A group that goes on without a lost disk may go back in time, and then write other entries at the same places.
  const std::vector<Member> known = std::exchange(head_.lost, context_.cluster.catalog()->lost);
  const auto cut = std::ranges::find_if(reading.pages, is_cut);
  if (cut != reading.pages.end() ||
      !std::ranges::all_of(head_.lost, [&](Member disk) { return contains(known, disk); })) {
    // Before a writer's first head, nobody was archiving when the disk was given up, however short that time was.
    break_off(cut != reading.pages.end() ? cut->error().detail : "a disk was declared lost",
              /*is_planned=*/cut == reading.pages.end() && has_stored_head_);
    return store_round({}, std::nullopt, 0us);
  }

  if (const auto& own = reading.pages[kCatalogGroup.value]; own && head_.growing && has_filling(*own)) {
    break_off("the cluster was filled from another one meanwhile", /*is_planned=*/true);
    return store_round({}, std::nullopt, 0us);
  }

  trouble_.clear();
  Segment segment;
  bool has_more = false;
  for (Result<LogPage>& page : reading.pages) {
    if (!page) {
      trouble_ = page.error().detail;
      continue;
    }
    has_more = has_more || !page->complete;
    head_.logged[page->group.value] = page->through;
    unchecked_sums_[page->group.value] = 0;
    if (page->through > page->after) head_.sums[page->group.value] = page->sum;
    if (page->group == kCatalogGroup) {
      wanted_artifacts_.merge(deployed_modules(*page));
      segment.is_undated.set(context_.env.level, has_doubt_about_time(*page));
    }
    for (const LoggedCommand& command : page->commands) {
      if (head_.growing) head_.spans.back().log_bytes += command.bytes.size();
    }
    if (page->through > page->after) segment.pages.push_back(*std::move(page));
  }
  if (trouble_.empty() && !has_more) segment.point = reading.point_at(epoch);
  const bool is_stored = (segment.point && date(segment)) || !segment.pages.empty();
  if (*segment.is_undated) is_undated_ = true;  // Also in a round without a point.
  if (is_stored) keep_idle_point();
  const auto name = is_stored ? std::optional(head_.segment_name(head_.segments++)) : std::nullopt;
  if (segment.point) extend(*segment.point);
  if (name && segment.point) stored_point_ = epoch;
  const Duration pause = has_more ? 0us : trouble_.empty() ? kRoundInterval : kRetryPause;
  wanted_artifacts_.merge(listed_modules(*context_.cluster.catalog()));
  store_artifacts(
      [this, segment = std::move(segment), name, pause]() mutable { store_round(std::move(segment), name, pause); });
}

// Returns whether even an idle round needs its segment: that of an undated point, or of the one that ends the stretch.
bool Writer::date(Segment& segment) {
  if (context_.env.level < 3) return false;
  std::int64_t& time_us = segment.point->time_us;
  const std::int64_t last_us = head_.growing ? head_.spans.back().until.time_us : time_us;
  const std::int64_t present_us = time_us + (context_.env.loop.now() - round_began_).count();
  const bool is_undated = *segment.is_undated || context_.cluster.confirms_time(present_us, last_us) != true;
  segment.is_undated.set(context_.env.level, is_undated);
  // A slow guess must not hide the dated times before it.
  if (is_undated) time_us = std::max(time_us, last_us + 1);
  const bool may_end_stretch = std::exchange(is_undated_, is_undated) != false && head_.growing;
  return is_undated || may_end_stretch;
}

// An idle round leaves its point only in the head. The last one gets a segment of its own before any new command does,
// so that every idle time keeps the image that it gave while it was the latest.
void Writer::keep_idle_point() {
  if (!head_.growing) return;
  const Span& span = head_.spans.back();
  if (span.end_segment == head_.segments && span.until.epoch != stored_point_ && span.until.epoch != span.from.epoch)
    idle_segment_.emplace(head_.segment_name(head_.segments++), Segment{.point = span.until});
}

void Writer::extend(Point point) {
  if (head_.growing) {
    Span& span = head_.spans.back();
    span.until = point;
    found_old_head_ = false;
    span.end_segment = head_.segments;
  }
  if (!coming_ || !coming_->stored_at || point.epoch < *coming_->stored_at) return;
  ComingBase base = *std::exchange(coming_, std::nullopt);
  if (!std::exchange(coming_follows_logs_, false)) return move_all(base.purges, purges_before_round_);
  base.span.from = base.span.until = point;
  base.span.from_segment = base.span.end_segment = head_.segments;
  if (!base.purges.empty()) {
    head_.spans.clear();
    // A purge cuts the logs itself, and drops the times on both sides of any gap.
    if (head_.loss && head_.loss->what.starts_with(kGap)) head_.loss.reset();
    head_.writers = {{base.span.first_segment, id_}};
    move_all(base.purges, purges_before_removal_);
  }
  head_.spans.push_back(base.span);
  head_.growing = true;
}

void Writer::store_artifacts(Task then) {
  std::erase_if(wanted_artifacts_, [this](const Digest& hash) { return stored_artifacts_.contains(hash); });
  if (wanted_artifacts_.empty()) return then();
  const Digest hash = wanted_artifacts_.extract(wanted_artifacts_.begin()).value();
  blobs_.get(
      hash, NodeId(), connection_->guard([this, hash, then = std::move(then)](Result<deploy::Blob> blob) mutable {
        if (!blob && listed_modules(*context_.cluster.catalog()).contains(hash)) return connection_->end(blob.error());
        if (!blob && head_.growing) note_loss(artifact_name(hash) + ", which no node had any more");
        if (!blob) return store_artifacts(std::move(then));
        stored_artifacts_.insert(hash);
        connection_->run([hash, wasm = *blob](ObjectStore& store) { return store.put(artifact_name(hash), *wasm); },
                         [this, then = std::move(then)]() mutable { store_artifacts(std::move(then)); });
      }));
}

void Writer::store_round(Segment segment, std::optional<std::string> name, Duration pause) {
  const bool complete = segment.point.has_value();
  // While it catches up, the head is as old as the one that it found.
  if (!found_old_head_) head_.written_us = context_.bus.epochs().time_us();
  connection_->run(
      [segment = std::move(segment), name = std::move(name), head = head_, label = label_,
       idle = std::exchange(idle_segment_, std::nullopt), head_name = head_name_,
       is_first = !has_stored_head_](ObjectStore& store) -> Result<Epoch> {
        TH_TRY(check_label(store, label, head_name));
        if (is_first && read<Label>(store, kSpareLabelName) != label) TH_TRY(write(store, kSpareLabelName, label));
        if (idle) TH_TRY(write(store, idle->first, idle->second));
        if (name) TH_TRY(write(store, *name, segment));
        return write_head(store, head_name, head);
      },
      [this, complete, pause](Epoch head_name) {
        head_name_ = head_name;
        stored_ = head_;
        has_stored_head_ = true;
        if (complete && head_.growing && !has_missed_purge_) covered_at_ = round_began_;
        if (complete) begin_base_if_due();
        // Someone waits for the end of a base or a purge.
        const bool awaited = (coming_ && (!head_.growing || !coming_->purges.empty())) || is_dropping();
        const Instant next = round_began_ + (awaited ? std::min(pause, kRetryPause) : pause);
        Loop& loop = context_.env.loop;
        loop.start_timer(std::max<Duration>(next - loop.now(), 0us), connection_->guard([this] { begin_round(); }));
      });
}

// After a complete round, so no later segment has an entry from before the purges that wait.
void Writer::begin_base_if_due() {
  if (coming_) return;
  const bool purging = !purges_before_round_.empty();
  if (head_.growing && !purging) {
    const Span& last = head_.spans.back();
    if (last.log_bytes < std::max(last.base_bytes, context_.env.limits.archive_log_bytes)) return;
  }
  const Epoch name = context_.bus.epochs().now();
  const Epoch era = purging ? name : head_.spans.empty() ? first_era_ : head_.spans.back().era;
  std::vector<LogIndex> least;
  for (const std::optional<LogIndex> logged : head_.logged) least.push_back(logged.value());
  Base::Forerunner follows;
  if (head_.growing) follows = {head_.spans.back().base, writer_of(head_, head_.segments - 1)};
  auto store_base = [this, name, follows](Base base) {
    base.follows.set(context_.env.level, follows);
    for (const Checkpoint& group : base.groups) coming_->span.base_bytes += size_of(group);
    connection_->run(
        [name, base = std::move(base)](ObjectStore& store) { return write(store, name_in(kBases, name), base); },
        [this] { coming_->stored_at = context_.bus.epochs().now(); });
  };
  coming_follows_logs_ = true;
  coming_ = {.span = {name, era, head_.segments},
             .copy = std::make_unique<BaseCopy>(context_, connection_, era, std::move(least), std::move(store_base)),
             .purges = std::exchange(purges_before_round_, {})};
}

}  // namespace th::archive
