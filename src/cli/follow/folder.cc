// Follows a folder by loading what has changed in it, over and over. Each file is a source as for `load`, so the two
// commands can take turns. The folder's own record only has its lag.

#include <absl/time/clock.h>
#include <fcntl.h>
#include <sys/stat.h>

#include "cli/follow/follower.h"
#include "cli/load/file_sender.h"
#include "cli/load/open_sources.h"
#include "cli/load/places.h"

namespace th::follow {
namespace {

namespace fs = std::filesystem;
using load::CheckedFile;

// It polls, since a file server reports no changes. In a large folder it spends a fifth of its time on that at most.
constexpr Duration kShortestPause = 50ms;
constexpr int kPausesForAScan = 4;
constexpr std::size_t kFilesAtOnce = 256;
// About one piece. Fewer rows need only one connection.
constexpr std::uint64_t kManyRows = 100'000;

struct Stamp {
  // When it was last changed, and when it was made: a log and its successor may be written in one tick of the clock.
  std::array<std::int64_t, 4> times{};
  std::uint64_t inode = 0;
  std::uint64_t size_bytes = 0;

  auto operator<=>(const Stamp&) const = default;
};

struct Watched {
  Stamp stamp;
  bool is_due = true;
  bool is_new = true;  // The scan before found no file under this name, or another.
  Clock::time_point look_again = Clock::time_point::max();  // For an end that its writer may have finished by then.
  std::optional<CheckedFile> loaded;                        // If it can go on from there.
};

// A file has been rotated or removed under the loader's hands, or another loader has come between.
bool is_race(const Error& error) {
  return error.reason == "changed" || error.reason == kSourceChanged || error.reason == kSourceFenced ||
         (error.code == Code::not_found && error.reason != "unknown_table");
}

class Folder {
 public:
  Folder(Follower& follower, std::string path)
      : follower_(follower),
        path_(std::move(path)),
        reading_(follower.options().reading),
        choices_(follower.options().choices) {
    reading_.follows = choices_.follows = true;
    reading_.sifts = !follower.options().rejects.empty();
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
      if (first_new == due.end() && !is_stopping()) {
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
    for (const std::string& path : TH_TRY(load::files_in(path_))) {
      struct statx status{};
      if (statx(AT_FDCWD, path.c_str(), 0, STATX_BASIC_STATS | STATX_BTIME, &status) != 0 && errno != ENOENT)
        return system_failure("read", path, errno);
      if (!S_ISREG(status.stx_mode) || status.stx_size == 0) continue;
      const Stamp stamp{
          {status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec, status.stx_btime.tv_sec, status.stx_btime.tv_nsec},
          status.stx_ino,
          status.stx_size};
      present.insert(files_.extract(path));
      Watched& file = present[path];
      file.is_new = stamp.inode != file.stamp.inode || stamp.size_bytes < file.stamp.size_bytes;
      if (stamp != file.stamp && (stamp.inode != file.stamp.inode || stamp.size_bytes <= file.stamp.size_bytes))
        file.loaded.reset();
      file.is_due = std::exchange(file.stamp, stamp) != stamp || file.is_due || Clock::now() >= file.look_again;
      if (file.is_due) due.emplace(stamp.times, path);
    }
    files_ = std::move(present);
    std::vector<std::string> paths;
    paths.reserve(due.size());
    for (const auto& [times, path] : due) paths.push_back(path);
    return paths;
  }

  Result<> load_all(std::span<const std::string> paths) {
    for (std::size_t at = 0; at < paths.size() && !is_stopping(); at += kFilesAtOnce)
      TH_TRY(load_some(paths.subspan(at, std::min(kFilesAtOnce, paths.size() - at))));
    return {};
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
    std::vector<load::NamedFile> files =
        TH_TRY(check_files(follower_.client(), table, reading_, paths, load::UnknownFiles::refuse, check_one));
    if (files.empty()) return all_good;
    const auto sources = TH_TRY(open_sources(follower_.client(), table, files, choices_));
    std::uint64_t new_rows = 0;
    for (std::size_t at = 0; at < files.size(); ++at) {
      const std::uint64_t passed = sources[at].value_or(SourceRecord()).position;
      TH_TRY(reject(files[at].file, passed));
      new_rows += files[at].file.rows() - std::min(passed, files[at].file.rows());
    }
    // Where rows have a key, their order decides which values stay.
    const bool in_any_order = std::ranges::all_of(files, [](const auto& named) { return named.file.numbered(); });
    load::Sending sending{.client = follower_.options().client, .on_conflict = "replace", .resumes_all = true};
    if (!in_any_order || new_rows < kManyRows) sending.jobs = 1;
    TH_TRY(send_files(table, sending, files, sources).outcome);
    state_.changes += new_rows;
    for (load::NamedFile& named : files) {
      if (named.file.can_go_on()) files_.at(named.file.path()).loaded = auto(named.file);
    }
    return all_good;
  }

  // Nothing if its writer has yet to finish any more of it.
  Result<std::optional<CheckedFile>> check(const std::string& path, const std::optional<SourceRecord>& earlier) {
    Watched& file = files_.at(path);
    file.is_due = false;
    file.look_again = Clock::time_point::max();
    const bool goes_on =
        file.loaded && earlier && earlier->rows == file.loaded->rows() && earlier->position == earlier->rows;
    const auto waits = [](const Result<CheckedFile>& checked) {
      return !checked && checked.error().reason == load::kBeingWritten;
    };
    const Clock::time_point began = Clock::now();
    Result<CheckedFile> checked = goes_on ? file.loaded->check_rest() : std::unexpected(Error());
    if (!checked && !waits(checked))
      checked = CheckedFile::check(follower_.table().schema(), reading_, path, earlier ? earlier->rows : 0);
    if (waits(checked) || (checked && checked->has_unfinished_end()))
      file.look_again = Clock::now() + kReportInterval + kPausesForAScan * (Clock::now() - began);
    if (waits(checked)) return std::nullopt;
    if (checked && checked->snapshot().inode() != file.stamp.inode)
      return fail(Code::failed, "changed", "{} has just been replaced", path);
    if (!checked && !reading_.sifts && checked.error().reason == "bad_row")
      checked.error().detail += ". To set such records aside and go on, give --rejects FILE";
    return TH_TRY(std::move(checked));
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
  const std::string path_;
  load::Reading reading_;
  load::Choices choices_;
  FeedState state_ = follower_.state();
  std::map<std::string, Watched> files_;
};

}  // namespace

Result<> follow_folder(const Options& options) {
  std::error_code ignored;
  const std::string name = fs::weakly_canonical(fs::absolute(options.place, ignored), ignored) / "";
  if (!options.end && !fs::is_directory(name, ignored))
    return fail(Code::not_found, "no_folder", "there is no folder {}", options.place);
  if (options.reading.file.read.contains("source") || !options.reading.file.last_line.empty())
    return fail(Code::bad_request, "usage", "--source and --last-line are not for a folder that is followed");
  if (!options.rejects.empty() &&
      fs::weakly_canonical(fs::absolute(options.rejects, ignored), ignored).string().starts_with(name))
    return fail(Code::bad_request, "usage", "put the file of rejects outside the folder that is followed");
  Follower follower = TH_TRY(Follower::open(options, name));
  if (options.end) return follower.forget();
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
