// Follows a folder by loading what has changed in it, over and over. Each file is a source as for `load`, so the two
// commands can take turns. The folder's own record only has its lag, and the files elsewhere that its links have named.

#include "cli/follow/folder.h"

#include <absl/time/clock.h>

#include <ranges>

#include "base/codec.h"
#include "cli/follow/folder_scan.h"
#include "cli/follow/late_file.h"
#include "cli/follow/unseen_files.h"
#include "cli/load/delta_mirror.h"
#include "cli/load/lake_tables.h"
#include "cli/load/progress.h"
#include "cli/load/realignment.h"
#include "cli/printing.h"

namespace th::follow {
namespace {

namespace fs = std::filesystem;
using load::CheckedFile;

// It polls, since a file server reports no changes. In a large folder it spends a fifth of its time on that at most.
constexpr Duration kShortestPause = 50ms;
constexpr int kPausesForAScan = 4;
// A growing file is hashed from its start for a twentieth of the time at most, to find edits of its loaded rows.
constexpr int kPausesForAHash = 20;
// No link moves twice within this time.
constexpr Duration kLongestWatch = 10s;
// A log is copied just after its last row. So of the files with one first key, only the latest few are compared.
constexpr std::size_t kMostOriginals = 16;

struct Watched : FolderFile {
  Clock::time_point look_again = Clock::time_point::max();  // For an end that its writer may have finished by then.
  std::optional<CheckedFile> loaded;                        // If it can go on from there.
  bool is_hashed = true;                                    // Its loaded bytes have been compared since it last grew.
  Clock::time_point next_hash;
  std::optional<Applied> applied;  // Unless it has changed since that was found out.
  Applied applied_before;          // The same before its latest rows were sent.
  Applied queued;                  // What it will have once the batch that is being checked is sent.
  bool was_cut_unseen = false;     // See confirm_loss().

  void read_anew() {
    loaded.reset();
    applied.reset();
    applied_before = queued = {};
    is_due = true;
  }

  void see(const FoundFile& found) {
    const FileChange change = change_between(std::exchange(stamp, found.stamp), found.stamp);
    const bool has_moved = std::exchange(path, found.path) != found.path;
    if (has_moved || change == FileChange::edited || change == FileChange::another) read_anew();
    if (change == FileChange::grown) applied.reset();
    if (!loaded) applied_before = {};
    is_new = change == FileChange::another;
    is_due = is_due || change != FileChange::none || Clock::now() >= look_again;
  }

  void look_for_edits() {
    const Clock::time_point began = Clock::now();
    if (is_hashed || !loaded || began < next_hash) return;
    if (!loaded->is_intact()) read_anew();
    is_hashed = true;
    next_hash = Clock::now() + kPausesForAHash * (Clock::now() - began);
  }

  // Whether the file that was read is the one that was scanned, and its path still had it when it was named.
  Result<> confirm(const load::NamedFile& read) const {
    if (!read.made_up_name && read.file.snapshot().inode() == stamp.inode) return {};
    return has_changed();
  }

  // If it has lost its rows since the scan, that has missed their copy, which must meet its record first. A busy log
  // never stays as it was scanned, so one more scan has to do.
  Result<> confirm_loss(const CheckedFile& read) {
    const bool is_unseen = applied && applied->gone > 0 && read.snapshot().modified_ns() != stamp.modified_ns;
    return is_unseen && !std::exchange(was_cut_unseen, true) ? has_changed() : Result<>();
  }

  std::unexpected<Error> has_changed() const {
    return fail(Code::failed, "changed", "{} has just been replaced", path);
  }
};

// A file has been packed or removed under the loader's hands, or another loader has come between.
bool is_race(const Error& error) {
  return error.reason == "changed" || error.reason == kSourceChanged || error.reason == kSourceFenced ||
         (error.code == Code::not_found && error.reason != "unknown_table");
}

bool is_being_written(const Result<CheckedFile>& checked) {
  return !checked && checked.error().reason == load::kBeingWritten;
}

load::Loading loading_of_folder(const Options& options) {
  load::Loading loading = loading_of(options);
  loading.reading.follows = loading.reading.takes_empty = loading.choices.follows = true;
  loading.choices.on_conflict = "replace";
  return loading;
}

class Folder {
 public:
  explicit Folder(Follower& follower)
      : follower_(follower),
        reading_(loading_of_folder(follower.options()).reading),
        loader_(follower.client(), follower.table(), loading_of_folder(follower.options())),
        linked_(decode<std::vector<std::string>>(state_.note).value_or(std::vector<std::string>())) {}

  Result<> run() {
    std::string last_race;
    for (Clock::time_point reported; !is_stopping();) {
      const Result<> round = load_changes();
      // One that repeats itself is reported, and tried again with longer pauses.
      if (!round && (!is_race(round.error()) || round.error().detail == last_race)) return round;
      last_race = round ? "" : round.error().detail;
      if (Clock::now() - reported < kReportInterval) continue;
      TH_TRY(follower_.save(state_));
      reported = Clock::now();
    }
    return follower_.save(state_);
  }

 private:
  Result<> load_changes() {
    const Clock::time_point began = Clock::now();
    const std::int64_t began_us = absl::ToUnixMicros(absl::Now());
    const bool is_settled = TH_TRY(scan());
    const auto scanning = std::chrono::ceil<Duration>(Clock::now() - began);
    if (!is_settled) return {};
    TH_TRY(load_due());
    const auto lags = [](const Watched* file) { return file->is_due || file->rest >= Rest::open_quote; };
    if (std::ranges::none_of(oldest_first_, lags) && !is_stopping()) {
      state_.current_us = began_us;
      state_.copying = false;
    }
    if (std::ranges::none_of(oldest_first_, &Watched::is_new))
      pause_for(std::max(kShortestPause, kPausesForAScan * scanning));
    return {};
  }

  // False if it has to be repeated.
  Result<bool> scan() {
    if (load::find_delta_root({&follower_.name(), 1}))
      return fail(Code::bad_request, "lake_table", "{} has become a Delta table. To mirror it, run this command again",
                  follower_.name());
    FolderScan found = TH_TRY(FolderScan::take(follower_.options().place, linked_, reading_.file.folders == "columns"));
    if (!found.is_settled) return false;
    if (is_ordered()) TH_TRY(moved_.see(follower_, found));
    if (!scanned_ || Clock::now() - *scanned_ > kLongestWatch) TH_TRY(check_no_log_skipped(follower_, found));
    scanned_ = Clock::now();
    for (const std::string& path : found.left_out) {
      if (!left_out_.contains(path)) fmt::print(stderr, "{}: it is left out for its extension\n", printable(path));
    }
    left_out_ = std::move(found.left_out);
    empty_ = std::move(found.empty);
    std::erase_if(files_, [&found](const auto& file) { return !found.files.contains(file.first); });
    oldest_first_.clear();
    for (const auto& [whole_path, one] : found.files) {
      Watched& file = files_[whole_path];
      if (file.name.empty()) file.name = load::unpacked_name(whole_path);
      file.see(one);
      file.look_for_edits();
      oldest_first_.push_back(&file);
    }
    std::ranges::sort(oldest_first_,
                      [](const Watched* one, const Watched* other) { return one->is_older_than(*other); });
    TH_TRY(remember_links(found));
    return true;
  }

  // It keeps the newest that fit the note. One whose link gives values to columns cannot be read without that.
  Result<> remember_links(const FolderScan& found) {
    std::vector<const Watched*> elsewhere;
    for (const auto& [whole_path, one] : found.files) {
      const Watched& file = files_.at(whole_path);
      const bool is_kept = one.is_listed || outlasts_its_link(file, absl::GetCurrentTimeNanos());
      if (whole_path.starts_with(follower_.name()) || !is_kept) continue;
      if (folder_values(file.path).empty() || folder_values(file.path) == folder_values(whole_path))
        elsewhere.push_back(&file);
    }
    std::ranges::sort(elsewhere, [](const Watched* one, const Watched* other) { return other->is_older_than(*one); });
    std::vector<std::string> linked;
    for (std::size_t size_bytes = 0; const Watched* file : elsewhere) {
      size_bytes += file->name.size() + sizeof(std::uint64_t);
      if (size_bytes < FeedState::kMostNoteBytes / 2) linked.push_back(file->name);
    }
    std::ranges::sort(linked);
    if (std::exchange(linked_, linked) == linked) return {};
    state_.note = encode(linked_);
    return follower_.save(state_);
  }

  // Whether the order of rows decides which values stay.
  bool is_ordered() const {
    const Schema& schema = follower_.table().schema();
    return !numbering_columns(schema) && !schema.version_by;
  }

  Result<> load_due() {
    const std::vector<const FolderFile*> files(oldest_first_.begin(), oldest_first_.end());
    while (!is_stopping()) {
      std::vector<Watched*> batch;
      for (const std::size_t at : TH_TRY(next_batch(files, is_ordered()))) batch.push_back(oldest_first_[at]);
      if (batch.empty()) break;
      const Result<> loaded = load_batch(batch);
      if (!loaded) std::ranges::for_each(batch, &Watched::read_anew);
      TH_TRY(loaded);
    }
    return {};
  }

  // The files before a bad one are loaded.
  Result<> load_batch(std::span<Watched* const> batch) {
    std::vector<std::string> paths;
    for (const Watched* file : batch) paths.push_back(file->path);
    std::vector<Watched*> read;
    Result<> all_good;
    bool must_wait = false;
    auto next = batch.begin();
    const auto check_next = [&](const std::string& /*path*/,
                                const std::optional<SourceRecord>& earlier) -> Result<std::optional<CheckedFile>> {
      Watched& file = **next++;
      if (!all_good || must_wait) return std::nullopt;
      Result<CheckedFile> checked = check(file, earlier);
      must_wait = is_ordered() && file.rest != Rest::nothing;
      if (!checked && !is_being_written(checked)) all_good = std::unexpected(checked.error());
      if (!checked) return std::nullopt;
      read.push_back(&file);
      return *std::move(checked);
    };
    std::vector<load::NamedFile> files =
        TH_TRY(check_files(follower_.client(), follower_.table(), reading_, paths, check_next));
    // The files may have been written for a change of columns. A save fails with kTableAltered then.
    TH_TRY(follower_.save(state_));
    TH_TRY(realign_records(follower_.client(), follower_.table(), files));
    if (!files.empty()) TH_TRY(send(read, files));
    return all_good;
  }

  Result<CheckedFile> check(Watched& file, const std::optional<SourceRecord>& earlier) const {
    const bool goes_on =
        file.loaded && earlier && earlier->rows == file.loaded->rows() && earlier->position == earlier->rows;
    const Clock::time_point began = Clock::now();
    Result<CheckedFile> checked = goes_on ? file.loaded->check_rest() : std::unexpected(Error());
    file.is_hashed = !checked && !is_being_written(checked);
    if (file.is_hashed)
      checked = CheckedFile::check(follower_.table().schema(), reading_, file.path, earlier ? earlier->rows : 0);
    file.is_due = false;
    if (checked && checked->has_open_quote() && !checked->snapshot().may_go_on()) {
      checked = fail(Code::bad_request, "unfinished",
                     "{}: a quote opens and never closes, so the lines after it cannot be told apart. Correct that row",
                     file.path);
    }
    file.rest = checked ? rest_of(*checked) : is_being_written(checked) ? Rest::being_written : Rest::nothing;
    file.look_again = file.rest != Rest::being_written && file.rest != Rest::open_quote
                          ? Clock::time_point::max()
                          : Clock::now() + kReportInterval + kPausesForAScan * (Clock::now() - began);
    if (checked && checked->has_unfinished_end() && !checked->snapshot().may_go_on())
      fmt::print(stderr, "{}: its last line is left out until it ends{}\n", printable(file.path),
                 file.rest == Rest::in_doubt ? ". If it is whole, give --last-line=whole" : "");
    if (!checked && !reading_.sifts && checked.error().reason == "bad_row")
      checked.error().detail += ". To set such records aside and go on, give --rejects FILE";
    return checked;
  }

  Rest rest_of(const CheckedFile& file) const {
    if (file.has_open_quote()) return Rest::open_quote;
    if (!file.has_unfinished_end() || reading_.file.last_line == "skip") return Rest::nothing;
    if (file.snapshot().may_go_on()) return Rest::being_written;
    return file.format() == Format::csv ? Rest::in_doubt : Rest::nothing;
  }

  Result<> send(std::span<Watched* const> batch, std::span<load::NamedFile> files) {
    for (std::size_t at = 0; at < files.size(); ++at) {
      TH_TRY(batch[at]->confirm(files[at]));
      if (is_ordered()) batch[at]->applied = TH_TRY(find_applied(files[at]));
      TH_TRY(batch[at]->confirm_loss(files[at].file));
    }
    // A refusal changes no record, so the next start repeats it.
    for (std::size_t at = 0; is_ordered() && at < files.size(); ++at) {
      TH_TRY(check_order(*batch[at], files[at].file));
      batch[at]->queued = all_of(files[at].file);
    }
    const std::vector<load::OpenFile> opened = TH_TRY(loader_.open(files));
    FeedState state = state_;
    for (std::size_t at = 0; at < files.size(); ++at)
      TH_TRY(note_rows(follower_, files[at].file, opened[at].passed_rows, state));
    const load::Sent sent = loader_.send(opened);
    TH_TRY(sent.outcome);
    if (const Result<> tied = check_ties(sent.totals); !tied) {
      TH_TRY(follower_.reject(std::array{BadRecord{follower_.name(), tied.error()}}));
      state.rejected += sent.totals.counts.at("ties");
    }
    state_ = std::move(state);
    for (std::size_t at = 0; at < files.size(); ++at) note_sent(*batch[at], files[at].file);
    return {};
  }

  static Applied all_of(const CheckedFile& file) {
    return {.rows = file.rows(),
            .begun = file.rows(),
            .written_ns = file.snapshot().modified_ns(),
            .first_row = file.rows() > 0 ? file.first_row(kMaxColumns) : 0};
  }

  static void note_sent(Watched& file, const CheckedFile& sent) {
    file.queued = {};
    file.was_cut_unseen = false;
    if (sent.can_go_on()) file.loaded = auto(sent);
    if (file.applied && file.applied->rows < sent.rows())
      file.applied_before = std::exchange(*file.applied, all_of(sent));
  }

  // No row may be sent over that of a newer file.
  Result<> check_order(const Watched& late, const CheckedFile& late_file) {
    const Applied own = late.applied.value_or(Applied());
    if (own.rows == late_file.rows()) return {};
    TH_TRY(check_emptied_files(late_file));
    const LateFile facts = as_late(late_file);
    for (Watched* newer : oldest_first_) {
      const bool ties = newer != &late && newer->stamp.modified_ns == late.stamp.modified_ns && newer->applied;
      if (ties && loses_tie(facts, own, *newer->applied, newer->queued.rows > 0))
        return is_too_late(late_file, newer->path);
      if (newer->stamp.modified_ns <= late.stamp.modified_ns) continue;
      if (!newer->applied) newer->applied = TH_TRY(look_ahead(*newer));
      if (precedes_gone_rows(facts, *newer->applied)) return is_too_late(late_file, newer->path);
      const std::vector<RowClash> clashes = find_clashes(own, late_file.rows(), late_file.snapshot().modified_ns(),
                                                         *newer->applied, newer->applied_before);
      if (clashes.empty()) continue;
      const load::NamedFile read{TH_TRY(CheckedFile::check(follower_.table().schema(), reading_, newer->path))};
      TH_TRY(newer->confirm(read));
      for (const RowClash& clash : clashes) TH_TRY(check_late_rows(follower_.table(), late_file, read.file, clash));
    }
    TH_TRY(moved_.check_not_older(late_file));
    return follower_.options().choices.alike_is_other ? Result<>() : check_originals(late, own, late_file);
  }

  // A copy is newer than the rows that its original gained while it was made, so times do not show that it is late.
  Result<> check_originals(const Watched& late, const Applied& own, const CheckedFile& late_file) const {
    std::size_t compared = 0;
    for (const Watched* other : oldest_first_ | std::views::reverse) {
      const Applied ahead = other->queued.rows > 0 ? other->queued : other->applied.value_or(Applied());
      if (other == &late || !may_be_copy(as_late(late_file), ahead)) continue;
      if (++compared > kMostOriginals) break;
      const bool is_copy = begins_with_file(other->path, late_file);
      std::error_code gone;
      if (fs::file_size(other->path, gone) < other->stamp.size_bytes || gone) return other->has_changed();
      if (!is_copy) continue;
      const CheckedFile original = TH_TRY(CheckedFile::check(follower_.table().schema(), reading_, other->path));
      if (original.rows() < ahead.begun) return other->has_changed();
      TH_TRY(check_copied_rows(follower_.table(), late_file, original,
                               {{own.rows, late_file.rows()}, {late_file.rows(), ahead.begun}}));
    }
    return {};
  }

  Result<> check_emptied_files(const CheckedFile& late_file) {
    std::vector<std::string> newer;
    for (const auto& [whole_path, stamp] : empty_) {
      if (stamp.modified_ns >= late_file.snapshot().modified_ns()) newer.push_back(whole_path);
    }
    for (const SourceRecord& record : TH_TRY(follower_.table().find_sources(follower_.client(), newer))) {
      const Applied gone{.written_ns = record.origin->modified_ns, .gone = record.rows, .first_row = record.first_row};
      if (precedes_gone_rows(as_late(late_file), gone)) return is_too_late(late_file, record.name);
    }
    return {};
  }

  // For a file whose turn has not come. One without a record need not be read.
  Result<Applied> look_ahead(const Watched& file) {
    const auto check_one = [&](const std::string& path,
                               const std::optional<SourceRecord>& earlier) -> Result<std::optional<CheckedFile>> {
      if (!earlier) return std::nullopt;
      Result<CheckedFile> checked = CheckedFile::check(follower_.table().schema(), reading_, path, earlier->rows);
      if (is_being_written(checked)) return std::nullopt;
      return TH_TRY(std::move(checked));
    };
    std::vector<load::NamedFile> files =
        TH_TRY(check_files(follower_.client(), follower_.table(), reading_, {&file.path, 1}, check_one));
    TH_TRY(realign_records(follower_.client(), follower_.table(), files));
    return files.empty() ? Applied() : find_applied(files.front());
  }

  Follower& follower_;
  const load::Reading reading_;
  load::Loader loader_;
  FeedState state_ = follower_.state();
  std::vector<std::string> linked_;       // The names of those files elsewhere.
  std::map<std::string, Watched> files_;  // As in FolderScan.
  std::vector<Watched*> oldest_first_;
  std::set<std::string> left_out_;
  std::map<std::string, Stamp> empty_;
  MovedFiles moved_;
  std::optional<Clock::time_point> scanned_;
};

Result<> check_open(const load::RemoteTable& table) {
  if (!table.is_closed()) return {};
  return fail(
      Code::conflict, kSourceClosed,
      "nodes have been declared lost, so table {0} may lack rows or records of its files. For each file that was "
      "loaded, oldest first, run `tallyhost load {0} --resend --on-conflict=replace`, which brings deleted rows "
      "back, or `tallyhost source adopt {0}`. Then run `tallyhost source open {0}`",
      table.name());
}

Result<> follow_files(Options options, const std::string& name) {
  if (options.copy_again) return fail(Code::bad_request, "usage", "--copy-again is not for a folder of plain files");
  options.skip_lost = true;  // Its own record vouches for no row.
  Follower follower = TH_TRY(Follower::open(options, name));
  TH_TRY(check_open(follower.table()));
  TH_TRY(follower.take_over());
  fmt::print(stderr, "Following {}.\n", name);
  follower.begin_with_a_copy();
  return follower.keep_trying([&] -> Result<> {
    TH_TRY(check_open(follower.table()));
    Result<> outcome = Folder(follower).run();
    if (!outcome && is_race(outcome.error())) outcome.error().code = Code::unavailable;
    return outcome;
  });
}

}  // namespace

load::Loading loading_of(const Options& options) {
  load::Loading loading{options.client, options.reading, options.choices};
  loading.reading.sifts = !options.rejects.empty();
  return loading;
}

Result<> note_rows(const Follower& follower, CheckedFile& file, std::uint64_t passed_rows, FeedState& state) {
  std::vector<BadRecord> records;
  for (BadRow& row : file.take_bad_rows()) {
    if (row.rows_before >= passed_rows)
      records.push_back({fmt::format("{}:{}", file.path(), row.line), std::move(row.cause), std::move(row.text)});
  }
  state.changes += file.rows() - passed_rows;
  state.rejected += records.size();
  return follower.reject(records);
}

Result<> follow_folder(const Options& options) {
  const std::string root = load::root_path(options.place);
  const std::string name = load::mirror_name(root);
  if (options.end) {
    Follower follower = TH_TRY(Follower::open(options, name));
    return follower.has_mirror() ? end_delta_mirror(follower.client(), follower.table(), root) : follower.end();
  }
  std::error_code ignored;
  if (!fs::is_directory(name, ignored))
    return fail(Code::not_found, "no_folder", "there is no folder {}", options.place);
  if (options.reading.file.read.contains("source"))
    return fail(Code::bad_request, "usage", "--source is not for a folder that is followed");
  if (!options.rejects.empty() && load::whole_path(options.rejects).starts_with(name))
    return fail(Code::bad_request, "usage", "put the file of rejects outside the folder that is followed");
  return load::find_delta_root({&root, 1}) ? follow_delta(options, root) : follow_files(options, name);
}

}  // namespace th::follow
