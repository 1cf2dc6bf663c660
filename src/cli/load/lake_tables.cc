#include "cli/load/lake_tables.h"

#include <algorithm>
#include <filesystem>
#include <map>
#include <mutex>

#include "cli/load/places.h"
#include "ingest/formats/read_options.h"
#include "os/store/external_store.h"

namespace th::load {
namespace {

namespace fs = std::filesystem;

bool has_iceberg_metadata(const fs::path& folder) {
  std::error_code ignored;
  return std::ranges::any_of(
      fs::directory_iterator(folder / "metadata", ignored),
      [](const fs::directory_entry& entry) { return entry.path().string().ends_with(".metadata.json"); });
}

// A folder's time is coarse, so a local log is also read again if its next commit is there. One in S3 is read once.
Result<std::shared_ptr<const DeltaLog>> log_of(const std::string& table) {
  static std::mutex mutex;
  static std::map<std::string, std::pair<fs::file_time_type, std::shared_ptr<const DeltaLog>>> known;
  const std::scoped_lock lock(mutex);
  const std::string folder = table + "/_delta_log";
  auto& [changed_at, log] = known[folder];
  std::error_code ignored;
  const fs::file_time_type time = fs::last_write_time(folder, ignored);
  if (!log || changed_at != time || fs::exists(fmt::format("{}/{:020}.json", folder, log->next_version), ignored)) {
    log = std::make_shared<const DeltaLog>(TH_TRY(DeltaLog::read(folder)));
    changed_at = time;
  }
  return log;
}

std::unexpected<Error> in_a_lake(const std::string& folder, const char* reason = "lake_table") {
  return fail(Code::bad_request, reason,
              "{} is a Delta, Hudi or Iceberg table, and this file may hold rows that were deleted or replaced; "
              "export the table to plain files, or give --live-files if these hold only its present rows",
              folder);
}

// Without the log, only the path can show that partition values are kept elsewhere: it has a folder such as Xq/.
Result<> check_folders(const DeltaFile& file) {
  if (std::cmp_equal(folder_values(file.name).size(), std::ranges::count(file.name, '/'))) return {};
  return fail(Code::bad_request, "lake_table",
              "{} is a Delta table, and this file's partition values may be only in its log, which S3 forbids reading; "
              "allow s3:GetObject for its _delta_log, or export the table to plain files",
              file.folder);
}

Result<> check_layout(const DeltaFile& file) {
  const auto log = TH_TRY(file.log());
  if (!log) return check_folders(file);
  const FolderValues in_path = folder_values(file.name);
  const auto is_in_path = [&](const std::string& column) { return in_path.contains(column); };
  if (!log->maps_columns && std::ranges::all_of(log->partition_columns, is_in_path)) return {};
  return fail(Code::bad_request, "lake_table",
              "{} is a Delta table, and only its log has this file's {}; export the table to plain files", file.folder,
              log->maps_columns ? "column names" : "partition values");
}

Result<> check_local(const std::string& path, bool is_called_live) {
  if (const std::optional<DeltaFile> file = TH_TRY(DeltaFile::at(path))) {
    TH_TRY(check_layout(*file));
    const Liveness liveness = is_called_live ? Liveness::live : TH_TRY(file->liveness());
    if (liveness == Liveness::uncommitted) return in_a_lake(file->folder, kUncommitted);
    if (liveness == Liveness::doubtful) return in_a_lake(file->folder);
  }
  if (is_called_live) return {};
  std::error_code ignored;
  for (fs::path inner = fs::weakly_canonical(path, ignored); inner.has_relative_path(); inner = inner.parent_path()) {
    const fs::path folder = inner.parent_path();
    if (fs::exists(folder / ".hoodie", ignored) || (inner.filename() == "data" && has_iceberg_metadata(folder)))
      return in_a_lake(folder);
  }
  return {};
}

// Which of the names that mark a table are in this folder of S3. One that may not be listed counts as a plain one,
// unless a Delta log shows by name.
Result<std::set<std::string>> marks_in(const std::string& folder) {
  static std::mutex mutex;
  static std::map<std::string, std::set<std::string>> known;
  const std::scoped_lock lock(mutex);
  if (known.contains(folder)) return known[folder];
  const auto names = list_folder(folder);
  if (!names && names.error().reason != kS3Forbids) {
    return fail(names.error().code, names.error().reason, "cannot see whether {} is a Delta, Hudi or Iceberg table: {}",
                folder, names.error().detail);
  }
  std::set<std::string> marks;
  if (!names && (TH_TRY(shows_object(fmt::format("{}/_delta_log/{:020}.json", folder, 0))) ||
                 TH_TRY(shows_object(folder + "/_delta_log/_last_checkpoint"))))
    marks.insert("_delta_log");
  for (const std::string& name : names.value_or(std::nullopt).value_or(std::vector<std::string>())) {
    if (name == "_delta_log" || name == ".hoodie" || name == "metadata") marks.insert(name);
  }
  return known[folder] = marks;
}

// Of an object in S3, from the innermost to the bucket.
std::vector<std::string> folders_above(const std::string& path) {
  std::vector<std::string> folders;
  for (std::size_t end = path.rfind('/'); path[end - 1] != '/'; end = path.rfind('/', end - 1))
    folders.push_back(path.substr(0, end));
  return folders;
}

// No log vouches for a file there.
Result<> check_remote(const std::string& path, bool is_called_live) {
  if (is_called_live) {
    const std::optional<DeltaFile> file = TH_TRY(DeltaFile::at(path));
    return file ? check_layout(*file) : Result<>();
  }
  for (const std::string& folder : folders_above(path)) {
    const std::set<std::string> marks = TH_TRY(marks_in(folder));
    if (marks.contains("_delta_log") || marks.contains(".hoodie") ||
        (marks.contains("metadata") && path.starts_with(folder + "/data/")))
      return in_a_lake(folder);
  }
  return {};
}

}  // namespace

Result<> check_lake_file(const std::string& path, bool is_called_live) {
  return is_s3(path) ? check_remote(path, is_called_live) : check_local(path, is_called_live);
}

Result<std::optional<DeltaFile>> DeltaFile::at(const std::string& path) {
  if (is_s3(path)) {
    for (const std::string& folder : folders_above(path)) {
      if (TH_TRY(marks_in(folder)).contains("_delta_log")) return DeltaFile{folder, path.substr(folder.size() + 1)};
    }
    return std::nullopt;
  }
  std::error_code ignored;
  const fs::path file = fs::weakly_canonical(path, ignored);
  for (fs::path folder = file; folder.has_relative_path();) {
    folder = folder.parent_path();
    if (fs::exists(folder / "_delta_log", ignored)) return DeltaFile{folder, file.lexically_relative(folder)};
  }
  return std::nullopt;
}

Result<Liveness> DeltaFile::liveness() const { return TH_TRY(log_of(folder))->liveness_of(name); }

Result<std::shared_ptr<const DeltaLog>> DeltaFile::log() const {
  auto log = log_of(folder);
  if (!log && log.error().reason == kS3Forbids) return nullptr;
  return log;
}

}  // namespace th::load
