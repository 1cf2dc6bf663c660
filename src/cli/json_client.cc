#include "cli/json_client.h"

namespace th {
namespace {

constexpr Duration kPatience = 90s;  // A revocation may have to outlast a node's lease, of 45 s by default.

}  // namespace

Result<HttpResponse> send_request(const ClientOptions& options, HttpRequest request) {
  Client client = TH_TRY(Client::open(options));
  return client.send_retrying(std::move(request), kPatience);
}

Result<> request_change(const ClientOptions& options, HttpRequest request) {
  return TH_TRY(Client::open(options)).change(std::move(request), kPatience);
}

Result<Json> request_json(const ClientOptions& options, HttpRequest request, std::string_view field) {
  Json body = Json::parse(TH_TRY(send_request(options, std::move(request))).body, nullptr, /*allow_exceptions=*/false);
  if (!body.contains(field)) return not_from_a_node();
  return body;
}

}  // namespace th
