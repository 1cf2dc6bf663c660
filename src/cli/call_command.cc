#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <simdjson.h>

#include <algorithm>
#include <set>
#include <thread>

#include "base/hash.h"
#include "base/served.h"
#include "catalog/standby.h"
#include "cli/json_client.h"
#include "cli/printing.h"
#include "os/net/secret.h"

namespace th {
namespace {

// A longer one goes by its hash, since it would count twice towards the limit on the head of a request.
constexpr std::size_t kLongestRepeatedPath = 4096;

constexpr std::size_t kSlowestShown = 5;

struct CallOptions {
  ClientOptions client;
  std::string route;
  std::string body;
  std::string method;
  std::string key;
  std::string id;
  unsigned deadline_ms = 0;
  bool explain = false;
};

void print_timing(std::string_view header) {
  std::vector<std::vector<std::string>> rows{{"STAGE", "MS", ""}};
  for (const absl::string_view metric : absl::StrSplit(absl::string_view(header.data(), header.size()), ", ")) {
    std::map<std::string, std::string> parts;
    for (const absl::string_view part : absl::StrSplit(metric, ';')) parts.insert(absl::StrSplit(part, '='));
    std::erase(parts["desc"], '"');
    rows.push_back({std::string(metric.substr(0, metric.find(';'))), parts["dur"], parts["desc"]});
  }
  print_table(rows);
}

void print_served(const std::vector<Json>& partitions) {
  std::vector<std::vector<std::string>> rows{{"PARTITIONS", "ROWS", "READ", "SERVED"}};
  for (const auto& [name, meaning] : kServedTexts) {
    std::vector<Json> alike = partitions;
    std::erase_if(alike, [&](const Json& one) { return one.value("served", "unknown") != name; });
    const auto sum_of = [&](const char* field) {
      std::uint64_t sum = 0;
      for (const Json& one : alike) sum += one.value(field, std::uint64_t{0});
      return alike[0].contains(field) ? std::to_string(sum) : "-";
    };
    if (!alike.empty())
      rows.push_back({std::to_string(alike.size()), sum_of("rows"), sum_of("read_rows"), std::string(meaning)});
  }
  print_table(rows);
}

Result<> print_receipt(const ClientOptions& client, const std::string& id) {
  const Json receipt = TH_TRY(request_json(client, {"GET", "/v1/calls/" + url_escape(id) + "/receipt"}, "partitions"));
  auto partitions = receipt.at("partitions").get<std::vector<Json>>();
  std::ranges::sort(partitions, std::greater(), [](const Json& one) { return one.value("run_us", 0.0); });
  const auto distinct = [&](const char* field) {
    std::set<std::uint32_t> values;
    for (const Json& one : partitions) values.insert(one.value(field, 0U));
    return values.size();
  };
  const std::size_t rounds = distinct("round");
  fmt::print("Call {} ran artifact {} over {} partitions{}. The slowest:\n", id,
             receipt.value("artifact", "").substr(0, 12), distinct("id"),
             rounds > 1 ? fmt::format(" in {} rounds", rounds) : "");
  partitions.resize(std::min(partitions.size(), kSlowestShown));
  std::vector<std::vector<std::string>> rows{{"PARTITION", "NODE", "EPOCH", "INDEX", "ROWS", "MS"}};
  for (const Json& one : partitions) {
    auto& row = rows.emplace_back();
    for (const char* field : {"id", "node", "epoch", "index", "rows"})
      row.push_back(one.contains(field) ? one[field].dump() : "-");
    row.push_back(fmt::format("{:.3f}", one.value("run_us", 0.0) / 1e3));
  }
  print_table(rows);
  print_served(receipt.at("partitions").get<std::vector<Json>>());
  return {};
}

// Repeats refusals that a retry can help, under one key, and returns whatever else comes.
Result<HttpResponse> call_until_final(Client& client, const HttpRequest& request) {
  constexpr int kAttempts = 5;
  for (int attempt = 1;; ++attempt) {
    Result<HttpResponse> response = client.exchange(request, 70s);
    const bool final = response
                           ? header_value(response->headers, "tallyhost-artifact") || !to_error(*response).retryable()
                           : !response.error().retryable();
    const bool may_end_nodes = !final && response && to_error(*response).reason == "nodes_lost";
    if (final || may_end_nodes || attempt == kAttempts) return response;
    std::this_thread::sleep_for(attempt * 100ms);
  }
}

// A route that takes only GET is unknown to a POST, and a --key that was used with it is taken.
bool may_want_get(const HttpResponse& response) {
  if (header_value(response.headers, "tallyhost-artifact")) return false;
  const Error refusal = to_error(response);
  return refusal.reason == "unknown_route" || refusal.code == Code::key_reused;
}

Result<> send_call(const CallOptions& options, HttpRequest request) {
  request.headers.emplace_back("content-type", "application/json");
  // Under a key, the rows that a query lists would be stored.
  if (!options.key.empty() || !options.route.empty())
    request.headers.emplace_back("idempotency-key", options.key.empty() ? make_secret() : options.key);
  if (options.explain) request.headers.emplace_back("tallyhost-receipt", "full");
  if (options.deadline_ms != 0)
    request.headers.emplace_back("tallyhost-deadline-ms", std::to_string(options.deadline_ms));
  Client client = TH_TRY(Client::open(options.client));
  HttpResponse response = TH_TRY(call_until_final(client, request));
  if (options.key.empty() && response.status == 409 && to_error(response).reason == kStandbyRefusal) {
    std::erase_if(request.headers, [](const auto& header) { return header.first == "idempotency-key"; });
    response = TH_TRY(call_until_final(client, request));
  }
  if (!options.route.empty() && options.method.empty() && may_want_get(response)) {
    request.method = "GET";
    response = TH_TRY(call_until_final(client, request));
  }
  const bool published = header_value(response.headers, "tallyhost-artifact").has_value();
  if (published) fmt::print("{}{}", response.body, response.body.ends_with('\n') ? "" : "\n");
  if (const auto timing = header_value(response.headers, "server-timing"); timing && options.explain)
    print_timing(*timing);
  if (!published) return std::unexpected(to_error(response));
  if (options.explain && !header_value(response.headers, "tallyhost-as-of"))  // A standby keeps no receipt.
    TH_TRY(
        print_receipt(options.client, std::string(header_value(response.headers, "tallyhost-call-id").value_or(""))));
  if (response.status >= 400)
    return fail(Code::failed, "status", "the service answered with status {}", response.status);
  return {};
}

Result<> call(const CallOptions& options) {
  const std::string route = absl::StrReplaceAll(absl::StripPrefix(options.route, "/"), {{" ", "%20"}, {"#", "%23"}});
  HttpRequest request{options.method.empty() ? "POST" : options.method, "/services/" + route, {}, options.body};
  if (printable(options.route + options.key + options.method) != options.route + options.key + options.method) {
    return fail(Code::bad_request, "usage", "the route, key and method cannot hold control characters");
  }
  // A proxy may decode or tidy such a path, which a node can see only by this header.
  if (const std::string path = request.target.substr(0, request.target.find('?'));
      path.contains('%') || path.contains("//") || path.contains("/."))
    request.headers.emplace_back("tallyhost-path", path.size() <= kLongestRepeatedPath ? path : to_hex(sha256(path)));
  return send_call(options, std::move(request));
}

Result<> query(const CallOptions& options) {
  if (printable(options.key) != options.key)
    return fail(Code::bad_request, "usage", "the key cannot hold control characters");
  if (!simdjson::validate_utf8(options.body)) return fail(Code::bad_request, "usage", "the SQL is not UTF-8");
  return send_call(options, {"POST", "/v1/query", {}, Json{{"sql", options.body}}.dump()});
}

Result<> receipt(const CallOptions& options) { return print_receipt(options.client, options.id); }

Result<> erase(const CallOptions& options) {
  TH_TRY(request_change(options.client, {"DELETE", "/v1/calls/" + url_escape(options.id)}));
  fmt::print("Erased the result of {}.\n", options.id);
  return {};
}

}  // namespace

void add_call_command(CLI::App& app) {
  const auto options = std::make_shared<CallOptions>();
  CLI::App& command = add_action(app, "call", "Call a service and print its answer", options, call);
  command.add_option("SERVICE/ROUTE", options->route, "Such as risk/summary")->required();
  command.add_option("BODY", options->body, "The request's body");
  command.add_option("--method", options->method, "Default: POST if the route takes it, or else GET");
  CLI::App& asking = add_action(app, "query", "Ask a question in SQL, and print its answer", options, query);
  asking.add_option("SQL", options->body, "One SELECT")->required();
  for (CLI::App* const each : {&command, &asking}) {
    each->add_option("--key", options->key, "The Idempotency-Key (default: a new one for a call, and none for a query)")
        ->check(not_empty());
    each->add_option("--deadline-ms", options->deadline_ms, "Of each attempt");
    each->add_flag("--explain", options->explain, "Also show where the time went, and the slowest partitions");
  }
  add_action(app, "receipt", "Show the slowest partitions of a call that kept its receipt", options, receipt)
      .add_option("ID", options->id, "Its Tallyhost-Call-Id")
      ->required();
  add_action(app, "erase-result", "Erase a call's stored result, so that its id and key get 410", options, erase)
      .add_option("ID", options->id, "Its Tallyhost-Call-Id")
      ->required();
}

}  // namespace th
