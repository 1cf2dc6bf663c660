#include "cli/json_client.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "ingest/timestamps.h"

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

std::string printable(std::string text) {
  std::ranges::replace_if(text, absl::ascii_iscntrl, '?');
  return text;
}

void print_table(const std::vector<std::vector<std::string>>& rows) {
  std::vector<std::size_t> widths(rows.front().size());
  for (const auto& row : rows) {
    for (std::size_t at = 0; at + 1 < row.size(); ++at) widths[at] = std::max(widths[at], row[at].size() + 2);
  }
  for (const auto& row : rows) {
    for (std::size_t at = 0; at < row.size(); ++at) fmt::print("{:<{}}", printable(row[at]), widths[at]);
    fmt::print("\n");
  }
}

std::string comma_list(const Json& list) {
  return list.empty() ? "-" : fmt::to_string(fmt::join(list.get<std::vector<std::string>>(), ","));
}

std::string utc_time(const Json& time_us) {
  return format_timestamp(time_us.get<std::int64_t>() / 1'000'000 * 1'000'000);
}

}  // namespace th
