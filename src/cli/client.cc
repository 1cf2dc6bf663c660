#include "cli/client.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cstdlib>
#include <nlohmann/json.hpp>
#include <thread>

#include "cli/cluster_file.h"
#include "os/local_files.h"
#include "os/secret.h"

namespace th {
namespace {

using Clock = std::chrono::steady_clock;

// Nodes that refuse connections for this long are down, not restarting.
constexpr Duration kUnreachablePatience = 3s;
constexpr Duration kProbeTimeout = 2s;

void default_to_variable(std::string& value, const char* name) {
  const char* const found = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): never set here.
  if (value.empty() && found != nullptr) value = found;
}

Result<ClientOptions> complete(ClientOptions options) {
  if (!options.token_file.empty()) {
    options.token = TH_TRY(read_local_file(options.token_file));
    if (options.token.empty()) return fail(Code::bad_request, "usage", "{} holds no token", options.token_file);
  }
  if (options.dir.empty()) {
    default_to_variable(options.url, "TALLYHOST_URL");
    default_to_variable(options.token, "TALLYHOST_TOKEN");
    default_to_variable(options.ca, "TALLYHOST_CA");
    std::string no_tls;
    default_to_variable(no_tls, "TALLYHOST_NO_TLS");
    options.no_tls = options.no_tls || no_tls == "1";
  } else {
    const ClusterFile cluster = TH_TRY(read_cluster_file(options.dir));
    for (const auto& node : cluster.nodes) options.url += node.url + ",";
    if (options.token.empty()) options.token = cluster.token;
    if (options.ca.empty()) options.ca = cluster.ca;
  }
  absl::StripAsciiWhitespace(&options.token);
  return options;
}

Code code_of(unsigned status) {
  switch (status) {
    case 400:
      return Code::bad_request;
    case 401:
      return Code::unauthenticated;
    case 403:
      return Code::forbidden;
    case 404:
      return Code::not_found;
    case 409:
      return Code::conflict;
    case 410:
      return Code::expired;
    case 413:
      return Code::too_large;
    case 415:
      return Code::unsupported_media_type;
    case 502:
    case 503:
      return Code::unavailable;
    case 504:
      return Code::deadline;
    default:
      return Code::failed;
  }
}

Result<HttpResponse> successful(Result<HttpResponse> response) {
  if (response && response->status >= 400) return std::unexpected(to_error(*response));
  return response;
}

}  // namespace

Result<Client> Client::open(const ClientOptions& options, std::size_t first_node) {
  const ClientOptions full = TH_TRY(complete(options));
  Client client;
  for (const std::string& url : std::vector<std::string>(absl::StrSplit(full.url, ',', absl::SkipEmpty()))) {
    const Url parsed = TH_TRY(parse_url(url));
    if (!parsed.tls && !is_loopback(parsed.address) && (!full.no_tls || !full.ca.empty())) {
      return fail(
          Code::bad_request, "usage",
          "{} would get the token in plain text; use https://, or give --no-tls (TALLYHOST_NO_TLS=1) and no authority",
          url);
    }
    client.nodes_.push_back({url, HttpClient(parsed, full.ca)});
  }
  if (client.nodes_.empty()) {
    return fail(Code::bad_request, "usage", "name the cluster with --dir, --url or TALLYHOST_URL");
  }
  if (full.token.empty() || !std::ranges::all_of(full.token, absl::ascii_isgraph)) {
    return fail(Code::bad_request, "usage", "give one token with --token-file, --token or TALLYHOST_TOKEN");
  }
  client.token_ = full.token;
  client.current_ = first_node % client.nodes_.size();
  return client;
}

void Client::authorize(HttpRequest& request) const {
  if (!request.header("authorization")) request.headers.emplace_back("authorization", "Bearer " + token_);
}

void Client::move_on() {
  current_ = (current_ + 1) % nodes_.size();
  current_probed_ = false;
}

// The kernel takes connections for a process that is stopped, so a request would wait there for its whole timeout.
bool Client::frozen() {
  if (std::exchange(current_probed_, true)) return false;
  const auto answer = nodes_[current_].http.send({.method = "GET", .target = "/healthz"}, kProbeTimeout);
  return !answer && answer.error().reason == "timeout";
}

Result<HttpResponse> Client::deliver(const HttpRequest& request, Duration timeout) {
  for (std::size_t tried = 1;; ++tried) {
    const bool last = tried == nodes_.size();
    if (!last && frozen()) {
      move_on();
      continue;
    }
    auto response = nodes_[current_].http.send(request, timeout);
    if (!response || response->status == 503) move_on();
    if (response || response.error().reason != "unreachable" || last) return response;
  }
}

Result<HttpResponse> Client::exchange(HttpRequest request, Duration timeout) {
  authorize(request);
  return deliver(request, timeout);
}

Result<HttpResponse> Client::send(HttpRequest request, Duration timeout) {
  return successful(exchange(std::move(request), timeout));
}

Result<HttpResponse> Client::send_retrying(HttpRequest request, Duration patience, Duration silence) {
  authorize(request);
  if (request.method != "GET" && !request.header("idempotency-key"))
    request.headers.emplace_back("idempotency-key", make_secret());
  const auto give_up = Clock::now() + patience;
  auto reached = Clock::now();
  bool told = false;
  for (Duration pause = 20ms;; pause = std::min<Duration>(pause * 2, 1s)) {
    auto delivered = deliver(request, std::min(silence, std::chrono::ceil<Duration>(give_up - Clock::now())));
    if (delivered || delivered.error().reason != "unreachable") reached = Clock::now();
    auto response = successful(std::move(delivered));
    if (response || !response.error().retryable()) return response;
    if (Clock::now() + 2 * pause > give_up || Clock::now() - reached > kUnreachablePatience) return response;
    if (response.error().reason == "not_everywhere" && !std::exchange(told, true))
      fmt::print(stderr, "Retrying, as {}.\n", response.error().detail);
    std::this_thread::sleep_for(pause);
  }
}

Error to_error(const HttpResponse& response) {
  const auto problem = nlohmann::json::parse(response.body, nullptr, /*allow_exceptions=*/false);
  const auto text = [&problem](const char* name) {
    const auto field = problem.find(name);
    return field != problem.end() && field->is_string() ? field->get<std::string>() : std::string();
  };
  Error error{code_of(response.status), text("reason"), text("detail")};
  if (text("code") == "budget") error.code = Code::budget;
  if (text("code") == "key_reused") error.code = Code::key_reused;
  if (const auto retryable = problem.find("retryable"); retryable != problem.end() && *retryable != error.retryable()) {
    error.code = *retryable == true ? Code::unavailable : Code::failed;
  }
  if (error.detail.empty()) error.detail = fmt::format("the server answered with status {}", response.status);
  std::ranges::replace_if(error.detail, [](char c) { return c != '\n' && absl::ascii_iscntrl(c); }, '?');
  return error;
}

std::string url_escape(std::string_view text) {
  std::string escaped;
  for (const char c : text) {
    const bool plain = absl::ascii_isalnum(c) || std::string_view("-._~").contains(c);
    escaped += plain ? std::string(1, c) : fmt::format("%{:02X}", static_cast<unsigned char>(c));
  }
  return escaped;
}

std::string as_query(const std::map<std::string, std::string>& options) {
  std::string query;
  for (const auto& [name, value] : options)
    query += fmt::format("{}{}={}", query.empty() ? "" : "&", name, url_escape(value));
  return query;
}

}  // namespace th
