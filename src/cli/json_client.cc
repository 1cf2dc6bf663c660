#include "cli/json_client.h"

namespace th {

Result<HttpResponse> send_request(const ClientOptions& options, HttpRequest request) {
  Client client = TH_TRY(Client::open(options));
  const bool repeatable = request.method == "GET" || request.method == "PUT" || request.header("idempotency-key");
  return repeatable ? client.send_retrying(std::move(request)) : client.send(std::move(request));
}

Result<Json> request_json(const ClientOptions& options, HttpRequest request) {
  Json body = Json::parse(TH_TRY(send_request(options, std::move(request))).body, nullptr, /*allow_exceptions=*/false);
  if (!body.is_object()) return fail(Code::failed, "bad_answer", "the answer is not a JSON object");
  return body;
}

}  // namespace th
