// Follows a folder by loading what has changed in it, over and over. Each file is a source as for `load`, so the two
// commands can take turns. The folder's own record only has its lag.

#include <absl/time/clock.h>
#include <fcntl.h>
#include <sys/stat.h>

#include "cli/follow/follower.h"
#include "cli/follow/late_file.h"
#include "cli/load/lake_tables.h"
#include "cli/load/loader.h"
#include "cli/load/places.h"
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
constexpr std::size_t kFilesAtOnce = 256;

struct Stamp {
  // When it was last changed, and when it was made: a log and its successor may be written in one tick of the clock.
  std::array<std::int64_t, 4> times{};
  std::uint64_t inode = 0;
  std::uint64_t size_bytes = 0;

  auto operator<=>(const Stamp&) const = default;
};

// Nothing if it has gone. What is no regular file has no size.
Result<std::optional<Stamp>> stamp_of(const std::string& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_BASIC_STATS | STATX_BTIME, &status) != 0) {
    if (errno != ENOENT) return system_failure("read", path, errno);
    return std::nullopt;
  }
  return Stamp{{status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec, status.stx_btime.tv_sec, status.stx_btime.tv_nsec},
               status.stx_ino,
               S_ISREG(status.stx_mode) ? status.stx_size : 0};
}

// What a file has beyond the rows that were read.
enum class Rest : std::uint8_t {
  nothing,        // Or only what is known to be no row yet.
  being_written,  // Where order counts, newer files wait for it.
  in_doubt,       // A line of CSV without a line end or a writer. Only the user knows whether it is whole.
};

struct Watched {
  Stamp stamp;
  bool is_due = true;
  bool is_new = true;  // The scan before found no file under this name, or another.
  Clock::time_point look_again = Clock::time_point::max();  // For an end that its writer may have finished by then.
  std::optional<CheckedFile> loaded;                        // If it can go on from there.
  Rest rest = Rest::nothing;
  bool is_hashed = true;  // Its loaded bytes have been compared since it last grew.
  Clock::time_point next_hash;
  std::optional<Applied> applied;  // Unless it has changed since that was found out.
  Applied applied_before;          // The same before its latest rows were sent.
  // What the log of its Delta table said at its last check: live or uncommitted.
  std::optional<std::pair<load::DeltaFile, load::Liveness>> in_delta;
};

// A file has been rotated or removed under the loader's hands, or another loader has come between.
bool is_race(const Error& error) {
  return error.reason == "changed" || error.reason == kSourceChanged || error.reason == kSourceFenced ||
         (error.code == Code::not_found && error.reason != "unknown_table");
}

std::unexpected<Error> replaced(const std::string& path) {
  return fail(Code::failed, "changed", "{} has just been replaced", path);
}

class Folder {
 public:
  Folder(Follower& follower, std::string path)
      : follower_(follower),
        path_(std::move(path)),
        reading_(follower.options().reading),
        choices_(follower.options().choices) {
    reading_.follows = reading_.takes_empty = choices_.follows = true;
    choices_.on_conflict = "replace";
    reading_.sifts = !follower.options().rejects.empty();
    loader_.emplace(follower.client(), follower.table(), load::Loading{follower.options().client, reading_, choices_});
  }

  Result<> run() {
    for (Clock::time_point reported; !is_stopping();) {
      const Clock::time_point began = Clock::now();
      const std::int64_t began_us = absl::ToUnixMicros(absl::Now());
      const std::vector<std::string> due = TH_TRY(scan());
      const auto scanning = std::chrono::ceil<Duration>(Clock::now() - began);
      // A scan during a rotation may find the new log and miss the old one, whose last rows must come first.
      const auto first_new = std::ranges::find_if(due, [this](const auto& path) { return files_.at(path).is_new; });
      TH_TRY(load_all({due.begin(), first_new}));
      const auto lags = [](const auto& entry) { return entry.second.is_due || entry.second.rest == Rest::in_doubt; };
      if (std::ranges::none_of(files_, lags) && !is_stopping()) {
        state_.current_us = began_us;
        state_.copying = false;
      }
      if (Clock::now() - reported >= kReportInterval) {
        TH_TRY(follower_.save(state_));
        reported = Clock::now();
      }
      if (first_new == due.end()) pause_for(std::max(kShortestPause, kPausesForAScan * scanning));
    }
    return follower_.save(state_);
  }

 private:
  Result<std::vector<std::string>> scan() {
    std::map<std::string, Watched> present;
    std::set<std::pair<decltype(Stamp::times), std::string>> due;
    const load::FolderFiles found = TH_TRY(load::files_in(path_));
    for (const std::string& path : found.left_out) {
      if (!left_out_.contains(path)) fmt::print(stderr, "{}: it is left out for its extension\n", printable(path));
    }
    left_out_ = {found.left_out.begin(), found.left_out.end()};
    for (const std::string& path : found.read) {
      const std::optional<Stamp> now = TH_TRY(stamp_of(path));
      if (!now || now->size_bytes == 0) continue;
      const Stamp stamp = *now;
      present.insert(files_.extract(path));
      Watched& file = present[path];
      file.is_new = stamp.inode != file.stamp.inode || stamp.size_bytes < file.stamp.size_bytes;
      if (stamp != file.stamp && (stamp.inode != file.stamp.inode || stamp.size_bytes <= file.stamp.size_bytes))
        file.loaded.reset();
      if (stamp != file.stamp) file.applied.reset();
      if (!file.loaded) file.applied_before = {};
      file.is_due = std::exchange(file.stamp, stamp) != stamp || file.is_due || Clock::now() >= file.look_again;
      look_for_edits(file);
      TH_TRY(look_for_commits(path, file));
      if (file.is_due) due.emplace(stamp.times, path);
    }
    files_ = std::move(present);
    std::vector<std::string> paths;
    paths.reserve(due.size());
    for (const auto& [times, path] : due) paths.push_back(path);
    return paths;
  }

  static void look_for_edits(Watched& file) {
    const Clock::time_point began = Clock::now();
    if (file.is_hashed || !file.loaded || began < file.next_hash) return;
    if (!file.loaded->is_intact()) {
      file.loaded.reset();
      file.is_due = true;
    }
    file.is_hashed = true;
    file.next_hash = Clock::now() + kPausesForAHash * (Clock::now() - began);
  }

  // A commit that takes a loaded file away may add another with the same rows, which must not be sent.
  static Result<> look_for_commits(const std::string& path, Watched& file) {
    if (!file.in_delta || TH_TRY(file.in_delta->first.liveness()) == file.in_delta->second) return {};
    file.is_due = true;
    if (file.in_delta->second == load::Liveness::uncommitted) return {};
    return fail(Code::bad_request, "lake_table",
                "{}: its Delta table has deleted or rewritten rows of this file, and only appends can be followed; "
                "export the table to plain files",
                path);
  }

  // Whether the order of rows decides which values stay.
  bool is_ordered() const {
    const Schema& schema = follower_.table().schema();
    return !numbering_columns(schema) && !schema.version_by;
  }

  // Whether an older file holds rows back, which must come first.
  Result<bool> must_wait(const std::string& path) {
    std::erase_if(unfinished_,
                  [this](const auto& one) { return !files_.contains(one) || files_.at(one).rest == Rest::nothing; });
    if (!is_ordered()) return false;
    for (const std::string& other : unfinished_) {
      const Watched& older = files_.at(other);
      if (std::tie(older.stamp.times, other) >= std::tie(files_.at(path).stamp.times, path)) continue;
      if (older.rest == Rest::being_written || older.is_due) return true;
      return fail(
          Code::bad_request, "ambiguous",
          "{}: its last line has no line end, so it may be half of a row, and the newer file {} waits for it. "
          "End the line, or give --last-line=whole to store such lines, or --last-line=skip to go on without them",
          other, path);
    }
    return false;
  }

  // No row may be sent over that of a newer file. A refusal changes no record, so the next start repeats it.
  Result<> check_order(std::span<const load::NamedFile> batch) {
    const auto applied = TH_TRY(find_applied(batch));
    for (std::size_t at = 0; at < batch.size(); ++at) files_.at(batch[at].file.path()).applied = applied[at];
    for (std::size_t at = 0; at < batch.size(); ++at) {
      const CheckedFile& file = batch[at].file;
      if (applied[at].rows < file.rows()) TH_TRY(check_against_newer({file, applied[at].rows, file.rows()}));
    }
    return {};
  }

  Result<> check_against_newer(FileRows late) {
    const Schema& schema = follower_.table().schema();
    for (const auto& times = files_.at(late.file.path()).stamp.times; auto& [path, file] : files_) {
      if (file.stamp.times <= times) continue;
      if (!file.applied) file.applied = TH_TRY(look_ahead(path));
      if (file.applied->precedes(late.file)) continue;
      const CheckedFile newer = TH_TRY(CheckedFile::check(schema, reading_, path));
      if (newer.snapshot().inode() != file.stamp.inode) return replaced(path);
      const std::uint64_t older_rows = file.applied_before.precedes(late.file) ? file.applied_before.rows : 0;
      TH_TRY(check_late_rows(schema, late, {newer, older_rows, file.applied->rows}));
    }
    return {};
  }

  // For a file whose turn has not come. A fault of one that was never loaded can wait until then.
  Result<Applied> look_ahead(const std::string& path) {
    const load::RemoteTable& table = follower_.table();
    const auto check_one = [&](const std::string&,
                               const std::optional<SourceRecord>& earlier) -> Result<std::optional<CheckedFile>> {
      Result<CheckedFile> checked = CheckedFile::check(table.schema(), reading_, path);
      if (!checked && (!earlier || checked.error().reason == load::kBeingWritten)) return std::nullopt;
      return TH_TRY(std::move(checked));
    };
    const std::vector<load::NamedFile> files =
        TH_TRY(check_files(follower_.client(), table, reading_, {&path, 1}, check_one));
    if (files.empty()) return Applied();
    return TH_TRY(find_applied(files)).front();
  }

  void note_sent(const CheckedFile& sent) {
    Watched& file = files_.at(sent.path());
    if (sent.can_go_on()) file.loaded = auto(sent);
    if (file.applied && file.applied->rows < sent.rows())
      file.applied_before = std::exchange(*file.applied, {sent.rows(), sent.snapshot().modified_ns()});
  }

  // No row is bad for a column that the table has gained meanwhile. A save fails with kTableAltered then.
  Result<> confirm_schema() { return follower_.save(state_); }

  Result<> load_all(std::span<const std::string> paths) {
    for (std::size_t at = 0; at < paths.size() && !is_stopping(); at += kFilesAtOnce) {
      const std::span some = paths.subspan(at, std::min(kFilesAtOnce, paths.size() - at));
      TH_TRY(load_some(some));
      if (std::ranges::any_of(some, [this](const auto& path) { return files_.at(path).is_due; })) break;
    }
    return {};
  }

  // A log may be copied and truncated between the scan and its reading. Only a listing after that must show the copy.
  Result<bool> has_missed_older_rows(std::span<const load::NamedFile> batch) const {
    std::int64_t newest_ns = 0;
    for (const load::NamedFile& named : batch) {
      const load::Snapshot& read = named.file.snapshot();
      if (named.file.can_send_all() && read.changed_lately()) newest_ns = std::max(newest_ns, read.modified_ns());
    }
    if (newest_ns == 0) return false;
    const load::FolderFiles found = TH_TRY(load::files_in(path_));
    for (const std::string& path : found.read) {
      const std::optional<Stamp> now = TH_TRY(stamp_of(path));
      std::error_code ignored;
      if (!now && !files_.contains(path) && !fs::is_symlink(path, ignored)) return true;  // It may have been packed.
      const auto seen = files_.find(path);
      if (!now || now->size_bytes == 0 || (seen != files_.end() && seen->second.stamp.inode == now->inode)) continue;
      if (now->times[0] * std::nano::den + now->times[1] <= newest_ns) return true;
    }
    return false;
  }

  // The files before a bad one are loaded.
  Result<> load_some(std::span<const std::string> paths) {
    Result<> all_good;
    const auto check_one = [&](const std::string& path,
                               const std::optional<SourceRecord>& earlier) -> Result<std::optional<CheckedFile>> {
      if (!all_good) return std::nullopt;
      Result<std::optional<CheckedFile>> checked = check(path, earlier);
      if (checked) return checked;
      all_good = std::unexpected(checked.error());
      return std::nullopt;
    };
    const load::RemoteTable& table = follower_.table();
    std::vector<load::NamedFile> files = TH_TRY(check_files(follower_.client(), table, reading_, paths, check_one));
    if (!all_good || std::ranges::any_of(files, [](const auto& named) { return named.file.has_bad_rows(); }))
      TH_TRY(confirm_schema());
    if (files.empty()) return all_good;
    for (auto& [path, file] : files_) TH_TRY(look_for_commits(path, file));
    if (is_ordered() && TH_TRY(has_missed_older_rows(files))) {
      for (const std::string& path : paths) files_.at(path).is_due = true;
      return {};
    }
    if (is_ordered()) TH_TRY(check_order(files));
    const std::vector<load::OpenFile> opened = TH_TRY(loader_->open(files));
    std::uint64_t new_rows = 0;
    for (std::size_t at = 0; at < files.size(); ++at) {
      TH_TRY(reject(files[at].file, opened[at].passed_rows));
      new_rows += files[at].file.rows() - opened[at].passed_rows;
    }
    TH_TRY(loader_->send(opened).outcome);
    state_.changes += new_rows;
    for (const load::NamedFile& named : files) note_sent(named.file);
    return all_good;
  }

  // Nothing if its writer has yet to finish any more of it.
  Result<std::optional<CheckedFile>> check(const std::string& path, const std::optional<SourceRecord>& earlier) {
    Watched& file = files_.at(path);
    if (TH_TRY(must_wait(path))) return std::nullopt;
    file.is_due = false;
    file.look_again = Clock::time_point::max();
    const bool goes_on =
        file.loaded && earlier && earlier->rows == file.loaded->rows() && earlier->position == earlier->rows;
    const auto waits = [](const Result<CheckedFile>& checked) {
      return !checked && checked.error().reason == load::kBeingWritten;
    };
    const Clock::time_point began = Clock::now();
    Result<CheckedFile> checked = goes_on ? file.loaded->check_rest() : std::unexpected(Error());
    file.is_hashed = !checked && !waits(checked);
    if (file.is_hashed)
      checked = CheckedFile::check(follower_.table().schema(), reading_, path, earlier ? earlier->rows : 0);
    const Rest rest = waits(checked) ? Rest::being_written : checked ? rest_of(*checked) : Rest::nothing;
    if (rest != Rest::being_written && checked && checked->has_unfinished_end() && !checked->snapshot().may_go_on())
      fmt::print(stderr, "{}: its last line is left out until it ends{}\n", printable(path),
                 rest == Rest::in_doubt ? ". If it is whole, give --last-line=whole" : "");
    file.rest = rest;
    if (rest != Rest::nothing) unfinished_.insert(path);
    if (rest == Rest::being_written)
      file.look_again = Clock::now() + kReportInterval + kPausesForAScan * (Clock::now() - began);
    // Newer files do not wait for it, since its commit may never come.
    const bool is_uncommitted = !checked && !earlier && checked.error().reason == load::kUncommitted;
    const bool needs_log = is_uncommitted || (checked && checked->parquet() && !reading_.file.live_files);
    file.in_delta.reset();
    if (const auto place = needs_log ? TH_TRY(load::DeltaFile::at(path)) : std::nullopt)
      file.in_delta = {*place, is_uncommitted ? load::Liveness::uncommitted : load::Liveness::live};
    if (is_uncommitted) fmt::print(stderr, "{}: it is left out until its Delta log lists it\n", printable(path));
    if (waits(checked) || is_uncommitted) return std::nullopt;
    if (checked && checked->snapshot().inode() != file.stamp.inode) return replaced(path);
    if (!checked && !reading_.sifts && checked.error().reason == "bad_row")
      checked.error().detail += ". To set such records aside and go on, give --rejects FILE";
    return TH_TRY(std::move(checked));
  }

  Rest rest_of(const CheckedFile& file) const {
    if (!file.has_unfinished_end() || reading_.file.last_line == "skip") return Rest::nothing;
    if (file.snapshot().may_go_on()) return Rest::being_written;
    return file.format() == Format::csv ? Rest::in_doubt : Rest::nothing;
  }

  Result<> reject(CheckedFile& file, std::uint64_t passed_rows) {
    std::vector<BadRecord> records;
    for (BadRow& row : file.take_bad_rows()) {
      if (row.rows_before >= passed_rows)
        records.push_back({fmt::format("{}:{}", file.path(), row.line), std::move(row.cause), std::move(row.text)});
    }
    state_.rejected += records.size();
    return follower_.reject(records);
  }

  Follower& follower_;
  std::optional<load::Loader> loader_;
  const std::string path_;
  load::Reading reading_;
  load::Choices choices_;
  FeedState state_ = follower_.state();
  std::map<std::string, Watched> files_;
  std::set<std::string> unfinished_;  // At least those of `files_` that have a rest.
  std::set<std::string> left_out_;
};

}  // namespace

Result<> follow_folder(const Options& options) {
  std::error_code ignored;
  const std::string name = fs::weakly_canonical(fs::absolute(options.place, ignored), ignored) / "";
  if (!options.end && !fs::is_directory(name, ignored))
    return fail(Code::not_found, "no_folder", "there is no folder {}", options.place);
  if (options.reading.file.read.contains("source"))
    return fail(Code::bad_request, "usage", "--source is not for a folder that is followed");
  if (!options.rejects.empty() &&
      fs::weakly_canonical(fs::absolute(options.rejects, ignored), ignored).string().starts_with(name))
    return fail(Code::bad_request, "usage", "put the file of rejects outside the folder that is followed");
  Follower follower = TH_TRY(Follower::open(options, name));
  if (options.end) return follower.end();
  TH_TRY(follower.take_over());
  fmt::print(stderr, "Following {}.\n", name);
  follower.begin_with_a_copy();
  return follower.keep_trying([&] {
    Result<> outcome = Folder(follower, options.place).run();
    if (!outcome && is_race(outcome.error())) outcome.error().code = Code::unavailable;
    return outcome;
  });
}

}  // namespace th::follow
