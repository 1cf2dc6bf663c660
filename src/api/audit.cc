#include "api/audit.h"

#include "api/json.h"
#include "base/contains.h"
#include "base/log.h"

namespace th {
namespace {

constexpr std::size_t kLoggedBodyBytes = 2_KiB;
constexpr std::size_t kLoggedPathBytes = 256;  // Room for any path of ours with its longest names.

// The query is left out, since it may hold the key of a row.
std::string method_and_path(const HttpRequest& request) {
  return without_tokens(request.method + ' ' + request.target.substr(0, request.target.find('?')))
      .substr(0, kLoggedPathBytes);
}

// Only the fields named here, since an answer may also hold a token.
std::string outcome_of(const HttpResponse& response) {
  std::string text = std::to_string(response.status);
  if (response.body.size() > kLoggedBodyBytes) return text;
  const Json body = Json::parse(response.body, nullptr, /*allow_exceptions=*/false);
  for (const char* name : {"reason", "id", "version", "artifact", "stage"}) {
    if (body.contains(name))
      text += fmt::format(" {}={}", name, body[name].is_string() ? body[name].get<std::string>() : body[name].dump());
  }
  return text;
}

}  // namespace

std::string without_tokens(std::string text) {
  constexpr std::string_view kHexDigits = "0123456789abcdefABCDEF";
  for (std::size_t at = 0; (at = text.find_first_of(kHexDigits, at)) != std::string::npos; ++at) {
    const std::size_t digits = std::min(text.find_first_not_of(kHexDigits, at), text.size()) - at;
    if (digits >= 2 * sizeof(Digest)) text.replace(at, digits, "*");
  }
  return text;
}

bool is_audited(const Endpoint& endpoint) {
  // The changes that need neither right. A stage's renewals would only bury them.
  constexpr std::array kOthers{erase_call, begin_stage, swap_stage,  abandon_stage,
                               set_mirror, end_mirror,  reopen_table};
  return endpoint.method != "GET" && (endpoint.need == Need::admin || endpoint.need == Need::deploy ||
                                      endpoint.need == Need::formation_token || contains(kOthers, endpoint.handler));
}

void audit_refusal(const HttpRequest& request, std::string_view principal, const HttpResponse& refusal) {
  log::info("audit: {} by {}: {}", method_and_path(request), principal.empty() ? "(unknown)" : principal,
            outcome_of(refusal));
}

std::shared_ptr<std::string> audit(const Endpoint& endpoint, Exchange& exchange) {
  const HttpRequest& request = exchange.request;
  if (!is_audited(endpoint)) return nullptr;
  const std::string_view who = endpoint.need == Need::formation_token ? "(the nodes' secret)" : exchange.caller.name;
  auto what = std::make_shared<std::string>(fmt::format("{} by {}", method_and_path(request), who));
  if (endpoint.handler == put_principal) *what += " to " + request.body.substr(0, kLoggedBodyBytes);
  exchange.respond = [what, respond = std::move(exchange.respond)](HttpResponse response) mutable {
    if (!what->empty()) log::info("audit: {}: {}", without_tokens(*what), outcome_of(response));
    respond(std::move(response));
  };
  return what;
}

}  // namespace th
