#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>

#include "api/column_changes.h"
#include "api/json.h"
#include "base/codec.h"
#include "ingest/formats/schema_json.h"

namespace th {
namespace {

bool may_see(const Caller& caller, const std::string& table) {
  return caller.may(Need::read, table) || caller.may(Need::write, table);
}

// It enters the catalog's log, and a refusal that quotes it is kept there.
Result<std::string> column_in(const Json& body, const char* field) {
  std::string name = TH_TRY(text_field(body, field));
  if (!name.empty() && name.size() <= kMaxColumnNameBytes) return name;
  return fail(Code::bad_request, "bad_schema", "a column's name must have 1 to {} bytes", kMaxColumnNameBytes);
}

HttpResponse render_tables(const Caller& caller) {
  std::string text = R"({"tables":[)";
  for (const auto& [name, table] : caller.catalog->tables) {
    if (!may_see(caller, name)) continue;
    fmt::format_to(std::back_inserter(text), R"({}{{"name":{},"schema":{}}})", text.ends_with('[') ? "" : ",",
                   Json(name).dump(), schema_to_json(table.schema));
  }
  return json_text_response(std::move(text) + "]}");
}

}  // namespace

Result<> list_tables(ApiParts& parts, Exchange& exchange) {
  parts.listings.answer(exchange, render_tables);
  return {};
}

Result<> get_table(ApiParts& /*parts*/, Exchange& exchange) {
  const std::string& name = exchange.parameters[0];
  if (!may_see(exchange.caller, name)) return fail(Code::forbidden, "no_right", "this needs a right to the table");
  const Catalog& catalog = *exchange.caller.catalog;
  const TableInfo* table = catalog.find_table(name, TH_TRY(table_id_of(exchange)));
  if (table == nullptr) table = catalog.find_table(name);
  if (table == nullptr) return no_such_table(name);
  Json body = Json::parse(schema_to_json(table->schema));
  // The commands also need its holes and its former names.
  if (exchange.request.header("tallyhost-encoded")) body["encoded"] = absl::Base64Escape(encode(table->schema));
  HttpResponse response = json_response(body);
  const auto tell = [&](const char* header, auto value) {
    response.headers.emplace_back(header, fmt::to_string(value));
  };
  tell("Tallyhost-Table-Version", table->version);
  tell("Tallyhost-Table-Id", table->id.value);
  tell("Tallyhost-First-Generation", table->first_generation().value);
  tell("Tallyhost-Level", catalog.level);
  tell("Tallyhost-Losses", catalog.losses());
  tell("Tallyhost-Closed", catalog.is_closed_to_sources(*table) ? 1 : 0);
  // A header's value loses the spaces at its ends.
  if (!table->mirror->empty())
    tell("Tallyhost-Mirror", absl::StrReplaceAll(absl::CEscape(*table->mirror), {{" ", "\\040"}}));
  if (const StagedTable* stage = catalog.stage_of(name)) tell("Tallyhost-Stage", stage->table.id.value);
  exchange.respond(std::move(response));
  return {};
}

Result<> put_table(ApiParts& parts, Exchange& exchange) {
  TH_TRY(check_name(exchange.parameters[0]));
  auto schema = parse_schema(exchange.request.body);
  if (!schema) return refuse_unless_repeated(parts, exchange, std::move(schema).error());
  return change_columns(parts, exchange,
                        DefineTable{exchange.parameters[0], *std::move(schema), /*keeps_sources=*/true});
}

Result<> rename_column(ApiParts& parts, Exchange& exchange) {
  const Json body = TH_TRY(parse_object(exchange.request.body, {"column", "name"}));
  return change_columns(
      parts, exchange,
      RenameColumn{exchange.parameters[0], TH_TRY(column_in(body, "column")), TH_TRY(column_in(body, "name"))});
}

Result<> drop_column(ApiParts& parts, Exchange& exchange) {
  const Json body = TH_TRY(parse_object(exchange.request.body, {"column"}));
  return change_columns(parts, exchange, DropColumn{exchange.parameters[0], TH_TRY(column_in(body, "column"))});
}

Result<> drop_table(ApiParts& parts, Exchange& exchange) {
  return change_catalog(parts, exchange, RemoveTable{exchange.parameters[0]});
}

}  // namespace th
