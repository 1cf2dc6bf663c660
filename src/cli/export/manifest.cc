#include "cli/export/manifest.h"

#include <nlohmann/json.hpp>

#include "cli/export/where.h"
#include "cli/load/file_options.h"
#include "ingest/formats/schema_json.h"
#include "sandbox/time_zones.h"

namespace th::exports {
namespace {

using Json = nlohmann::ordered_json;

Json null_if_empty(const std::string& text) { return text.empty() ? Json() : Json(text); }

std::string text_or_empty(const Json& object, const char* name) {
  return object.contains(name) && !object[name].is_null() ? object[name].get<std::string>() : "";
}

}  // namespace

Result<Condition> Selection::condition(const Schema& schema) const {
  if (where.empty()) return {};
  load::Query query;
  if (!timezone.empty()) query["timezone"] = timezone;
  Result<Condition> parsed = parse_where(where, schema, TH_TRY(parse_read_options(query, find_system_zone)));
  if (!parsed) return load::explain("--where", false, parsed.error());
  return parsed;
}

std::optional<Manifest> Manifest::parse(std::string_view text) {
  try {
    const Json json = Json::parse(text);
    Manifest manifest{{text_or_empty(json, "table"), TableId(json.value("table_id", 0U)), text_or_empty(json, "where"),
                       text_or_empty(json, "timezone")}};
    for (const Json& file : json.at("files"))
      manifest.files[file.at("name")] = {file.value("rows", std::uint64_t{0}), file.at("size_bytes")};
    return manifest;
  } catch (const Json::exception&) {
    return std::nullopt;
  }
}

std::string Manifest::text(const Schema& schema) const {
  Json listed = Json::array();
  for (const auto& [name, file] : files)
    listed.push_back({{"name", name}, {"rows", file.rows}, {"size_bytes", file.size_bytes}});
  const Json json{{"format", 1},
                  {"table", selection.table},
                  {"table_id", selection.first_generation.value},
                  {"where", null_if_empty(selection.where)},
                  {"timezone", null_if_empty(selection.timezone)},
                  {"schema", Json::parse(schema_to_json(schema))},
                  {"rows", total().rows},
                  {"files", std::move(listed)}};
  return json.dump(1) + "\n";
}

Manifest::File Manifest::total() const {
  File total;
  for (const auto& [name, file] : files) total = {total.rows + file.rows, total.size_bytes + file.size_bytes};
  return total;
}

}  // namespace th::exports
