#include "cli/load/lake_tables.h"

#include <algorithm>
#include <charconv>
#include <filesystem>
#include <fstream>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>
#include <set>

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

// The log spells a path as a URI, from the table's folder.
std::string unescape(std::string_view uri) {
  std::string path;
  for (; !uri.empty(); uri.remove_prefix(1)) {
    unsigned char byte = 0;
    const bool escaped = uri.size() > 2 && uri.front() == '%' &&
                         std::from_chars(uri.begin() + 1, uri.begin() + 3, byte, 16).ptr == uri.begin() + 3;
    path += escaped ? static_cast<char>(byte) : uri.front();
    if (escaped) uri.remove_prefix(2);
  }
  return path;
}

struct DeltaLog {
  std::set<std::string> live;
  std::set<std::string> unlabelled;  // Files with a partition value that their path lacks.
  bool maps_columns = false;         // The names in its files need not be the table's.
  fs::file_time_type changed_at;
};

void note_layout(const nlohmann::json& action, DeltaLog& log) {
  const auto at = [&](const char* place) {
    const nlohmann::json::json_pointer pointer(place);
    return action.contains(pointer) ? action[pointer] : nlohmann::json();
  };
  const auto mode = at("/metaData/configuration/delta.columnMapping.mode");
  if (action.contains("metaData")) log.maps_columns = !mode.is_null() && mode != "none";
  const auto values = at("/add/partitionValues");
  if (!values.is_object()) return;
  const std::string name = unescape(action["add"].value("path", ""));
  const FolderValues in_path = folder_values(name);
  for (const auto& value : values.items()) {
    if (!in_path.contains(value.key())) log.unlabelled.insert(name);
  }
}

// The files that the log's commits have added whole, and not removed. Files in two folders may have one name.
// The actions of one commit have no order, and it may remove a file with one deletion vector and add it with another.
DeltaLog read_delta_log(const fs::path& log) {
  std::error_code ignored;
  const auto changed_at = fs::last_write_time(log, ignored);
  std::set<fs::path> commits;
  for (const fs::directory_entry& entry : fs::directory_iterator(log, ignored)) {
    if (entry.path().extension() == ".json") commits.insert(entry.path());
  }
  DeltaLog found{.changed_at = changed_at};
  for (const fs::path& commit : commits) {
    std::ifstream lines(commit);
    if (!lines) return {};
    std::set<std::string> added;
    for (std::string line; std::getline(lines, line);) {
      const auto action = nlohmann::json::parse(line, nullptr, /*allow_exceptions=*/false);
      if (!action.is_object()) return {};
      note_layout(action, found);
      for (const std::string kind : {"add", "remove"}) {
        if (!action.contains(kind) || !action[kind].is_object()) continue;
        const std::string name = unescape(action[kind].value("path", ""));
        found.live.erase(name);
        if (!action[kind].value("deletionVector", nlohmann::json()).is_null()) continue;
        added.erase(name);
        if (kind == "add") added.insert(name);
      }
    }
    found.live.merge(added);
  }
  return found;
}

std::unexpected<Error> in_a_lake(const std::string& folder) {
  return fail(Code::bad_request, "lake_table",
              "{} is a Delta, Hudi or Iceberg table, and this file may hold rows that were deleted or replaced; "
              "export the table to plain files, or give --live-files if these hold only its present rows",
              folder);
}

Result<> check_in_delta(const fs::path& folder, const std::string& name) {
  static std::map<fs::path, DeltaLog> logs;
  const fs::path path = folder / "_delta_log";
  DeltaLog& log = logs[path];
  std::error_code ignored;
  if (!log.live.contains(name) || log.changed_at != fs::last_write_time(path, ignored)) log = read_delta_log(path);
  if (log.maps_columns || log.unlabelled.contains(name)) {
    return fail(Code::bad_request, "lake_table",
                "{} is a Delta table, and only its log has this file's {}; export the table to plain files",
                folder.string(), log.maps_columns ? "column names" : "partition values");
  }
  if (!log.live.contains(name)) return in_a_lake(folder);
  return {};
}

Result<> check_local(const fs::path& file, const fs::path& inner) {
  std::error_code ignored;
  const fs::path folder = inner.parent_path();
  if (fs::exists(folder / "_delta_log", ignored)) return check_in_delta(folder, file.lexically_relative(folder));
  if (fs::exists(folder / ".hoodie", ignored) || (inner.filename() == "data" && has_iceberg_metadata(folder)))
    return in_a_lake(folder);
  return {};
}

// No log is read there. A folder that may not be listed counts as a plain one, unless a Delta log shows by name.
Result<> check_remote(const std::string& path) {
  static std::map<std::string, std::vector<std::string>> listed;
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
    if (has("_delta_log") || has(".hoodie") || (has("metadata") && path.substr(end).starts_with("/data/")))
      return in_a_lake(folder);
  }
  return {};
}

}  // namespace

Result<> check_live(const std::string& path) {
  static std::mutex known_lakes;
  const std::scoped_lock lock(known_lakes);
  if (is_s3(path)) return check_remote(path);
  std::error_code ignored;
  const fs::path file = fs::weakly_canonical(path, ignored);
  for (fs::path inner = file; inner.has_relative_path(); inner = inner.parent_path()) {
    TH_TRY(check_local(file, inner));
  }
  return {};
}

}  // namespace th::load
