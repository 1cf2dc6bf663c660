#pragma once

#include <map>
#include <optional>

#include "api/access.h"
#include "api/problem.h"
#include "base/limits.h"
#include "env/http.h"

namespace th {

constexpr std::size_t kLongestName = 63;
// A request without a key that has lain unread for longer may have been given up and sent to another node. While a node
// is silent every change waits this long for it, so none can have been made and undone in less.
constexpr Duration kLongestUnkeyedWait = 1s;

// One authorised request and the way to answer it, once. Loop thread only.
struct Exchange {
  HttpRequest request;
  std::vector<std::string> parameters;  // What stood in the braces of the endpoint's pattern.
  std::string query;                    // Without the "?", still percent-encoded.
  Caller caller;
  Fn<void(HttpResponse)> respond;
  Duration unread{};  // For how long the request may have waited before the node first looked at it.

  // When its deadline ends, if it has one.
  std::optional<Instant> due;

  Result<> check_unread(Duration longest) const;
  // Refuses a path that means something else than the one that its client names in Tallyhost-Path.
  Result<> check_path() const;
  // The query, decoded. A name given twice is an error.
  Result<std::map<std::string, std::string>> options() const;
  // A whole number that the query must give.
  Result<std::uint64_t> number(const std::string& name) const;
  Result<std::optional<std::string>> idempotency_key() const;
  Result<std::optional<Duration>> deadline(const Limits& limits) const;

  // Takes `respond` for a later result: a problem if it is an error, else what `render` makes of it.
  template <class T, class Render>
  Done<T> answer(Render render);
  // The same with an empty object for a success.
  Done<> acknowledge();
};

template <class T, class Render>
Done<T> Exchange::answer(Render render) {
  return [respond = std::move(respond), render = std::move(render)](Result<T> result) mutable {
    respond(result ? render(*result) : problem(result.error()));
  };
}

// The names of tables, services and principals.
Result<> check_name(std::string_view name);
Result<std::uint32_t> parse_count(std::string_view text, std::string_view what);

}  // namespace th
