#pragma once

#include <functional>
#include <memory>

#include "base/result.h"
#include "env/http.h"
#include "os/net/address.h"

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

  // Any status is a success, and header names come back in lower case. It waits until no byte has moved for `timeout`,
  // or until `has_gone`, which is asked every few seconds of such silence, says so.
  //
  // Failures are Code::unavailable with the reason "broken" or "timeout", or if nothing was sent, "unreachable" or
  // "silent". A certificate that is not trusted is Code::failed, with the reason "tls".
  Result<HttpResponse> send(const HttpRequest& request, Duration timeout, const std::function<bool()>& has_gone = {});

 private:
  class Connection;
  Url url_;
  std::string ca_file_;
  std::unique_ptr<Connection> connection_;
};

}  // namespace th
