#include "api/endpoints.h"
#include "api/json.h"
#include "ingest/formats/schema_json.h"

namespace th {
namespace {

bool may_see(const Caller& caller, const std::string& table) {
  return caller.may(Need::read, table) || caller.may(Need::write, table);
}

}  // namespace

Result<> list_tables(ApiParts& /*parts*/, Exchange& exchange) {
  Json tables = Json::array();
  for (const auto& [name, table] : exchange.caller.catalog->tables) {
    if (may_see(exchange.caller, name))
      tables.push_back({{"name", name}, {"schema", Json::parse(schema_to_json(table.schema))}});
  }
  exchange.respond(json_response({{"tables", std::move(tables)}}));
  return {};
}

Result<> get_table(ApiParts& /*parts*/, Exchange& exchange) {
  const std::string& name = exchange.parameters[0];
  if (!may_see(exchange.caller, name)) return fail(Code::forbidden, "no_right", "this needs a right to the table");
  const auto table = exchange.caller.catalog->tables.find(name);
  if (table == exchange.caller.catalog->tables.end()) return no_such_table(name);
  HttpResponse response = json_response(Json::parse(schema_to_json(table->second.schema)));
  response.headers.emplace_back("Tallyhost-Table-Version", std::to_string(table->second.version));
  response.headers.emplace_back("Tallyhost-Table-Id", std::to_string(table->second.id.value));
  response.headers.emplace_back("Tallyhost-Level", std::to_string(exchange.caller.catalog->level));
  response.headers.emplace_back("Tallyhost-Rescues", std::to_string(mark_of_rescues(*exchange.caller.catalog)));
  exchange.respond(std::move(response));
  return {};
}

Result<> put_table(ApiParts& parts, Exchange& exchange) {
  TH_TRY(check_name(exchange.parameters[0]));
  auto schema = parse_schema(exchange.request.body);
  if (!schema) return refuse_unless_repeated(parts, exchange, std::move(schema).error());
  return change_catalog(parts, exchange,
                        DefineTable{exchange.parameters[0], *std::move(schema), /*keeps_sources=*/true});
}

Result<> drop_table(ApiParts& parts, Exchange& exchange) {
  return change_catalog(parts, exchange, RemoveTable{exchange.parameters[0]});
}

}  // namespace th
