#pragma once

#include <cstdint>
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

  std::optional<std::string_view> header(std::string_view name) const { return header_value(headers, name); }
};

struct HttpResponse {
  unsigned status = 200;
  HttpHeaders headers;
  Bytes body;
};

// What an HTTP server calls, on the loop thread.
class HttpHandler {
 public:
  virtual ~HttpHandler() = default;
  // Sees a request before a large body is read, and may refuse it. Small requests go straight to handle().
  virtual std::optional<HttpResponse> screen(const HttpRequest& head) = 0;
  // Calls `respond` once, on the loop thread.
  virtual void handle(HttpRequest request, Fn<void(HttpResponse)> respond) = 0;
};

}  // namespace th
