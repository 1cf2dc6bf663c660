#include "query/run/strings.h"

#include <absl/strings/ascii.h>
#include <utf8proc.h>

#include <algorithm>
#include <array>

#include "tallyhost/abi/chunk.h"

namespace th::query::strings {
namespace {

using tallyhost::abi::kMaxStringBytes;

bool continues(char byte) { return (byte & 0xc0) == 0x80; }

// The bytes of so many characters, or of all.
std::size_t size_of_first(std::string_view text, std::int64_t count) {
  std::size_t size = 0;
  for (; count > 0 && size < text.size(); --count) {
    for (++size; size < text.size() && continues(text[size]);) ++size;
  }
  return size;
}

std::string_view last_character(std::string_view text) {
  std::size_t start = text.size() - 1;
  while (start > 0 && continues(text[start])) --start;
  return text.substr(start);
}

void append_mapped(std::string& out, std::string_view text, char (*of_ascii)(unsigned char),
                   utf8proc_int32_t (*of_any)(utf8proc_int32_t)) {
  while (!text.empty()) {
    utf8proc_int32_t character = 0;
    const auto* const bytes = reinterpret_cast<const utf8proc_uint8_t*>(text.data());
    const utf8proc_ssize_t size = *bytes < 0x80 ? 1 : utf8proc_iterate(bytes, std::ssize(text), &character);
    std::array<utf8proc_uint8_t, 4> mapped{static_cast<utf8proc_uint8_t>(of_ascii(*bytes))};
    out.append(reinterpret_cast<const char*>(mapped.data()),
               size > 1 ? utf8proc_encode_char(of_any(character), mapped.data()) : 1);
    text.remove_prefix(std::max<utf8proc_ssize_t>(size, 1));
  }
}

}  // namespace

std::int64_t length(std::string_view text) { return std::ssize(text) - std::ranges::count_if(text, continues); }

std::int64_t place_of(std::string_view text, std::string_view part) {
  const std::size_t found = text.find(part);
  return found == std::string_view::npos ? 0 : length(text.substr(0, found)) + 1;
}

std::string_view left(std::string_view text, std::int64_t count) {
  return text.substr(0, size_of_first(text, count < 0 ? length(text) + count : count));
}

std::string_view right(std::string_view text, std::int64_t count) {
  return text.substr(size_of_first(text, count < 0 ? -count : length(text) - count));
}

std::string_view substring(std::string_view text, std::int64_t start, std::int64_t count) {
  const std::int64_t first = (start < 0 ? length(text) + start : start - 1) + std::min<std::int64_t>(count, 0);
  return text.substr(0, size_of_first(text, first + std::abs(count))).substr(size_of_first(text, first));
}

std::string_view trim_start(std::string_view text, std::string_view characters) {
  while (!text.empty() && characters.contains(left(text, 1))) text.remove_prefix(size_of_first(text, 1));
  return text;
}

std::string_view trim_end(std::string_view text, std::string_view characters) {
  while (!text.empty() && characters.contains(last_character(text))) text.remove_suffix(last_character(text).size());
  return text;
}

std::string_view split_part(std::string_view text, std::string_view separator, std::int64_t number) {
  if (number < 0) {
    number += 2;
    for (std::size_t at = text.find(separator); at != std::string_view::npos;
         at = text.find(separator, at + separator.size()))
      ++number;
  }
  for (; number > 1 && text.contains(separator); --number) text.remove_prefix(text.find(separator) + separator.size());
  return number == 1 ? text.substr(0, text.find(separator)) : "";
}

void append_upper(std::string& out, std::string_view text) {
  append_mapped(out, text, absl::ascii_toupper, utf8proc_toupper);
}

void append_lower(std::string& out, std::string_view text) {
  append_mapped(out, text, absl::ascii_tolower, utf8proc_tolower);
}

void append_capitalized(std::string& out, std::string_view text) {
  for (bool is_in_word = false; !text.empty();) {
    const std::string_view first = left(text, 1);
    is_in_word ? append_lower(out, first) : append_upper(out, first);
    const utf8proc_category_t sort = utf8proc_category(static_cast<std::int32_t>(first_code_point(first)));
    is_in_word = (sort >= UTF8PROC_CATEGORY_LU && sort <= UTF8PROC_CATEGORY_LO) || sort == UTF8PROC_CATEGORY_ND;
    text.remove_prefix(first.size());
  }
}

bool append_character(std::string& out, std::int64_t code_point) {
  const auto point = static_cast<std::int32_t>(code_point);
  if (point != code_point || point == 0 || !utf8proc_codepoint_valid(point)) return false;
  std::array<std::uint8_t, 4> bytes{};
  out.append(bytes.begin(), bytes.begin() + utf8proc_encode_char(point, bytes.data()));
  return true;
}

std::int64_t first_code_point(std::string_view text) {
  std::int32_t point = 0;
  utf8proc_iterate(reinterpret_cast<const std::uint8_t*>(text.data()), std::ssize(text), &point);
  return std::max(point, 0);
}

bool is_like(std::string_view text, std::string_view pattern, std::string_view escape) {
  const auto after_character = [text](std::size_t at) {
    for (++at; at < text.size() && (text[at] & 0xc0) == 0x80;) ++at;
    return at;
  };
  std::size_t place = 0;
  std::size_t retry_place = 0;  // After the last %, or zero.
  std::size_t retry_at = 0;
  for (std::size_t at = 0; at < text.size();) {
    const bool is_escaped = !escape.empty() && place + 1 < pattern.size() && pattern[place] == escape[0];
    const bool is_wild = !is_escaped && place < pattern.size() && (pattern[place] == '%' || pattern[place] == '_');
    if (is_wild && pattern[place] == '%') {
      retry_place = ++place;
      retry_at = at;
    } else if (is_wild || (place < pattern.size() && pattern[place + (is_escaped ? 1 : 0)] == text[at])) {
      at = is_wild ? after_character(at) : at + 1;
      place += is_escaped ? 2 : 1;
    } else if (retry_place != 0) {
      place = retry_place;
      at = retry_at = after_character(retry_at);
    } else {
      return false;
    }
  }
  return pattern.find_first_not_of('%', place) == std::string_view::npos;
}

void append_reversed(std::string& out, std::string_view text) {
  for (; !text.empty(); text.remove_suffix(last_character(text).size())) out += last_character(text);
}

void append_translated(std::string& out, std::string_view text, std::string_view from, std::string_view to) {
  while (!text.empty()) {
    const std::string_view character = left(text, 1);
    const std::int64_t place = place_of(from, character);
    out += place == 0 ? character : substring(to, place, 1);
    text.remove_prefix(character.size());
  }
}

bool append_replaced(std::string& out, std::string_view text, std::string_view part, std::string_view by) {
  const std::size_t most = out.size() + kMaxStringBytes;
  for (std::size_t at = text.find(part); !part.empty() && at != std::string_view::npos; at = text.find(part)) {
    if (out.append(text.substr(0, at)).append(by).size() > most) return false;
    text.remove_prefix(at + part.size());
  }
  out += text;
  return true;
}

bool append_cycle(std::string& out, std::string_view text, std::int64_t count) {
  const std::int64_t each = length(text);
  if (count > kMaxStringBytes || (count > 0 && each == 0)) return false;
  for (; count > 0; count -= each) out += left(text, count);
  return true;
}

}  // namespace th::query::strings
