#include "cli/load/lake_tables.h"

#include <algorithm>
#include <filesystem>
#include <map>
#include <mutex>

#include "base/contains.h"
#include "cli/load/places.h"
#include "cli/load/source_names.h"
#include "os/store/external_store.h"

namespace th::load {
namespace {

namespace fs = std::filesystem;

// What a folder is the root of.
enum class Lake : std::uint8_t { none, delta, hudi, iceberg, hidden };

Lake local_lake(const fs::path& folder) {
  std::error_code ignored;
  if (fs::exists(folder / "_delta_log", ignored)) return Lake::delta;
  if (fs::exists(folder / ".hoodie", ignored)) return Lake::hudi;
  const auto is_metadata = [](const fs::directory_entry& one) {
    return one.path().string().ends_with(".metadata.json");
  };
  return std::ranges::any_of(fs::directory_iterator(folder / "metadata", ignored), is_metadata) ? Lake::iceberg
                                                                                                : Lake::none;
}

// Every Delta log has one of two files. `if_absent` is for a folder that has neither.
Result<Lake> seek_delta_log(const std::string& folder, Lake if_absent) {
  for (const char* name : {"00000000000000000000.json", "_last_checkpoint"}) {
    const Result<bool> found = has_object(fmt::format("{}/_delta_log/{}", folder, name));
    if (!found && found.error().reason == kS3Forbids) {
      if_absent = Lake::hidden;
    } else if (TH_TRY(found)) {
      return Lake::delta;
    }
  }
  return if_absent;
}

Result<Lake> ask_s3(const std::string& folder) {
  const auto listed = list_folder(folder);
  if (!listed && listed.error().reason == kS3Forbids) return seek_delta_log(folder, Lake::none);
  if (!listed) {
    return fail(listed.error().code, listed.error().reason,
                "cannot see whether {} is a Delta, Hudi or Iceberg table: {}", folder, listed.error().detail);
  }
  const std::vector<std::string> names = listed->value_or(std::vector<std::string>());
  if (contains(names, "_delta_log")) return Lake::delta;
  return contains(names, ".hoodie") ? Lake::hudi : contains(names, "metadata") ? Lake::iceberg : Lake::none;
}

// S3 is asked once for each folder.
Result<Lake> lake_at(const std::string& folder) {
  if (!is_s3(folder)) return local_lake(folder);
  static std::mutex mutex;
  static std::map<std::string, Lake> known;
  const std::scoped_lock lock(mutex);
  if (known.contains(folder)) return known[folder];
  const Lake lake = TH_TRY(ask_s3(folder));
  return known[folder] = lake;
}

// From the innermost on. Those in S3 end with the bucket.
std::vector<std::string> folders_above(const std::string& path) {
  std::vector<std::string> folders;
  for (std::size_t end = path.rfind('/'); end != std::string::npos && end > 0 && path[end - 1] != '/';
       end = path.rfind('/', end - 1))
    folders.push_back(path.substr(0, end));
  return folders;
}

}  // namespace

std::string root_path(const std::string& path) {
  std::string whole = whole_path(path);
  if (whole.ends_with('/')) whole.pop_back();
  return whole;
}

// Whatever keeps S3 from telling does so again for each Parquet file.
std::optional<std::string> find_delta_root(std::span<const std::string> paths) {
  if (paths.size() != 1 || paths.front() == "-") return std::nullopt;
  const std::string root = root_path(paths.front());
  return lake_at(root) == Lake::delta ? std::optional(root) : std::nullopt;
}

Result<> check_lake_file(const std::string& path, bool is_called_live) {
  const std::string file = whole_path(path);
  Result<> unless_live;
  for (const std::string& folder : folders_above(file)) {
    const Lake lake = TH_TRY(lake_at(folder));
    if (lake == Lake::delta) {
      return fail(Code::bad_request, "lake_table",
                  "it is a file of the Delta table {0}, which moves rows between files and keeps deleted ones. Name "
                  "only that table's root, as in `tallyhost load TABLE {0}`, or export the rows to plain files",
                  folder);
    }
    if (lake == Lake::hidden) {
      unless_live = fail(Code::bad_request, "lake_table",
                         "S3 forbids a look for {}/_delta_log, so this may be a file of a Delta table, with rows that "
                         "were deleted or replaced. Allow that look, or give --live-files if these are plain files",
                         folder);
    } else if (lake == Lake::hudi || (lake == Lake::iceberg && file.starts_with(folder + "/data/"))) {
      unless_live = fail(Code::bad_request, "lake_table",
                         "{} is a Hudi or Iceberg table, and this file may hold rows that were deleted or replaced; "
                         "export the table to plain files, or give --live-files if these hold only its present rows",
                         folder);
    }
  }
  return is_called_live ? Result<>() : unless_live;
}

}  // namespace th::load
