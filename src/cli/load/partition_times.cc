#include "cli/load/partition_times.h"

#include <absl/strings/str_replace.h>
#include <absl/time/time.h>

#include "cli/load/lake_tables.h"
#include "ingest/formats/column_names.h"
#include "ingest/formats/folder_columns.h"
#include "sandbox/time_zones.h"

namespace th::load {
namespace {

Result<Value> read_time(const Column& column, const std::string& text, Query read, const std::string& zone) {
  read["timezone"] = zone;
  const ReadOptions options = TH_TRY(parse_read_options(read, find_system_zone));
  return CellReader(options).read(column, text);
}

std::string folder_for(const std::string& name, const std::string& text) {
  const auto escaped = [](const std::string& word) {
    return absl::StrReplaceAll(word, {{"%", "%25"}, {"=", "%3D"}, {"/", "%2F"}});
  };
  return fmt::format("{}={}/", escaped(name), escaped(text));
}

// Empty if the folder is read as any other, which also names what is wrong with its text.
Result<std::string> zoned_folder(const FileOptions& options, const Column& column, const std::string& name,
                                 const std::string& text) {
  const Result<Value> in_utc = read_time(column, text, options.read, "UTC");
  if (!in_utc || *in_utc == Value()) return "";
  if (!options.partition_timezone.empty()) {
    const Value time_us = TH_TRY(read_time(column, text, options.read, options.partition_timezone));
    const absl::Time time = absl::FromUnixMicros(std::get<std::int64_t>(time_us));
    return folder_for(name, absl::FormatTime("%E4Y-%m-%dT%H:%M:%E*SZ", time, absl::UTCTimeZone()));
  }
  const auto zone = options.read.find("timezone");
  if (zone == options.read.end() || read_time(column, text, options.read, zone->second).value_or(Value()) == *in_utc)
    return "";
  return fail(Code::bad_request, "ambiguous",
              "its Delta table does not say in which zone the folder {}={} is named; give --partition-timezone=UTC if "
              "delta-rs wrote it, or with the zone of the session if Spark did",
              name, text);
}

}  // namespace

Result<std::string> zoned_folders(const FileOptions& options, const std::string& path, const FolderValues& values,
                                  const Input& input, const Schema& table) {
  const std::optional<DeltaFile> file = TH_TRY(DeltaFile::at(path));
  if (!file) return "";
  std::string folders;
  const ColumnNames names(table);
  for (const auto& [name, text] : folder_values(file->name)) {
    const std::optional<std::size_t> at = names.find(name);
    if (!at || !text || !values.contains(name) || table.columns[*at].type != ColumnType::timestamp) continue;
    if (std::ranges::any_of(input.declared, [&](const auto& own) { return names.find(own.first) == at; })) continue;
    auto log = TH_TRY(file->log());
    if (!log) log = std::make_shared<const DeltaLog>();
    if (log->column_types.contains(name) && log->column_types.at(name) != "timestamp") continue;
    const auto logged = log->values_in_utc.find({file->name, name});
    folders += logged != log->values_in_utc.end() ? folder_for(name, logged->second)
                                                  : TH_TRY(zoned_folder(options, table.columns[*at], name, *text));
  }
  return folders;
}

}  // namespace th::load
