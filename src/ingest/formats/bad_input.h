#pragma once

#include <string>

#include "base/result.h"

namespace th {

// Users' text for a message: in quotes, cut short, with control characters and broken UTF-8 spelled as \xNN.
std::string quoted_text(std::string_view text);

// Without ASCII spaces and tabs at either end.
inline std::string_view trimmed(std::string_view text) {
  while (!text.empty() && (text.front() == ' ' || text.front() == '\t')) text.remove_prefix(1);
  while (!text.empty() && (text.back() == ' ' || text.back() == '\t')) text.remove_suffix(1);
  return text;
}

// A value that cannot be read. The detail has no place yet, and reads on from the value: "is not a number".
template <class... Args>
std::unexpected<Error> bad_value(fmt::format_string<Args...> cause, Args&&... args) {
  return fail(Code::bad_request, "bad_row", cause, std::forward<Args>(args)...);
}

// The same for a value with two readings. The cause names the option that settles it.
template <class... Args>
std::unexpected<Error> ambiguous(fmt::format_string<Args...> cause, Args&&... args) {
  return fail(Code::bad_request, "ambiguous", cause, std::forward<Args>(args)...);
}

// One piece of a load, so that no row is refused or not for where a file is cut.
inline constexpr std::size_t kMaxRowBytes = 8_MiB;
inline std::unexpected<Error> row_too_long() { return bad_value("a row may have up to {} bytes", kMaxRowBytes); }

// Puts the place before an error's detail. `column` may be empty.
std::unexpected<Error> at_place(std::uint64_t line, std::string_view column, std::unexpected<Error> error);

}  // namespace th
