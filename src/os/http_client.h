#pragma once

#include <memory>

#include "base/result.h"
#include "env/http.h"
#include "os/address.h"

namespace th {

// A blocking HTTP/1.1 client that keeps one connection to one server. One thread at a time.
class HttpClient {
 public:
  // For https, the server's certificate must name the URL's host and come from `ca_file`, or if that is empty from one
  // of the system's authorities.
  explicit HttpClient(Url url, std::string ca_file = "");
  HttpClient(HttpClient&&) noexcept;
  HttpClient& operator=(HttpClient&&) noexcept;
  ~HttpClient();

  // Any status is a success, and header names come back in lower case. Failures are Code::unavailable with the reason
  // "unreachable" (nothing was sent), "broken" or "timeout", or Code::failed for a certificate that is not trusted.
  Result<HttpResponse> send(const HttpRequest& request, Duration timeout);

 private:
  class Connection;
  Url url_;
  std::string ca_file_;
  std::unique_ptr<Connection> connection_;
};

}  // namespace th
