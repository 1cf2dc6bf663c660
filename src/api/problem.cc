#include "api/problem.h"

#include <algorithm>

#include "api/json.h"

namespace th {
namespace {

struct Appearance {
  unsigned status;
  std::string_view code;
};

Appearance appearance(Code code) {
  switch (code) {
    case Code::bad_request:
      return {400, "bad_request"};
    case Code::unauthenticated:
      return {401, "unauthenticated"};
    case Code::forbidden:
      return {403, "forbidden"};
    case Code::not_found:
      return {404, "not_found"};
    case Code::bad_method:
      return {405, "bad_method"};
    case Code::conflict:
      return {409, "conflict"};
    case Code::expired:
      return {410, "expired"};
    case Code::too_large:
      return {413, "too_large"};
    case Code::unsupported_media_type:
      return {415, "unsupported_media_type"};
    case Code::key_reused:
      return {422, "key_reused"};
    case Code::budget:
      return {422, "budget"};
    case Code::deadline:
      return {504, "deadline"};
    case Code::unavailable:
    case Code::not_leader:
    case Code::disk_full:
      return {503, "unavailable"};
    case Code::failed:
    case Code::internal:
    case Code::io:
    case Code::corrupt:
      break;
  }
  return {500, "unavailable"};
}

}  // namespace

std::string_view public_code(Code code) { return appearance(code).code; }

unsigned status_of(Code code) { return appearance(code).status; }

HttpResponse problem(const Error& error) { return problem(error, status_of(error.code)); }

// Written without a Json object, which took half of the loop's time for a refused call.
HttpResponse problem(const Error& error, unsigned status) {
  const auto quote = [](const std::string& text) {
    const auto is_plain = [](char each) { return each >= ' ' && each <= '~' && each != '"' && each != '\\'; };
    if (std::ranges::all_of(text, is_plain)) return fmt::format("\"{}\"", text);
    return Json(text).dump(-1, ' ', false, Json::error_handler_t::replace);
  };
  HttpResponse response{
      status,
      {{"Content-Type", "application/problem+json"}},
      fmt::format(R"({{"status":{},"code":"{}","reason":{},"detail":{},"retryable":{}}})"
                  "\n",
                  status, public_code(error.code), quote(error.reason), quote(error.detail), error.retryable())};
  if (status == 503) response.headers.emplace_back("Retry-After", "1");
  if (status == 401) response.headers.emplace_back("WWW-Authenticate", "Bearer");
  return response;
}

}  // namespace th
