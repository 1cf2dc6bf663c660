#pragma once

#include <atomic>
#include <cstdint>
#include <expected>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/types.h"

namespace th {

using HttpHeaders = std::vector<std::pair<std::string, std::string>>;

inline std::optional<std::string_view> header_value(const HttpHeaders& headers, std::string_view name) {
  for (const auto& [key, value] : headers) {
    if (key == name) return value;
  }
  return std::nullopt;
}

struct HttpRequest {
  std::string method;
  std::string target;   // The path and query as sent.
  HttpHeaders headers;  // Names in lower case.
  Bytes body;
  // When it would have been whole had the node not kept it waiting, on the loop's clock. Nothing means just now.
  std::optional<Instant> arrived;
  // Becomes true once the client has hung up without its answer. May be null.
  std::shared_ptr<const std::atomic<bool>> given_up;
  // It is the first of its connection, and the node has few connections left.
  bool crowds_node = false;

  std::optional<std::string_view> header(std::string_view name) const { return header_value(headers, name); }
};

struct HttpResponse {
  unsigned status = 200;
  HttpHeaders headers;
  Bytes body;
};

// The most bytes that a request's body may have, or the request's refusal.
using Screened = std::expected<std::uint64_t, HttpResponse>;

// What an HTTP server calls, on the loop thread.
class HttpHandler {
 public:
  virtual ~HttpHandler() = default;
  // Sees a request before a large body is read, and may refuse it. Small requests go straight to handle().
  // Calls `done` once, on the loop thread.
  virtual void screen(HttpRequest head, Fn<void(Screened)> done) = 0;
  // Calls `respond` once, on the loop thread.
  virtual void handle(HttpRequest request, Fn<void(HttpResponse)> respond) = 0;
};

}  // namespace th
