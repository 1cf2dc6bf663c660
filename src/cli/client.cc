#include "cli/client.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <nlohmann/json.hpp>
#include <thread>

#include "cli/cluster_file.h"
#include "cli/node_process.h"
#include "os/disk/local_files.h"
#include "os/net/secret.h"

namespace th {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::string_view kClusterHeader = "tallyhost-cluster";

// Of all this process's writes. With it, a backup that has a source's position has the rows before that position.
std::atomic<std::uint64_t> latest_epoch;

// Zero if it has none.
std::uint64_t number_in(const HttpResponse& response, std::string_view header) {
  std::uint64_t number = 0;
  return absl::SimpleAtoi(std::string(header_value(response.headers, header).value_or("")), &number) ? number : 0;
}

void note_epoch(const HttpResponse& response) {
  const std::uint64_t epoch = number_in(response, "tallyhost-epoch");
  for (std::uint64_t known = latest_epoch; known < epoch && !latest_epoch.compare_exchange_weak(known, epoch);) {
  }
}

// Nodes that refuse connections for this long are down, not restarting.
constexpr Duration kUnreachablePatience = 3s;
constexpr Duration kProbeTimeout = 2s;
// Leaving a node that has the request throws work away, so it gets longer.
constexpr Duration kLateProbeTimeout = 5s;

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
    std::error_code ignored;
    for (ClusterFile::Node node : cluster.nodes) {
      node.data_dir = std::filesystem::canonical(options.dir, ignored) / fmt::format("node-{}", node.id);
      if (!is_displaced(node)) options.url += node.url + ",";
    }
    if (options.url.empty() && !cluster.nodes.empty()) {
      return fail(Code::conflict, "other_cluster",
                  "the cluster of {} is not running, and that of another folder has its ports", options.dir);
    }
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
    case 408:
    case 429:
      return Code::unavailable;
    case 504:
      return Code::deadline;
    case 501:
    case 505:
      return Code::failed;
    default:  // A gateway may fail after the node has acted. A node's own answer says whether to retry.
      return status >= 500 ? Code::unavailable : Code::failed;
  }
}

Result<HttpResponse> successful(const HttpRequest& request, Result<HttpResponse> response) {
  if (!response) return response;
  if (response->status >= 300) return std::unexpected(to_error(*response));
  // Those of a backup, a restore and an export have formats of their own, which their readers check.
  const bool is_json = request.target.starts_with("/v1/") && !request.target.starts_with("/v1/backup") &&
                       !request.target.starts_with("/v1/restores") &&
                       !(request.method == "POST" && request.target.ends_with("/pages"));
  if (is_json && !(response->body.starts_with('{') && nlohmann::json::accept(response->body))) return not_from_a_node();
  return response;
}

// An answer to HEAD lacks the body in which a node says that its 500 is final.
bool is_head_of_a_failure(const HttpResponse& response) {
  const bool is_head = response.body.empty() && header_value(response.headers, "content-length").value_or("0") != "0";
  return is_head && response.status == 500 &&
         header_value(response.headers, "content-type") == "application/problem+json";
}

bool is_down(const Error& error) { return error.reason == "unreachable" || error.reason == "tls"; }
bool sent_nothing(const Error& error) { return is_down(error) || error.reason == "silent"; }

// A service's own 503 is a published result.
bool is_passing_refusal(const HttpResponse& response) {
  return response.status >= 400 && !header_value(response.headers, "tallyhost-artifact") &&
         to_error(response).retryable();
}

// Whether a refusal speaks for the earlier attempts under its key too. A gateway's does not, nor does a node's that
// turns the sender away or fails.
bool settles(const HttpResponse& refusal) {
  if (refusal.status < 400 || refusal.status == 401 || refusal.status == 403 || refusal.status >= 500) return false;
  const auto problem = nlohmann::json::parse(refusal.body, nullptr, /*allow_exceptions=*/false);
  return problem.contains("retryable") && problem.contains("code") && problem.contains("reason");
}

}  // namespace

Result<Client> Client::open(const ClientOptions& options, std::size_t first_node) {
  return open_exactly(TH_TRY(complete(options)), first_node);
}

Result<Client> Client::open_exactly(const ClientOptions& full, std::size_t first_node) {
  Client client;
  for (const std::string& url : std::vector<std::string>(absl::StrSplit(full.url, ',', absl::SkipEmpty()))) {
    const Url parsed = TH_TRY(parse_url(url));
    if (!parsed.tls && !is_loopback(parsed.address) && (!full.no_tls || !full.ca.empty())) {
      return fail(
          Code::bad_request, "usage",
          "{} would get the token in plain text; use https://, or give --no-tls (TALLYHOST_NO_TLS=1) and no authority",
          url);
    }
    client.nodes_.push_back({url, HttpClient(parsed, full.ca), HttpClient(parsed, full.ca)});
  }
  if (client.nodes_.empty()) {
    return fail(Code::bad_request, "usage", "name the cluster with --dir, --url or TALLYHOST_URL");
  }
  if (full.token.empty() || !std::ranges::all_of(full.token, absl::ascii_isgraph)) {
    return fail(Code::bad_request, "usage", "give one token with --token-file, --token or TALLYHOST_TOKEN");
  }
  client.options_ = full;
  client.current_ = first_node % client.nodes_.size();
  return client;
}

void Client::authorize(HttpRequest& request) const {
  if (!request.header("authorization")) request.headers.emplace_back("authorization", "Bearer " + options_.token);
  if (const std::uint64_t epoch = latest_epoch) request.headers.emplace_back("tallyhost-epoch", std::to_string(epoch));
}

void Client::move_on() {
  current_ = (current_ + 1) % nodes_.size();
  current_probed_ = false;
}

// The kernel takes connections for a process that is stopped, so a request would wait there for its whole timeout.
bool Client::frozen(Duration timeout) {
  const auto answer = nodes_[current_].probe.send({.method = "GET", .target = "/healthz"}, timeout);
  return !answer && (answer.error().reason == "timeout" || answer.error().reason == "silent");
}

Result<HttpResponse> Client::deliver(HttpRequest& request, Duration timeout) {
  if (const std::uint64_t cluster = *options_.cluster; cluster != 0 && !request.header(kClusterHeader))
    request.headers.emplace_back(kClusterHeader, std::to_string(cluster));
  std::optional<Error> passing;  // It counts for more than that another node is down.
  for (std::size_t tried = 1;; ++tried) {
    const bool last = tried == nodes_.size();
    Node& node = nodes_[current_];
    if (!last && !std::exchange(current_probed_, true) && frozen(kProbeTimeout)) {
      passing = fail(Code::unavailable, "silent", "{} did not answer in time", node.url).error();
      move_on();
      continue;
    }
    auto response = node.http.send(request, timeout, [this] { return nodes_.size() > 1 && frozen(kLateProbeTimeout); });
    if (response) note_epoch(*response);
    if (std::uint64_t none = 0; response)
      options_.cluster->compare_exchange_strong(none, number_in(*response, kClusterHeader));
    if (!response || is_passing_refusal(*response)) move_on();
    if (response || !sent_nothing(response.error())) return response;
    if (!is_down(response.error())) passing = response.error();
    if (last) return passing ? std::unexpected(*passing) : response;
    if (response.error().reason == "tls" && !std::exchange(node.warned, true))
      fmt::print(stderr, "Passing over a node, as {}.\n", response.error().detail);
  }
}

Result<HttpResponse> Client::exchange(HttpRequest request, Duration timeout) {
  authorize(request);
  return deliver(request, timeout);
}

Result<HttpResponse> Client::send(HttpRequest request, Duration timeout) {
  authorize(request);
  return successful(request, deliver(request, timeout));
}

Result<HttpResponse> Client::send_retrying(HttpRequest request, Duration patience, Duration silence) {
  authorize(request);
  const bool acts = request.method != "GET";
  if (acts && !request.header("idempotency-key")) request.headers.emplace_back("idempotency-key", make_secret());
  const auto give_up = Clock::now() + patience;
  auto reached = Clock::now();
  bool told = false;
  bool unanswered = false;
  bool open = false;  // An attempt may have reached a node.
  bool stays = false;
  for (Duration pause = 20ms;; pause = std::min<Duration>(pause * 2, 1s)) {
    auto answer = deliver(request, std::min(silence, std::chrono::ceil<Duration>(give_up - Clock::now())));
    const bool stays_open = open && !(answer && settles(*answer));
    auto response = successful(request, std::move(answer));
    if (response) return response;
    Error& error = response.error();
    if (!error.retryable() && !is_down(error)) {
      if (stays_open) error.detail += "; an earlier attempt may have applied or may yet apply, so check after 30 s";
      return response;
    }
    open = open || (acts && !sent_nothing(error));
    // An overloaded node may keep room for a large body for a few seconds, so it gets a second try.
    stays = !stays && error.reason == "overloaded" && request.body.size() > 1_MiB;
    if (stays) current_ = (current_ + nodes_.size() - 1) % nodes_.size();
    if (!is_down(error) || outlast_restarts_) reached = Clock::now();
    if (error.reason == "timeout") silence = std::min(2 * silence, patience);
    // A gateway gives no reason.
    unanswered = unanswered || error.reason == "timeout" || error.reason == "broken" || error.reason.empty();
    if (Clock::now() + 2 * pause > give_up || Clock::now() - reached > kUnreachablePatience) {
      if (acts && unanswered) error.detail += "; the request may yet apply, so wait 30 s before you send another";
      return response;
    }
    if (error.reason == "not_everywhere" && !std::exchange(told, true))
      fmt::print(stderr, "Retrying, as {}.\n", error.detail);
    std::this_thread::sleep_for(pause);
  }
}

Result<> Client::change(HttpRequest request, Duration patience) {
  return check_change(TH_TRY(send_retrying(std::move(request), patience)));
}

std::unexpected<Error> not_from_a_node() {
  return fail(Code::failed, "bad_answer",
              "the answer is not a node's, but perhaps a proxy's login page; check the URL");
}

Result<> check_change(const HttpResponse& success) {
  const auto answer = nlohmann::json::parse(success.body);
  if (answer.size() != answer.count("unheard")) return not_from_a_node();
  if (header_value(success.headers, "tallyhost-api")) return {};
  return fail(
      Code::failed, "bad_answer",
      "the answer lacks the header Tallyhost-Api, so the change may not have been made. It is a proxy's own, or "
      "that of a node before 0.4.0, which needs the program of its release");
}

Error to_error(const HttpResponse& response) {
  const auto problem = nlohmann::json::parse(response.body, nullptr, /*allow_exceptions=*/false);
  const auto text = [&problem](const char* name) {
    const auto field = problem.find(name);
    return field != problem.end() && field->is_string() ? field->get<std::string>() : std::string();
  };
  Error error{code_of(response.status), text("reason"), text("detail")};
  if (is_head_of_a_failure(response)) error.code = Code::failed;
  if (text("code") == "budget") error.code = Code::budget;
  if (text("code") == "key_reused") error.code = Code::key_reused;
  if (const auto retryable = problem.find("retryable"); retryable != problem.end() && *retryable != error.retryable()) {
    error.code = *retryable == true ? Code::unavailable : Code::failed;
  }
  if (const auto location = header_value(response.headers, "location"); location && error.detail.empty())
    error.detail = fmt::format("the server redirects to {}, which a node never does; check the URL", *location);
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
