#include "cli/follow/connect_schema.h"

#include <absl/strings/numbers.h>
#include <absl/time/time.h>

#include <nlohmann/json.hpp>

#include "base/contains.h"
#include "ingest/formats/bad_input.h"
#include "ingest/formats/cells.h"

namespace th::follow {
namespace {

using nlohmann::json;

std::optional<absl::Duration> unit_of(std::string_view type) {
  if (type == "io.debezium.time.Date" || type == "org.apache.kafka.connect.data.Date") return absl::Hours(24);
  if (type == "io.debezium.time.Timestamp" || type == "org.apache.kafka.connect.data.Timestamp")
    return absl::Milliseconds(1);
  if (type == "io.debezium.time.MicroTimestamp") return absl::Microseconds(1);
  if (type == "io.debezium.time.NanoTimestamp") return absl::Nanoseconds(1);
  return std::nullopt;
}

std::optional<absl::Time> time_of_type(std::string_view text, std::string_view type) {
  const std::optional<absl::Duration> unit = unit_of(type);
  std::int64_t count = 0;
  if (!unit || !absl::SimpleAtoi(std::string(text), &count)) return std::nullopt;
  return absl::UnixEpoch() + count * *unit;
}

std::optional<absl::Time> time_by_epoch(std::string_view text, const Column& column, const ReadOptions& options) {
  const Value value = CellReader(options).read_number(column, text).value_or(Value());
  const auto* const time_us = std::get_if<std::int64_t>(&value);
  return time_us != nullptr ? std::optional(absl::FromUnixMicros(*time_us)) : std::nullopt;
}

std::unexpected<Error> lacks_zone(const Column& column) {
  return fail(Code::conflict, "unknown_zone", "the column {} has no time zone; give one, as in --timezone=UTC",
              column.name);
}

// In its mode `isostring`, Debezium puts a Z after dates and after what a wall clock shows. Earlier releases took the
// latter for UTC, and the stored keys must still be found.
Result<> interpret_text(JsonField& field, std::string_view type, const Column& column, const Schema& table,
                        const ReadOptions& options) {
  if (!field.text.ends_with('Z')) return {};
  if (field.text.size() != std::string_view("2026-01-15Z").size()) {
    const bool stays_utc = options.iso_times_were_utc && (!options.timezone || is_key_or_version(table, column));
    if (type != "io.debezium.time.IsoTimestamp" || stays_utc) return {};
    if (!options.timezone) return lacks_zone(column);
  }
  field.text.remove_suffix(1);
  return {};
}

std::string text_of(const json& object, const char* name) {
  const auto found = object.find(name);
  return found != object.end() && found->is_string() ? found->get<std::string>() : "";
}

std::span<const json> fields_of(const json& structure) {
  const auto found = structure.find("fields");
  if (found == structure.end() || !found->is_array()) return {};
  return found->get_ref<const json::array_t&>();
}

}  // namespace

void ConnectSchema::reset(std::string_view json) {
  times_.clear();
  of_envelope_ = describes_envelope_;
  if (json == json_) return;
  json_ = json;
  logical_types_.clear();
  of_envelope_ = describes_envelope_ = false;
  const auto note_types = [this](const nlohmann::json& row) {
    for (const nlohmann::json& field : fields_of(row)) {
      if (std::string type = text_of(field, "name"); !type.empty() && fields_of(field).empty())
        logical_types_[text_of(field, "field")] = std::move(type);
    }
  };
  const auto schema = nlohmann::json::parse(json, nullptr, /*allow_exceptions=*/false);
  note_types(schema);
  for (const nlohmann::json& field : fields_of(schema)) {
    if (const std::string name = text_of(field, "field"); name != "before" && name != "after") continue;
    of_envelope_ = describes_envelope_ = true;
    note_types(field);
  }
}

Result<> ConnectSchema::interpret(JsonField& field, const Column& column, const Schema& table,
                                  const ReadOptions& options) {
  const auto found = logical_types_.find(field.name);
  const bool is_typed = found != logical_types_.end();
  const std::string_view type = is_typed ? std::string_view(found->second) : "";
  if (type == "org.apache.kafka.connect.data.Decimal" && field.kind == JsonField::Kind::string) {
    return bad_value("column {}: {} is a decimal in Base64; set decimal.handling.mode=string in the connector",
                     column.name, quoted_text(field.text));
  }
  if (column.type == ColumnType::timestamp && field.kind == JsonField::Kind::string)
    return interpret_text(field, type, column, table, options);
  if (column.type != ColumnType::timestamp || field.kind != JsonField::Kind::number) return {};
  const bool has_schema = json_.starts_with('{');  // It would have named the type of a wall clock's count.
  if (!is_typed && (has_schema || !of_envelope_)) return {};
  const std::optional<absl::Time> time =
      is_typed ? time_of_type(field.text, type) : time_by_epoch(field.text, column, options);
  if (!time && !is_typed) return {};  // The reader of the row says why.
  if (!time)
    return bad_value("column {}: {} of the type {} is no time", column.name, quoted_text(field.text),
                     quoted_text(type));
  // Debezium counts what a wall clock shows, and sends instants as text. Other connectors mean an instant by Connect's
  // own type. Old releases took every count for one, and the stored keys must still be found.
  const bool is_date = type.ends_with("Date");
  const bool is_old_version = column.name == options.old_version ||
                              std::ranges::count(*column.past, options.old_version, &FormerColumn::name) > 0;
  const bool is_compared = contains(table.primary_key, column.id) || is_old_version;
  const bool is_instant = (!is_date && !of_envelope_ && !type.starts_with("io.debezium.")) ||
                          (options.old_feed && (!options.timezone || is_compared));
  if (!is_instant && !is_date && !options.timezone) return lacks_zone(column);
  std::string format = "%E4Y-%m-%d";
  if (is_instant || !is_date) format += "T%H:%M:%E*S";
  if (is_instant) format += 'Z';
  field.kind = JsonField::Kind::string;
  field.text = times_.emplace_back(absl::FormatTime(format, *time, absl::UTCTimeZone()));
  return {};
}

}  // namespace th::follow
