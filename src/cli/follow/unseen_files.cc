#include "cli/follow/unseen_files.h"

#include <absl/strings/ascii.h>
#include <absl/time/clock.h>

namespace th::follow {
namespace {

// The logs of one writer differ only in their dates.
std::string without_digits(const std::string& path) {
  std::string name = load::unpacked_name(path);
  std::erase_if(name, absl::ascii_isdigit);
  return name;
}

Result<> check_between(Follower& follower, const std::string& last, std::int64_t last_ns, const std::string& live,
                       const FolderScan& scan) {
  const FolderScan beside = TH_TRY(FolderScan::take(std::filesystem::path(live).parent_path(), {}, false));
  for (const auto& [path, file] : beside.files) {
    const std::int64_t time_ns = file.stamp.modified_ns;
    if (scan.files.contains(path) || without_digits(path) != without_digits(live) || time_ns < last_ns ||
        time_ns > scan.files.at(live).stamp.modified_ns ||
        !TH_TRY(follower.table().find_sources(follower.client(), std::array{load::unpacked_name(path)})).empty())
      continue;
    return fail(Code::conflict, "ambiguous_source",
                "{0}: a link has moved from {1} to {2} unseen, and may have named this file in between. If it did, run "
                "`tallyhost load {3} {4} --on-conflict=replace`. Otherwise run `tallyhost source adopt {3} {4} "
                "--some-gone`",
                path, last, live, follower.table().name(), load::shell_word(path));
  }
  return {};
}

}  // namespace

Result<> MovedFiles::see(Follower& follower, const FolderScan& scan) {
  std::set<std::string> present;
  for (const auto& [path, file] : scan.files) present.insert(load::unpacked_name(path));
  for (const auto& [path, stamp] : scan.empty) present.insert(path);
  std::vector<std::string> gone;
  if (present_) std::ranges::set_difference(*present_, present, std::back_inserter(gone));
  const load::RemoteTable& table = follower.table();
  SourceRecords records = TH_TRY(table.find_sources(follower.client(), gone));
  // A record may have been renamed since the last scan.
  if (!present_ || records.size() < gone.size()) records = TH_TRY(table.all_sources(follower.client()));
  const std::int64_t now_ns = absl::GetCurrentTimeNanos();  // Earlier releases recorded times in the future too.
  for (const SourceRecord& record : records) {
    const bool was_here =
        record.name.starts_with(follower.name()) || record.origin->first_name == hash_of_source_name(follower.name());
    const std::int64_t time_ns = record.origin->modified_ns;
    if (!was_here || present.contains(record.name) || time_ns <= newest_ns_ || time_ns > now_ns) continue;
    newest_ = record.name;
    newest_ns_ = time_ns;
  }
  // It has come back, and speaks for itself.
  const bool is_back = present.contains(newest_);
  present_ = std::move(present);
  if (!is_back) return {};
  *this = {};
  return see(follower, scan);
}

Result<> MovedFiles::check_not_older(const load::CheckedFile& file) const {
  if (file.snapshot().modified_ns() >= newest_ns_) return {};
  return fail(Code::conflict, "ambiguous_source",
              "{}: it is older than {}, which was loaded and has gone, and it may replace that file's rows. If it was "
              "loaded under another name, run `tallyhost source rename` for it. If its rows should win, `touch` it. "
              "Otherwise move it out of the folder, and `tallyhost load --on-conflict=skip` adds its other rows",
              file.path(), newest_);
}

Result<> check_no_log_skipped(Follower& follower, const FolderScan& scan) {
  std::map<std::string, const std::pair<const std::string, FoundFile>*> last_of_kind;
  for (const auto& entry : scan.files) {
    if (entry.second.is_listed) continue;
    const auto*& last = last_of_kind[without_digits(entry.first)];
    if (last == nullptr || last->second.stamp.modified_ns < entry.second.stamp.modified_ns) last = &entry;
  }
  for (const auto& [path, file] : scan.files) {
    const auto last = file.is_listed && !path.starts_with(follower.name()) ? last_of_kind.find(without_digits(path))
                                                                           : last_of_kind.end();
    if (last != last_of_kind.end())
      TH_TRY(check_between(follower, last->second->first, last->second->second.stamp.modified_ns, path, scan));
  }
  return {};
}

}  // namespace th::follow
