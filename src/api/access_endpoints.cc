#include "api/endpoints.h"
#include "api/json.h"

namespace th {
namespace {

constexpr std::size_t kMostListedNames = 1000;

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
    if (list.size() > kMostListedNames)
      return fail(Code::bad_request, "bad_field", "{} may list at most {} names", name, kMostListedNames);
    rights.*subjects = list.get<std::vector<std::string>>();
    for (const std::string& subject : rights.*subjects) {
      if (subject != "*") TH_TRY(check_name(subject));
    }
  }
  return rights;
}

std::string token_from(const std::string& seed, std::int64_t created_us) {
  return to_hex(sha256(seed + encode(created_us)));
}

HttpResponse render_principals(const Caller& caller) {
  Json principals = Json::array();
  for (const auto& [name, principal] : caller.catalog->principals) {
    Json entry{{"name", name}, {"admin", principal.rights.admin}};
    for (const auto& [right, subjects] : kRightLists) entry[right] = principal.rights.*subjects;
    entry["tokens"] = Json::array();
    for (const TokenInfo& token : principal.tokens) {
      entry["tokens"].push_back({{"id", token_id(token.hash)}, {"created_us", token.created_us}});
    }
    principals.push_back(std::move(entry));
  }
  return json_response({{"principals", std::move(principals)}});
}

}  // namespace

Result<> list_principals(ApiParts& parts, Exchange& exchange) {
  parts.listings.answer(exchange, render_principals);
  return {};
}

Result<> put_principal(ApiParts& parts, Exchange& exchange) {
  TH_TRY(check_name(exchange.parameters[0]));
  Result<Rights> rights = parse_rights(exchange.request.body);
  if (!rights) return refuse_unless_repeated(parts, exchange, std::move(rights).error());
  return change_catalog(parts, exchange, PutPrincipal{exchange.parameters[0], *std::move(rights)});
}

Result<> remove_principal(ApiParts& parts, Exchange& exchange) {
  return change_catalog(parts, exchange, RemovePrincipal{exchange.parameters[0]});
}

Result<> make_token(ApiParts& parts, Exchange& exchange) {
  const ChangeOrigin origin = TH_TRY(origin_of(parts, exchange));
  // A repeat must give the first token, of which only the hash is stored. So under a key it is made of the nodes'
  // secret, the key and its time of creation.
  std::string seed = encode(std::pair(parts.formation_token, TH_TRY(exchange.idempotency_key()))) + encode(origin.key);
  for (int word = 0; !origin.key && word < 4; ++word) seed += encode(parts.env.loop.random());
  const std::int64_t now_us = parts.env.loop.wall_us();
  const TokenInfo asked{sha256(token_from(seed, now_us)), now_us};
  const auto render = [&parts, seed, asked, key = origin.key](const Unheard& /*unheard*/) {
    const KeyedChange* first = key ? parts.cluster.catalog()->find(*key) : nullptr;
    const TokenInfo made = first != nullptr ? decode<TokenInfo>(first->made).value_or(TokenInfo{}) : asked;
    const std::string token = token_from(seed, made.created_us);
    if (sha256(token) == made.hash) return json_response({{"id", token_id(made.hash)}, {"token", token}});
    return problem(
        {Code::expired, "secret_changed", "the token of this key was made with another secret of the nodes"});
  };
  parts.cluster.change(AddToken{exchange.parameters[0], asked}, exchange.answer<Unheard>(render), origin);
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
  // An earlier try may have revoked it, so the catalog gives the answer, and that waits for the other nodes.
  return change_catalog(parts, exchange, RevokeToken{exchange.parameters[0], sha256(exchange.parameters[1] + " id")});
}

}  // namespace th
