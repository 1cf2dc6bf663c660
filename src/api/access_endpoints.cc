#include "api/endpoints.h"
#include "api/json.h"

namespace th {
namespace {

struct RightList {
  const char* name;
  std::vector<std::string> Rights::* subjects;
};
constexpr std::array<RightList, 4> kRightLists{
    {{"call", &Rights::call}, {"write", &Rights::write}, {"read", &Rights::read}, {"deploy", &Rights::deploy}}};

Result<Rights> parse_rights(std::string_view text) {
  const Json body = TH_TRY(parse_object(text, {"admin", "call", "write", "read", "deploy"}));
  const Json admin = body.value("admin", Json(false));
  if (!admin.is_boolean()) return fail(Code::bad_request, "bad_field", "admin must be true or false");
  Rights rights{.admin = admin.get<bool>()};
  for (const auto& [name, subjects] : kRightLists) {
    const Json list = body.value(name, Json::array());
    if (!list.is_array() || !std::ranges::all_of(list, &Json::is_string)) {
      return fail(Code::bad_request, "bad_field", "{} must be a list of names", name);
    }
    rights.*subjects = list.get<std::vector<std::string>>();
    for (const std::string& subject : rights.*subjects) {
      if (subject != "*") TH_TRY(check_name(subject));
    }
  }
  return rights;
}

}  // namespace

Result<> list_principals(ApiParts& /*parts*/, Exchange& exchange) {
  Json principals = Json::array();
  for (const auto& [name, principal] : exchange.caller.catalog->principals) {
    Json entry{{"name", name}, {"admin", principal.rights.admin}};
    for (const auto& [right, subjects] : kRightLists) entry[right] = principal.rights.*subjects;
    entry["tokens"] = Json::array();
    for (const TokenInfo& token : principal.tokens) {
      entry["tokens"].push_back({{"id", token_id(token.hash)}, {"created_us", token.created_us}});
    }
    principals.push_back(std::move(entry));
  }
  exchange.respond(json_response({{"principals", std::move(principals)}}));
  return {};
}

Result<> put_principal(ApiParts& parts, Exchange& exchange) {
  TH_TRY(check_name(exchange.parameters[0]));
  Rights rights = TH_TRY(parse_rights(exchange.request.body));
  return change_catalog(parts, exchange, PutPrincipal{exchange.parameters[0], std::move(rights)});
}

Result<> remove_principal(ApiParts& parts, Exchange& exchange) {
  return change_catalog(parts, exchange, RemovePrincipal{exchange.parameters[0]});
}

Result<> make_token(ApiParts& parts, Exchange& exchange) {
  std::string token;
  for (int word = 0; word < 4; ++word) token += fmt::format("{:016x}", parts.env.loop.random());
  const Digest hash = sha256(token);
  parts.cluster.change(
      AddToken{exchange.parameters[0], {hash, parts.env.loop.wall_us()}},
      [token, hash, respond = std::move(exchange.respond)](Result<Unheard> added) mutable {
        respond(added ? json_response({{"id", token_id(hash)}, {"token", token}}) : problem(added.error()));
      });
  return {};
}

Result<> revoke_token(ApiParts& parts, Exchange& exchange) {
  const auto principal = exchange.caller.catalog->principals.find(exchange.parameters[0]);
  if (principal != exchange.caller.catalog->principals.end()) {
    for (const TokenInfo& token : principal->second.tokens) {
      if (token_id(token.hash) != exchange.parameters[1]) continue;
      return change_catalog(parts, exchange, RevokeToken{principal->first, token.hash});
    }
  }
  return fail(Code::not_found, "unknown_token", "{} has no token with this id", exchange.parameters[0]);
}

}  // namespace th
