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

Result<> check_layout(const DeltaLog& log, const DeltaFile& file) {
  const FolderValues in_path = folder_values(file.name);
  const auto is_in_path = [&](const std::string& column) { return in_path.contains(column); };
  if (!log.maps_columns && std::ranges::all_of(log.partition_columns, is_in_path)) return {};
  return fail(Code::bad_request, "lake_table",
              "{} is a Delta table, and only its log has this file's {}; export the table to plain files", file.folder,
              log.maps_columns ? "column names" : "partition values");
}

Result<> check_local(const std::string& path, bool is_called_live) {
  if (const std::optional<DeltaFile> file = DeltaFile::at(path)) {
    const auto log = TH_TRY(log_of(file->folder));
    TH_TRY(check_layout(*log, *file));
    const Liveness liveness = is_called_live ? Liveness::live : log->liveness_of(file->name);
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

// No log vouches for a file there. A folder that may not be listed counts as a plain one, unless a Delta log shows by
// name.
Result<> check_remote(const std::string& path, bool is_called_live) {
  static std::mutex mutex;
  static std::map<std::string, std::vector<std::string>> listed;
  const std::scoped_lock lock(mutex);
  for (std::size_t end = path.rfind('/'); path[end - 1] != '/'; end = path.rfind('/', end - 1)) {
    const std::string folder = path.substr(0, end);
    if (!listed.contains(folder)) {
      const auto names = list_folder(folder);
      if (!names && names.error().reason != kS3Forbids) {
        return fail(names.error().code, names.error().reason,
                    "cannot see whether {} is a Delta, Hudi or Iceberg table: {}", folder, names.error().detail);
      }
      const bool has_log = !names && (TH_TRY(shows_object(fmt::format("{}/_delta_log/{:020}.json", folder, 0))) ||
                                      TH_TRY(shows_object(folder + "/_delta_log/_last_checkpoint")));
      listed[folder] = names.value_or(std::nullopt).value_or(std::vector<std::string>());
      if (has_log) listed[folder] = {"_delta_log"};
    }
    const auto has = [&](std::string_view name) { return std::ranges::binary_search(listed[folder], name); };
    const bool is_lake =
        has("_delta_log") || has(".hoodie") || (has("metadata") && path.substr(end).starts_with("/data/"));
    if (is_lake && !is_called_live) return in_a_lake(folder);
    if (!has("_delta_log")) continue;
    auto log = log_of(folder);
    if (!log && log.error().reason == kS3Forbids) return {};
    return check_layout(*TH_TRY(std::move(log)), {folder, path.substr(end + 1)});
  }
  return {};
}

}  // namespace

Result<> check_lake_file(const std::string& path, bool is_called_live) {
  return is_s3(path) ? check_remote(path, is_called_live) : check_local(path, is_called_live);
}

std::optional<DeltaFile> DeltaFile::at(const std::string& path) {
  std::error_code ignored;
  const fs::path file = fs::weakly_canonical(path, ignored);
  for (fs::path folder = file; folder.has_relative_path();) {
    folder = folder.parent_path();
    if (fs::exists(folder / "_delta_log", ignored)) return DeltaFile{folder, file.lexically_relative(folder)};
  }
  return std::nullopt;
}

Result<Liveness> DeltaFile::liveness() const { return TH_TRY(log_of(folder))->liveness_of(name); }

Result<bool> DeltaFile::is_rewritten() const {
  const auto log = TH_TRY(log_of(folder));
  if (log->files.contains(name)) return log->files.at(name) != Liveness::live;
  std::error_code ignored;
  return !log->has_gap && !fs::exists(fs::path(folder) / name, ignored);  // A checkpoint drops old removals.
}

}  // namespace th::load
