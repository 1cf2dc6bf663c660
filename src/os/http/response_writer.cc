#include "os/http/response_writer.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/chrono.h>

#include <algorithm>
#include <ctime>

#include "api/problem.h"
#include "os/http/request_parser.h"

namespace th {
namespace {

const std::string& date_line() {
  thread_local std::time_t second = 0;
  thread_local std::string line;
  if (const std::time_t now = std::time(nullptr); std::exchange(second, now) != now) {
    line = fmt::format("Date: {:%a, %d %b %Y %H:%M:%S} GMT\r\n", fmt::gmtime(now));
  }
  return line;
}

bool sendable(const std::string& name, const std::string& value) {
  for (const absl::string_view own : {"content-length", "transfer-encoding", "connection", "date"}) {
    if (name.size() == own.size() && absl::EqualsIgnoreCase(name, own)) return false;
  }
  std::uint8_t controls = 0;  // Without an early end, the loop takes many bytes a step.
  for (const std::uint8_t byte : value)
    controls |= static_cast<std::uint8_t>((byte < ' ' && byte != '\t') || byte == 0x7f);
  return !name.empty() && std::ranges::all_of(name, [](char c) { return absl::ascii_isgraph(c) && c != ':'; }) &&
         controls == 0;
}

}  // namespace

bool status_has_body(unsigned status) { return status >= 200 && status != 204 && status != 304; }

Bytes response_head(const HttpResponse& response, bool keep_alive) {
  Bytes head;
  head.reserve(512);
  fmt::format_to(std::back_inserter(head), "HTTP/1.1 {} {}\r\n", response.status, status_phrase(response.status));
  head += date_line();
  for (const auto& [name, value] : response.headers) {
    if (sendable(name, value)) head.append(name).append(": ").append(value).append("\r\n");
  }
  // A cache would hand out old rows, and to requests without a token.
  head += "Cache-Control: no-store\r\n";
  if (status_has_body(response.status)) {
    fmt::format_to(std::back_inserter(head), "Content-Length: {}\r\n", response.body.size());
  }
  head += keep_alive ? "Connection: keep-alive\r\n\r\n" : "Connection: close\r\n\r\n";
  return head;
}

HttpResponse transport_refusal(const Error& error) {
  if (error.reason == "header_bytes") return problem(error, 431);
  return error.reason == "slow_client" ? problem(error, 408) : problem(error);
}

}  // namespace th
