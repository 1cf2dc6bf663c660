#include <set>

#include "api/endpoints.h"
#include "api/json.h"
#include "shard/run/stage_run.h"

namespace th {
namespace {

Json describe(const ServiceVersion& version) {
  return {{"version", version.number},
          {"artifact", to_hex(version.artifact)},
          {"tables", version.tables},
          {"deployed_by", version.deployed_by},
          {"deployed_us", version.deployed_us}};
}

// Null for a route that does not name its stage, unless all stages are alike.
Json reuses_partials(const abi::Manifest& manifest, const abi::Route& route) {
  std::set<bool> answers;
  for (const abi::Stage& stage : manifest.stages) {
    if (route.stage.empty() || route.stage == stage.name) answers.insert(can_reuse(stage));
  }
  if (!answers.contains(true)) return false;
  return answers.size() == 1 ? Json(true) : Json();
}

Json describe_routes(const abi::Manifest& manifest) {
  Json routes = Json::array();
  for (const abi::Route& route : manifest.routes)
    routes.push_back(
        {{"route", route.method + ' ' + route.path}, {"reuses_partials", reuses_partials(manifest, route)}});
  return routes;
}

HttpResponse render_version(const ServiceVersion& version) { return json_response(describe(version)); }

Result<Deployment> deployment_by(const ApiParts& parts, const Exchange& exchange) {
  const Rights& rights = exchange.caller.principal->rights;
  ChangeOrigin origin = TH_TRY(origin_of(parts, exchange));
  return Deployment{.service = exchange.parameters[0],
                    .principal = std::string(exchange.caller.name),
                    .grantable_tables = rights.admin ? std::vector<std::string>{"*"} : rights.read,
                    .origin = std::move(origin)};
}

// Those that the caller may see. A program is null unless this node has loaded it.
using Programs = std::map<std::string, std::shared_ptr<const Program>>;

HttpResponse render_services(const Programs& programs, const Caller& caller) {
  Json services = Json::array();
  for (const auto& [name, program] : programs) {
    Json entry{{"name", name}};
    entry.update(describe(caller.catalog->services.at(name).versions.back()));
    if (program) entry["routes"] = describe_routes(program->manifest());
    services.push_back(std::move(entry));
  }
  const std::size_t hidden = caller.catalog->services.size() - services.size();
  return json_response({{"services", std::move(services)}, {"hidden", hidden}});
}

}  // namespace

Result<> list_services(ApiParts& parts, Exchange& exchange) {
  Programs programs;
  for (const auto& [name, service] : exchange.caller.catalog->services) {
    if (exchange.caller.may(Need::call, name) || exchange.caller.may(Need::deploy, name))
      programs.emplace(name, parts.deployer.artifacts().find(service.versions.back().native));
  }
  parts.listings.answer(exchange, std::bind_front(render_services, std::move(programs)));
  return {};
}

Result<> get_service(ApiParts& /*parts*/, Exchange& exchange) {
  const std::string& name = exchange.parameters[0];
  const auto service = exchange.caller.catalog->services.find(name);
  if (service == exchange.caller.catalog->services.end()) {
    return fail(Code::not_found, "unknown_service", "there is no service named {}", name);
  }
  Json versions = Json::array();
  for (const ServiceVersion& version : service->second.versions) versions.push_back(describe(version));
  exchange.respond(
      json_response({{"name", name}, {"live", service->second.versions.back().number}, {"versions", versions}}));
  return {};
}

Result<> put_service(ApiParts& parts, Exchange& exchange) {
  TH_TRY(check_name(exchange.parameters[0]));
  Deployment deployment = TH_TRY(deployment_by(parts, exchange));
  if (!exchange.query.empty()) return fail(Code::bad_request, "bad_query", "a deploy takes no query");
  deployment.wasm = std::move(exchange.request.body);
  parts.deployer.deploy(std::move(deployment), exchange.answer<ServiceVersion>(render_version));
  return {};
}

// There is no default version: a retry of "the previous one" would bring back the version that the first try replaced.
Result<> roll_back_service(ApiParts& parts, Exchange& exchange) {
  const Json body = TH_TRY(parse_object(exchange.request.body, {"version"}));
  const std::uint32_t number = TH_TRY(count_field(body, "version"));
  Deployment deployment = TH_TRY(deployment_by(parts, exchange));
  parts.deployer.roll_back(std::move(deployment), number, exchange.answer<ServiceVersion>(render_version));
  return {};
}

Result<> remove_service(ApiParts& parts, Exchange& exchange) {
  return change_catalog(parts, exchange, RemoveService{exchange.parameters[0]});
}

}  // namespace th
