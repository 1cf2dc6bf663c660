#include "os/http/request_parser.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <boost/beast/core/string.hpp>
#include <boost/beast/http/basic_parser.hpp>
#include <boost/beast/http/status.hpp>

namespace th {

namespace http = boost::beast::http;
using boost::beast::iequals;
using boost::beast::string_view;
using boost::system::error_code;

namespace {

// A server must also take a target in the form that proxies are sent, "http://host/path" (RFC 9112, section 3.2.2).
std::string path_and_query(string_view target) {
  for (const string_view scheme : {"http://", "https://"}) {
    if (!iequals(target.substr(0, scheme.size()), scheme)) continue;
    const string_view rest = target.substr(std::min(target.find_first_of("/?", scheme.size()), target.size()));
    return (rest.starts_with('/') ? "" : "/") + std::string(rest);
  }
  return target;
}

// RFC 9112, section 3.2. The characters are those of RFC 3986's host and port.
bool has_sound_host(const HttpRequest& request, bool required) {
  const auto given = std::ranges::count(request.headers, "host", &HttpHeaders::value_type::first);
  const auto allowed = [](char c) {
    return absl::ascii_isalnum(c) || std::string_view("-._~%!$&'()*+,;=:[]").contains(c);
  };
  return given == 0 ? !required : given == 1 && std::ranges::all_of(request.header("host").value_or(""), allowed);
}

}  // namespace

class RequestParser::Beast final : public http::basic_parser</*isRequest=*/true> {
 public:
  explicit Beast(const Limits& limits) : limits(limits) { header_limit(limits.header_bytes); }

  const Limits& limits;
  std::uint64_t most_body_bytes = limits.body_bytes;
  HttpRequest request;
  std::size_t head_bytes = 0;
  bool head_done = false;
  bool expects_continue = false;
  bool http_1_1 = false;

 private:
  static constexpr std::size_t kMostFields = 128;

  void on_request_impl(http::verb /*verb*/, string_view method, string_view target, int version,
                       error_code& /*error*/) override {
    request.method = method;
    request.target = path_and_query(target);
    // Any cluster must be able to take its own backups, which come in parts of a fixed size.
    if (request.target.starts_with("/v1/restores/")) most_body_bytes = limits.message_bytes;
    body_limit(most_body_bytes);
    request.headers.reserve(8);
    http_1_1 = version == 11;
  }

  void on_field_impl(http::field field, string_view name, string_view value, error_code& error) override {
    if (head_done) return;  // A trailer, which must not pass for a header.
    if (request.headers.size() == kMostFields) error = http::error::header_limit;
    // Beast would take the body of any other coding for the next request, and a proxy that of HTTP/1.0.
    if (field == http::field::transfer_encoding && (!http_1_1 || !iequals(value, "chunked"))) {
      error = http::error::bad_transfer_encoding;
    }
    if (field == http::field::expect) expects_continue = http_1_1 && iequals(value, "100-continue");
    absl::AsciiStrToLower(&request.headers.emplace_back(name, value).first);
  }

  void on_header_impl(error_code& /*error*/) override { head_done = true; }

  std::size_t on_body_impl(string_view bytes, error_code& /*error*/) override {
    if (request.body.empty()) request.body.reserve(content_length().value_or(0));
    request.body.append(bytes.data(), bytes.size());
    return bytes.size();
  }

  std::size_t on_chunk_body_impl(std::uint64_t /*left*/, string_view bytes, error_code& error) override {
    return on_body_impl(bytes, error);
  }

  // A proxy may end the line at a bare line feed, and so see other requests than the node.
  void on_chunk_header_impl(std::uint64_t /*size*/, string_view extensions, error_code& error) override {
    if (extensions.find_first_of("\r\n") != string_view::npos) error = http::error::bad_chunk_extension;
  }

  void on_response_impl(int /*status*/, string_view /*reason*/, int /*version*/, error_code& /*error*/) override {}
  void on_body_init_impl(const boost::optional<std::uint64_t>& /*size*/, error_code& /*error*/) override {}
  void on_finish_impl(error_code& /*error*/) override {}
};

RequestParser::RequestParser(const Limits& limits) : beast_(std::make_unique<Beast>(limits)) {}
RequestParser::~RequestParser() = default;

Result<std::size_t> RequestParser::feed(std::string_view bytes) {
  const Limits& limits = beast_->limits;
  const bool in_body = has_head();
  // Beast asserts that it never sees only a part of the shortest last chunk, "0\r\n\r\n".
  if (in_body && beast_->chunked() && bytes.size() < 5 && bytes.starts_with('0')) return 0;
  std::size_t used = 0;
  error_code error;
  while (!error && used < bytes.size() && !done() && has_head() == in_body) {
    used += beast_->put(boost::asio::buffer(bytes.substr(used)), error);
  }
  if (!in_body) beast_->head_bytes += used;
  // Beast puts no bound on a chunk's header or on trailers.
  const std::size_t pending = error == http::error::need_more ? bytes.size() - used : 0;
  if (error == http::error::header_limit || (in_body ? 0 : beast_->head_bytes) + pending > limits.header_bytes) {
    return fail(Code::too_large, "header_bytes", "the request's head has more than {} bytes or too many fields",
                limits.header_bytes);
  }
  if (error == http::error::body_limit) {
    return fail(Code::too_large, "body_bytes", "the body is larger than {} bytes", beast_->most_body_bytes);
  }
  if (error && error != http::error::need_more) {
    return fail(Code::bad_request, "malformed_http", "the request is not valid HTTP/1.1: {}", error.message());
  }
  if (!in_body && has_head() && !has_sound_host(beast_->request, beast_->http_1_1))
    return fail(Code::bad_request, "malformed_http",
                "the request needs one Host header, with a host and perhaps a port");
  return used;
}

bool RequestParser::has_head() const { return beast_->head_done; }
bool RequestParser::done() const { return beast_->is_done(); }
HttpRequest& RequestParser::request() const { return beast_->request; }
bool RequestParser::keep_alive() const { return beast_->keep_alive(); }
bool RequestParser::expects_continue() const { return beast_->expects_continue; }

std::optional<std::uint64_t> RequestParser::declared_body_bytes() const {
  if (beast_->chunked()) return std::nullopt;
  return beast_->content_length().value_or(0);
}

std::string_view status_phrase(unsigned status) {
  const http::status known = http::int_to_status(status);
  return known == http::status::unknown ? std::string_view() : std::string_view(http::obsolete_reason(known));
}

}  // namespace th
