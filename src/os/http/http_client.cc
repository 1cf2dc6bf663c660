#include "os/http/http_client.h"

#include <absl/strings/ascii.h>
#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>

namespace th {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using boost::system::error_code;
using Deadline = std::chrono::steady_clock::time_point;

class HttpClient::Connection {
 public:
  struct Patience {
    Duration silence;
    const std::function<bool()>& has_gone;
  };

  Result<> open(const Url& url, const std::string& ca_file, Deadline deadline) {
    server_ = to_string(url.address);
    error_code error;
    const auto endpoints =
        asio::ip::tcp::resolver(io_).resolve(url.address.host, std::to_string(url.address.port), error);
    socket_.expires_at(std::min(deadline, std::chrono::steady_clock::now() + kConnectTimeout));
    if (!error) error = wait([&](auto done) { socket_.async_connect(endpoints, done); });
    if (error) return fail(Code::unavailable, reason_for(error), "cannot connect to {}: {}", server_, error.message());
    std::ignore = socket_.socket().set_option(asio::ip::tcp::no_delay(true), error);
    return url.tls ? secure(url.address.host, ca_file) : Result<>();
  }

  // An idle connection has nothing to read, unless the server has closed it.
  bool reusable() {
    pollfd probe{.fd = socket_.socket().native_handle(), .events = POLLIN};
    return keep_alive_ && poll(&probe, 1, 0) == 0;
  }

  Result<HttpResponse> exchange(const HttpRequest& request, Patience patience) {
    keep_alive_ = false;
    socket_.expires_never();
    return tls_ ? exchange_on(*tls_, request, patience) : exchange_on(socket_, request, patience);
  }

 private:
  static constexpr auto kConnectTimeout = 5s;
  static constexpr Duration kLookGap = 100ms;
  static constexpr Duration kAskGap = 5s;
  static constexpr std::uint64_t kResponseBytes = 2_GiB;

  template <class Start>
  error_code wait(Start start) {
    error_code outcome;
    start([&outcome](error_code error, auto&&...) { outcome = error; });
    io_.restart();
    io_.run();
    return outcome;
  }

  static const char* reason_for(error_code error) { return error == beast::error::timeout ? "silent" : "unreachable"; }

  int unacknowledged_bytes() {
    int bytes = 0;
    ioctl(socket_.socket().native_handle(), SIOCOUTQ, &bytes);
    return bytes;
  }

  // On a slow line the kernel still has megabytes to send after the last write, which is progress too.
  template <class Start>
  error_code wait_while_moving(Patience patience, Start start) {
    std::optional<error_code> outcome;
    start([&outcome](error_code error, auto&&...) { outcome = error; });
    io_.restart();
    Deadline moved = std::chrono::steady_clock::now();
    Deadline asked = moved;
    for (int queued = unacknowledged_bytes();;) {
      io_.run_for(std::min(patience.silence, kLookGap));
      if (outcome) return *outcome;
      const Deadline now = std::chrono::steady_clock::now();
      if (const int left = unacknowledged_bytes(); std::exchange(queued, left) > left) moved = asked = now;
      if (now - moved >= patience.silence) break;
      if (!patience.has_gone || now - asked < kAskGap) continue;
      if (patience.has_gone()) break;
      asked = std::chrono::steady_clock::now();
    }
    io_.poll();
    if (outcome) return *outcome;
    socket_.close();
    io_.run();
    return beast::error::timeout;
  }

  Result<> secure(const std::string& host, const std::string& ca_file) {
    asio::ssl::context context(asio::ssl::context::tls_client);
    error_code error;
    std::ignore = ca_file.empty() ? context.set_default_verify_paths(error) : context.load_verify_file(ca_file, error);
    if (error) return fail(Code::failed, "authority", "cannot load the authority {}: {}", ca_file, error.message());
    tls_.emplace(socket_, context);
    tls_->set_verify_mode(asio::ssl::verify_peer);
    SSL* const session = tls_->native_handle();
    if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(session), host.c_str()) != 1) {
      SSL_set1_host(session, host.c_str());
      SSL_set_tlsext_host_name(session, host.c_str());
    }
    error = wait([&](auto done) { tls_->async_handshake(asio::ssl::stream_base::client, done); });
    if (const long verdict = SSL_get_verify_result(session); verdict != X509_V_OK) {
      return fail(Code::failed, "tls", "the certificate of {} is not trusted ({}); name its authority with --ca",
                  server_, X509_verify_cert_error_string(verdict));
    }
    if (error)
      return fail(Code::unavailable, reason_for(error), "no TLS session with {}: {}", server_, error.message());
    return {};
  }

  template <class Stream>
  Result<HttpResponse> exchange_on(Stream& stream, const HttpRequest& request, Patience patience) {
    http::request<http::span_body<const char>> out;
    out.method_string(request.method);
    out.target(request.target);
    out.set(http::field::host, server_);
    for (const auto& [name, value] : request.headers) out.insert(name, value);
    out.body() = {request.body.data(), request.body.size()};
    out.prepare_payload();
    // A server may refuse a request before it has read the body, so its answer matters even if sending failed.
    error_code unsent;
    for (http::request_serializer<http::span_body<const char>> writer(out); !unsent && !writer.is_done();)
      unsent = wait_while_moving(patience, [&](auto done) { http::async_write_some(stream, writer, done); });
    if (unsent == beast::error::timeout) return failure(unsent);

    Result<HttpResponse> response = receive(stream, request, patience);
    while (response && response->status < 200) response = receive(stream, request, patience);  // Interim ones.
    keep_alive_ = keep_alive_ && response && !unsent;
    return response;
  }

  std::unexpected<Error> failure(error_code error) const {
    if (error == beast::error::timeout) return fail(Code::unavailable, "timeout", "{} did not answer in time", server_);
    return fail(Code::unavailable, "broken", "the connection to {} broke: {}", server_, error.message());
  }

  template <class Stream>
  Result<HttpResponse> receive(Stream& stream, const HttpRequest& request, Patience patience) {
    http::response_parser<http::string_body> parser;
    parser.body_limit(kResponseBytes);
    parser.skip(request.method == "HEAD");
    buffer_.reserve(64_KiB);  // Beast reads as much as the buffer has room for, up to this.
    while (!parser.is_done()) {
      const auto read = [&](auto done) { http::async_read_some(stream, buffer_, parser, done); };
      if (const error_code error = wait_while_moving(patience, read)) return failure(error);
    }
    keep_alive_ = parser.keep_alive();
    HttpResponse response{.status = parser.get().result_int(), .body = std::move(parser.get().body())};
    for (const auto& field : parser.get()) {
      response.headers.emplace_back(field.name_string(), field.value());
      absl::AsciiStrToLower(&response.headers.back().first);
    }
    return response;
  }

  asio::io_context io_{1};
  beast::tcp_stream socket_{io_};
  std::optional<asio::ssl::stream<beast::tcp_stream&>> tls_;
  beast::flat_buffer buffer_;
  std::string server_;
  bool keep_alive_ = false;
};

HttpClient::HttpClient(Url url, std::string ca_file) : url_(std::move(url)), ca_file_(std::move(ca_file)) {}
HttpClient::HttpClient(HttpClient&&) noexcept = default;
HttpClient& HttpClient::operator=(HttpClient&&) noexcept = default;
HttpClient::~HttpClient() = default;

Result<HttpResponse> HttpClient::send(const HttpRequest& request, Duration timeout,
                                      const std::function<bool()>& has_gone) {
  if (!connection_ || !connection_->reusable()) {
    connection_ = std::make_unique<Connection>();
    TH_TRY(connection_->open(url_, ca_file_, std::chrono::steady_clock::now() + timeout));
  }
  return connection_->exchange(request, {timeout, has_gone});
}

}  // namespace th
