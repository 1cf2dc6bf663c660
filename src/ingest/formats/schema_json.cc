#include "ingest/formats/schema_json.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "ingest/formats/strict_json.h"

namespace th {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t kMaxSchemaBytes = 256_KiB;
constexpr int kMaxDepth = 4;

template <class... Args>
std::unexpected<Error> bad_schema(fmt::format_string<Args...> detail, Args&&... args) {
  return fail(Code::bad_request, "bad_schema", detail, std::forward<Args>(args)...);
}

Result<> only_fields(const Json& object, std::string_view what, std::initializer_list<std::string_view> known) {
  if (!object.is_object()) return bad_schema("{} must be a JSON object", what);
  for (const auto& [name, value] : object.items()) {
    if (std::ranges::find(known, name) == known.end()) {
      return bad_schema("{} has no field '{:.60}'; it takes {}", what, name, fmt::join(known, ", "));
    }
  }
  return {};
}

Result<std::string> text_field(const Json& object, const char* name, std::string_view what) {
  if (!object.contains(name) || !object[name].is_string()) return bad_schema("{} needs '{}' as a string", what, name);
  return object[name].get<std::string>();
}

Result<> read_type(const std::string& spelled, Column& column) {
  absl::string_view digits = spelled;
  if (absl::ConsumePrefix(&digits, "decimal(") && absl::ConsumeSuffix(&digits, ")")) {
    const std::pair<absl::string_view, absl::string_view> parts = absl::StrSplit(digits, absl::MaxSplits(',', 1));
    unsigned precision = 0;
    unsigned scale = 0;
    if (absl::SimpleAtoi(parts.first, &precision) && absl::SimpleAtoi(parts.second, &scale)) {
      column.type = ColumnType::decimal;
      column.precision = static_cast<std::uint8_t>(std::min(precision, 255U));
      column.scale = static_cast<std::uint8_t>(std::min(scale, 255U));
      return {};
    }
  }
  using enum ColumnType;
  for (const ColumnType type : {int32, int64, float64, boolean, string, timestamp}) {
    column.type = type;
    if (spelled == type_name(type)) return {};
  }
  return bad_schema(
      "column '{:.60}' has the type '{:.60}'; use int32, int64, float64, bool, string, timestamp or decimal(p,s)",
      column.name, spelled);
}

Result<Column> read_column(const Json& json, std::size_t position) {
  const std::string what = fmt::format("column {}", position);
  TH_TRY(only_fields(json, what, {"name", "type", "nullable"}));
  Column column{.id = ColumnId(static_cast<std::uint32_t>(position)), .name = TH_TRY(text_field(json, "name", what))};
  TH_TRY(read_type(TH_TRY(text_field(json, "type", what)), column));
  if (json.contains("nullable")) {
    if (!json["nullable"].is_boolean()) return bad_schema("'nullable' of {} must be true or false", what);
    column.nullable = json["nullable"].get<bool>();
  }
  return column;
}

Result<ColumnId> column_named(const Schema& schema, const Json& name, std::string_view role) {
  if (!name.is_string()) return bad_schema("{} must name a column", role);
  const Column* column = schema.find(name.get<std::string>());
  if (column == nullptr) return bad_schema("{} names '{:.60}', which is not a column", role, name.get<std::string>());
  return column->id;
}

Result<Json> parse_json(std::string_view text) {
  if (text.size() > kMaxSchemaBytes) return bad_schema("a schema may have up to {} bytes", kMaxSchemaBytes);
  Result<Json> json = parse_strict_json(text, kMaxDepth);
  if (!json) return bad_schema("the schema {}", json.error().detail);
  return json;
}

}  // namespace

Result<Schema> parse_schema(std::string_view text) {
  Json json = TH_TRY(parse_json(text));
  TH_TRY(only_fields(json, "a schema",
                     {"columns", "partition_by", "order_by", "primary_key", "retention_s", "version_by", "indexes"}));
  Schema schema;
  if (!json["columns"].is_array()) return bad_schema("a schema needs 'columns' as a list");
  for (const Json& column : json["columns"]) {
    schema.columns.push_back(TH_TRY(read_column(column, schema.columns.size() + 1)));
  }
  schema.partition_by = TH_TRY(column_named(schema, json["partition_by"], "partition_by"));
  if (!json["order_by"].is_null()) schema.order_by = TH_TRY(column_named(schema, json["order_by"], "order_by"));
  if (!json["primary_key"].is_array()) return bad_schema("a schema needs 'primary_key' as a list of column names");
  for (const Json& name : json["primary_key"]) {
    schema.primary_key.push_back(TH_TRY(column_named(schema, name, "primary_key")));
  }
  if (const Json& retention = json["retention_s"]; !retention.is_null()) {
    if (!retention.is_number_integer()) return bad_schema("retention_s must be a whole number of seconds");
    schema.retention_s = retention.get<std::int64_t>();
  }
  if (!json["version_by"].is_null()) schema.version_by = TH_TRY(column_named(schema, json["version_by"], "version_by"));
  if (!json["indexes"].is_null() && !json["indexes"].is_array())
    return bad_schema("indexes must be a list of column names");
  for (const Json& name : json["indexes"]) schema.indexes.push_back(TH_TRY(column_named(schema, name, "indexes")));
  std::ranges::sort(schema.indexes);
  TH_TRY(validate(schema));
  return schema;
}

std::string schema_to_json(const Schema& schema) {
  Json json;
  for (const Column& column : schema.columns) {
    if (column.is_hole()) continue;
    Json& entry = json["columns"].emplace_back(Json{{"name", column.name}, {"type", spell_type(column)}});
    if (column.nullable) entry["nullable"] = true;
  }
  json["partition_by"] = schema.find(schema.partition_by)->name;
  if (schema.order_by) json["order_by"] = schema.find(schema.order_by)->name;
  for (const ColumnId id : schema.primary_key) json["primary_key"].push_back(schema.find(id)->name);
  if (schema.retention_s != 0) json["retention_s"] = schema.retention_s;
  if (schema.version_by) json["version_by"] = schema.find(schema.version_by)->name;
  for (const ColumnId id : schema.indexes) json["indexes"].push_back(schema.find(id)->name);
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

Result<Column> parse_type(const std::string& spelled) {
  Column column;
  TH_TRY(read_type(spelled, column));
  return column;
}

std::string spell_type(const Column& column) {
  if (column.type != ColumnType::decimal) return type_name(column.type);
  return fmt::format("decimal({},{})", column.precision, column.scale);
}

}  // namespace th
