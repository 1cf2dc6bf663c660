#include "pgwire/errand.h"

#include <nlohmann/json.hpp>

#include "pgwire/sqlstate.h"

namespace th::pgwire {
namespace {

constexpr Duration kFirstPause = 20ms;
constexpr Duration kLongestPause = 1s;  // As Retry-After says. After an overload it is the only one.

struct Errand {
  Loop& loop;
  HttpHandler& handler;
  HttpRequest request;
  Instant deadline;
  std::string_view bound;  // What has set it.
  Done<Bytes> done;
  Duration pause = kFirstPause;
};

void on_response(const std::shared_ptr<Errand>& errand, HttpResponse response);

void send(const std::shared_ptr<Errand>& errand) {
  HttpRequest attempt = errand->request;
  errand->request.crowds_node = false;
  const Duration time_left = std::max<Duration>(errand->deadline - errand->loop.now(), 1ms);
  attempt.headers.emplace_back("tallyhost-deadline-ms", std::to_string(time_left / 1ms));
  errand->handler.handle(std::move(attempt), std::bind_front(on_response, errand));
}

void on_response(const std::shared_ptr<Errand>& errand, HttpResponse response) {
  if (response.status == 200) return errand->done(std::move(response.body));
  const std::unexpected refusal(error_of(response));
  const Error& error = refusal.error();
  const bool is_for_another_cluster = error.reason == "handed_over";
  const bool may_end_nodes = error.reason == "nodes_lost";
  if (!error.retryable() || is_for_another_cluster || may_end_nodes || *errand->request.given_up)
    return errand->done(refusal);
  const bool is_overloaded = error.reason == "overloaded";
  errand->pause = is_overloaded ? kLongestPause : std::min(2 * errand->pause, kLongestPause);
  if (errand->loop.now() + errand->pause >= errand->deadline) {
    if (is_overloaded) return errand->done(refusal);
    return errand->done(refuse("query_canceled", "canceling statement due to {}: {}", errand->bound, error.detail));
  }
  errand->loop.start_timer(errand->pause,
                           [errand, refusal] { *errand->request.given_up ? errand->done(refusal) : send(errand); });
}

}  // namespace

Error error_of(const HttpResponse& refusal) {
  const auto problem = nlohmann::json::parse(refusal.body);
  const Code code = [&] {
    switch (refusal.status) {
      case 400:
        return Code::bad_request;
      case 401:
        return Code::unauthenticated;
      case 403:
        return Code::forbidden;
      case 404:
        return Code::not_found;
      case 413:
      case 422:
        return Code::budget;
      case 503:
        return Code::unavailable;
      case 504:
        return Code::deadline;
      default:
        return Code::failed;
    }
  }();
  return {code, problem.at("reason"), problem.at("detail")};
}

void run_errand(Loop& loop, HttpHandler& handler, const Limits& limits, Request request, bool crowds_node,
                std::shared_ptr<const std::atomic<bool>> given_up, Done<Bytes> done) {
  const bool is_limited = request.timeout > 0us && request.timeout <= limits.longest_deadline;
  HttpRequest http{
      .method = "POST",
      .target = "/v1/query",
      .headers = {{"authorization", "Bearer " + request.token}, {std::string(kUserHeader), std::move(request.user)}},
      .body = std::move(request.body),
      .given_up = std::move(given_up),
      .crowds_node = crowds_node};
  if (request.only_checks) http.headers.emplace_back(kCheckHeader, "");
  const Instant deadline = loop.now() + (is_limited ? request.timeout : limits.longest_deadline);
  const std::string_view bound = is_limited ? "statement timeout" : "the limit longest_deadline";
  send(std::make_shared<Errand>(loop, handler, std::move(http), deadline, bound, std::move(done)));
}

}  // namespace th::pgwire
