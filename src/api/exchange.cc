#include "api/exchange.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include "api/json.h"

#include <algorithm>
#include <charconv>

#include "base/hash.h"
#include "ingest/ingest.h"

namespace th {
namespace {

constexpr std::size_t kLongestKey = 255;

Result<std::string> percent_decode(std::string_view text) {
  std::string plain;
  for (std::size_t i = 0; i < text.size(); ++i) {
    auto byte = static_cast<std::uint8_t>(text[i] == '+' ? ' ' : text[i]);
    if (text[i] == '%') {
      if (!from_hex(text.substr(i + 1, 2), {&byte, 1})) {
        return fail(Code::bad_request, "bad_query", "a % in the query is not followed by two hex digits");
      }
      i += 2;
    }
    plain.push_back(static_cast<char>(byte));
  }
  return plain;
}

// Undoes the escapes that change no meaning, so that two spellings of one path are equal.
std::string plain_path(std::string_view path) {
  std::string plain;
  for (; !path.empty(); path.remove_prefix(1)) {
    std::array<std::uint8_t, 1> byte{};
    if (path[0] != '%' || !from_hex(path.substr(1, 2), byte)) {
      plain += path[0];
      continue;
    }
    path.remove_prefix(2);
    const auto meant = static_cast<char>(byte[0]);
    plain += std::string_view("/,%").contains(meant) ? fmt::format("%{:02X}", byte[0]) : std::string(1, meant);
  }
  return plain;
}

// Undoes the quoting of a structured header's string (RFC 8941), and leaves a bare value alone.
std::string unquote(std::string_view value) {
  if (value.size() < 2 || value.front() != '"' || value.back() != '"') return std::string(value);
  std::string plain;
  for (std::size_t i = 1; i + 1 < value.size(); ++i) {
    if (value[i] == '\\' && i + 2 < value.size() && (value[i + 1] == '"' || value[i + 1] == '\\')) ++i;
    plain.push_back(value[i]);
  }
  return plain;
}

}  // namespace

Result<> Exchange::check_unread(Duration longest) const {
  if (unread > longest) return waited_too_long(unread);
  return {};
}

Result<> Exchange::check_path() const {
  const auto sent = request.header("tallyhost-path");
  const std::string_view path = std::string_view(request.target).substr(0, request.target.find('?'));
  if (!sent || plain_path(*sent) == plain_path(path) || *sent == to_hex(sha256(path))) return {};
  return fail(Code::bad_request, "path_changed",
              "a proxy has changed the path, so the call could answer for other keys; have it pass the path on as it "
              "is, or put that text in the query");
}

Result<std::map<std::string, std::string>> Exchange::options() const {
  std::map<std::string, std::string> all;
  for (std::string_view rest = query; !rest.empty();) {
    const std::string_view pair = rest.substr(0, rest.find('&'));
    rest.remove_prefix(std::min(rest.size(), pair.size() + 1));
    if (pair.empty()) continue;
    const std::size_t equals = std::min(pair.find('='), pair.size());
    const std::string name = TH_TRY(percent_decode(pair.substr(0, equals)));
    if (!all.emplace(name, TH_TRY(percent_decode(pair.substr(std::min(equals + 1, pair.size()))))).second) {
      return fail(Code::bad_request, "bad_query", "the query gives {} twice", name);
    }
  }
  return all;
}

Result<std::uint64_t> Exchange::number(const std::string& name) const {
  if (std::uint64_t value = 0; absl::SimpleAtoi(TH_TRY(options())[name], &value)) return value;
  return fail(Code::bad_request, "bad_number", "{} must be a whole number", name);
}

Result<std::optional<std::string>> Exchange::idempotency_key() const {
  const auto given = std::ranges::count(request.headers, "idempotency-key", &HttpHeaders::value_type::first);
  if (given == 0) return std::nullopt;
  std::string key = unquote(request.header("idempotency-key").value_or(""));
  if (given > 1 || key.empty() || key.size() > kLongestKey) {
    return fail(Code::bad_request, "bad_key", "give one Idempotency-Key of 1 to {} characters", kLongestKey);
  }
  return key;
}

Result<std::optional<Duration>> Exchange::deadline(const Limits& limits) const {
  const auto header = request.header("tallyhost-deadline-ms");
  if (!header) return std::nullopt;
  const Duration deadline = std::chrono::milliseconds(parse_count(*header, "Tallyhost-Deadline-Ms").value_or(0));
  if (deadline < 1ms || deadline > limits.longest_deadline) {
    return fail(Code::bad_request, "bad_deadline", "Tallyhost-Deadline-Ms must be a whole number from 1 to {}",
                limits.longest_deadline / 1ms);
  }
  return deadline;
}

Done<> Exchange::acknowledge() {
  return [respond = std::move(respond)](Result<> result) mutable {
    respond(result ? json_response(Json::object()) : problem(result.error()));
  };
}

Result<> check_name(std::string_view name) {
  const auto plain = [](char c) { return absl::ascii_isalnum(c) || c == '_' || c == '-'; };
  if (!name.empty() && name.size() <= kLongestName && std::ranges::all_of(name, plain)) return {};
  return fail(Code::bad_request, "bad_name", "a name has 1 to {} letters, digits, _ and -", kLongestName);
}

Result<std::uint32_t> parse_count(std::string_view text, std::string_view what) {
  std::uint32_t count = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), count);
  if (error == std::errc{} && end == text.end()) return count;
  return fail(Code::bad_request, "bad_number", "{} must be a whole number", what);
}

}  // namespace th
