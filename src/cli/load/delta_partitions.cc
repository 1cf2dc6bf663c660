#include "cli/load/delta_partitions.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/time/time.h>

#include "ingest/formats/cells.h"
#include "ingest/formats/column_names.h"
#include "sandbox/time_zones.h"

namespace th::load {
namespace {

Result<Value> read_time(const Column& column, const std::string& text, Query read, const std::string& zone) {
  read["timezone"] = zone;
  const ReadOptions options = TH_TRY(parse_read_options(read, find_system_zone));
  return CellReader(options).read(column, text);
}

std::string escaped(const std::string& word) {
  return absl::StrReplaceAll(word, {{"%", "%25"}, {"=", "%3D"}, {"/", "%2F"}});
}

// A text that is no time stays as it is, for the reader to name.
Result<std::string> with_zone(const FileOptions& options, const Column& column, const std::string& text) {
  const Result<Value> in_utc = read_time(column, text, options.read, "UTC");
  if (!in_utc || *in_utc == Value()) return text;
  if (!options.partition_timezone.empty()) {
    const Value time_us = TH_TRY(read_time(column, text, options.read, options.partition_timezone));
    const absl::Time time = absl::FromUnixMicros(std::get<std::int64_t>(time_us));
    return absl::FormatTime("%E4Y-%m-%dT%H:%M:%E*SZ", time, absl::UTCTimeZone());
  }
  const auto zone = options.read.find("timezone");
  if (zone == options.read.end() || read_time(column, text, options.read, zone->second).value_or(Value()) == *in_utc)
    return text;
  return fail(
      Code::bad_request, "ambiguous",
      "its Delta table does not say in which zone the partition {}={} is named; give --partition-timezone=UTC if "
      "delta-rs wrote it, or with the zone of the session if Spark did",
      column.name, text);
}

}  // namespace

Result<std::string> partition_folders(const FileOptions& options, const std::string& path, const Schema* table) {
  const DeltaSnapshot& delta = *options.delta;
  std::string folders;
  for (const auto& [name, value] : delta.files.at(path.substr(delta.root.size() + 1))) {
    const std::optional<std::size_t> at = table != nullptr ? ColumnNames(*table).find(name) : std::nullopt;
    const Column* const column = at ? &table->columns[*at] : nullptr;
    const auto logged = delta.column_types.find(absl::AsciiStrToLower(name));
    const std::string type = logged != delta.column_types.end() ? logged->second : "timestamp";
    std::string text = value.value_or(std::string(kNullFolder));
    if (value && type == "timestamp" && column != nullptr && column->type == ColumnType::timestamp)
      text = TH_TRY(with_zone(options, *column, text));
    if (float narrow = 0; type == "float" && column != nullptr && column->type == ColumnType::float64 &&
                          absl::SimpleAtof(text, &narrow) && std::isfinite(narrow))
      text = fmt::to_string(double{narrow});
    text = escaped(text);
    if (value == kNullFolder && type == "string") text.replace(0, 1, "%5F");
    folders += fmt::format("{}={}/", escaped(name), text);
  }
  return folders;
}

}  // namespace th::load
