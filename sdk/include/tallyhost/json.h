#pragma once

// Answers: JSON from numbers, strings, times, optionals, containers, structs with TH_FIELDS, measures and tallies.

#include <array>
#include <charconv>
#include <cmath>
#include <initializer_list>
#include <ranges>
#include <string>
#include <string_view>

#include "tallyhost/detail/key_index.h"
#include "tallyhost/fields.h"
#include "tallyhost/rfc3339.h"
#include "tallyhost/values.h"

namespace tallyhost {

using abi::Request;
using abi::Response;

class Json;

namespace detail {

template <class T>
void write_json(std::string& out, const T& value);

// The length of the well-formed UTF-8 sequence that starts `text`, or zero.
inline std::size_t utf8_length(std::string_view text) {
  const auto lead = static_cast<std::uint8_t>(text[0]);
  if (lead < 0x80) return 1;
  const auto length = static_cast<std::size_t>(std::countl_one(lead));
  if (length < 2 || length > 4 || length > text.size()) return 0;
  std::uint32_t point = lead & (0x7fU >> length);
  for (std::size_t i = 1; i < length; ++i) {
    if ((text[i] & 0xc0) != 0x80) return 0;
    point = point << 6 | (text[i] & 0x3f);
  }
  constexpr std::array<std::uint32_t, 5> kLowest{0, 0, 0x80, 0x800, 0x10000};
  return point < kLowest[length] || point > 0x10ffff || (point >= 0xd800 && point < 0xe000) ? 0 : length;
}

[[gnu::noinline]] inline void write_string(std::string& out, std::string_view text) {
  constexpr std::string_view kHex = "0123456789abcdef";
  out += '"';
  while (!text.empty()) {
    const auto byte = static_cast<std::uint8_t>(text[0]);
    const std::size_t length = utf8_length(text);
    if (length == 0) {
      out += "\\ufffd";
    } else if (byte < 0x20) {
      out.append("\\u00").append({kHex[byte >> 4], kHex[byte & 15]});
    } else {
      if (byte == '"' || byte == '\\') out += '\\';
      out.append(text.substr(0, length));
    }
    text.remove_prefix(std::max<std::size_t>(length, 1));
  }
  out += '"';
}

[[gnu::noinline]] inline void write_number(std::string& out, Int128 units, int scale = 0) {
  constexpr std::int64_t kSplit = power_of_ten(18);
  if (units < 0) out += '-';
  auto rest = static_cast<__uint128_t>(units);
  if (units < 0) rest = -rest;
  std::string low_digits;
  for (; rest > INT64_MAX; rest /= kSplit) {
    std::string piece;
    append_padded(piece, static_cast<std::int64_t>(rest % kSplit), 18);
    low_digits.insert(0, piece);
  }
  const auto places = static_cast<std::size_t>(scale);
  append_padded(out, static_cast<std::int64_t>(rest), low_digits.empty() ? places + 1 : 1);
  out += low_digits;
  if (scale != 0) out.insert(out.size() - places, 1, '.');
}

// The shortest digits that read back the same. JSON has no infinity or NaN, so they are null.
[[gnu::noinline]] inline void write_double(std::string& out, double value) {
  std::array<char, 32> text{};
  char* const end = std::to_chars(text.data(), text.data() + text.size(), value).ptr;
  out += std::isfinite(value) ? std::string_view(text.data(), end) : "null";
}

// Starts an element after the opening bracket or a comma.
inline void separate(std::string& out) {
  if (out.back() != '{' && out.back() != '[') out += ',';
}

template <class T>
void write_member(std::string& out, std::string_view name, const T& value) {
  separate(out);
  write_string(out, name);
  write_json(out += ':', value);
}

template <class T>
void write_element(std::string& out, const T& value) {
  separate(out);
  write_json(out, value);
}

// A string as itself, and anything else as its JSON.
template <class T>
std::string to_text(const T& value) {
  if constexpr (Stringy<T>) {
    return std::string(borrow(value));
  } else if constexpr (AnyTime<T>) {
    return format_time(exactly<Time>(value));
  } else if constexpr (std::is_same_v<T, Instant>) {
    return format_time(value);
  } else {
    std::string out;
    write_json(out, value);
    return out;
  }
}

// The names of one JSON object, as a client will read them. A parser would keep only one of two equal names.
class MemberNames {
 public:
  [[gnu::noinline]] void add(std::string_view name) {
    std::string read;
    for (std::string_view rest = name; !rest.empty(); rest.remove_prefix(std::max<std::size_t>(utf8_length(rest), 1))) {
      read += utf8_length(rest) == 0 ? "\xef\xbf\xbd" : rest.substr(0, utf8_length(rest));
    }
    const std::uint32_t before = names_.size();
    if (names_.insert(read) == before) return;
    fail("a JSON object would have the name \"" + read + "\" twice: rename one, or print a tally with table()");
  }

 private:
  BytesIndex<> names_;
};

// Whether no other key of a map can have this name.
template <class Container>
bool names_one_key(std::string_view name) {
  using Key = typename Container::key_type;
  if constexpr (requires(Container map, Key key) { map.equal_range(key); }) return false;
  if constexpr (Stringy<Key>) return std::ranges::all_of(name, [](char c) { return (c & 0x80) == 0; });
  return Countable<Key> || (std::floating_point<Key> && name != "null");
}

template <class T>
void write_composite(std::string& out, const T& value) {
  if constexpr (Record<T>) {
    out += '{';
    each_field(value, [&](std::string_view name, const auto& member) { write_member(out, name, member); });
    out += '}';
  } else if constexpr (abi::shape::Map<T>) {
    static_assert(!Tuple<typename T::key_type> && !Optional<typename T::key_type>,
                  "such keys cannot name the members of a JSON object: use table(tally, \"name\", ...)");
    out += '{';
    MemberNames names;
    for (const auto& [key, mapped] : value) {
      const std::string name = to_text(key);
      if (!names_one_key<T>(name)) names.add(name);
      write_member(out, name, mapped);
    }
    out += '}';
  } else if constexpr (Tuple<T>) {
    out += '[';
    std::apply([&](const auto&... parts) { (write_element(out, parts), ...); }, value);
    out += ']';
  } else if constexpr (requires { value.value(); }) {
    write_json(out, value.value());
  } else {
    static_assert(!std::is_same_v<T, Span>, "name the unit, as in std::chrono::floor<std::chrono::seconds>(span)");
    static_assert(requires { value.begin(); }, "this type has no JSON form: does it lack TH_FIELDS(...)?");
    out += '[';
    for (const auto& element : value) write_element(out, element);
    out += ']';
  }
}

template <class T>
void write_json(std::string& out, const T& value) {
  if constexpr (std::is_same_v<T, Json>) {
    out += value.text();
  } else if constexpr (std::is_null_pointer_v<T> || std::is_same_v<T, std::nullopt_t>) {
    out += "null";
  } else if constexpr (std::is_same_v<T, bool>) {
    out += value ? "true" : "false";
  } else if constexpr (Integer<T>) {
    write_number(out, exactly<Int128>(value));
  } else if constexpr (std::floating_point<T>) {
    write_double(out, static_cast<double>(value));
  } else if constexpr (AnyDecimal<T>) {
    write_number(out, exactly<Int128>(count_of(value)), T::kScale);
  } else if constexpr (Stringy<T> || AnyTime<T> || std::is_same_v<T, Instant>) {
    write_string(out, to_text(value));
  } else if constexpr (AnyDuration<T>) {
    write_json(out, value.count());
  } else if constexpr (Countable<T>) {
    write_number(out, count_of(value));
  } else if constexpr (Optional<T>) {
    value ? write_json(out, *value) : write_json(out, nullptr);
  } else {
    write_composite(out, value);
  }
}

}  // namespace detail

// One JSON value, already as text.
class Json {
 public:
  template <class T>
  Json(const T& value) {
    detail::write_json(text_, value);
  }
  static Json verbatim(std::string text) {
    Json json;
    json.text_ = std::move(text);
    return json;
  }
  const std::string& text() const { return text_; }

 private:
  Json() = default;
  std::string text_;
};

struct Member {
  std::string_view name;
  Json value;
};

[[gnu::noinline]] inline Json object(std::initializer_list<Member> members) {
  std::string out = "{";
  detail::MemberNames names;
  for (const Member& member : members) {
    names.add(member.name);
    detail::write_member(out, member.name, member.value);
  }
  return Json::verbatim(out + '}');
}

// A tally as an array of objects. Name each part of the key, then the value; a struct of measures names itself.
template <class Entries, class... Names>
Json table(const Entries& entries, const Names&... given) {
  const std::array<std::string_view, sizeof...(Names)> names{given...};
  std::string out = "[";
  for (const auto& [key, value] : entries) {
    using Key = std::remove_cvref_t<decltype(key)>;
    using Value = std::remove_cvref_t<decltype(value)>;
    constexpr std::size_t kParts = detail::kKeyParts<Key>;
    static_assert(sizeof...(Names) == kParts + 1 || (sizeof...(Names) == kParts && detail::Record<Value>),
                  "table() takes a name for each part of the key, then one for the value unless it is a struct");
    if (out.size() == 1) {
      detail::MemberNames distinct;
      for (const std::string_view name : names) distinct.add(name);
      if constexpr (sizeof...(Names) == kParts) {
        for (const std::string_view name : Value::th_names()) distinct.add(name);
      }
    }
    std::size_t used = 0;
    const auto named = [&](const auto&... parts) { (detail::write_member(out, names[used++], parts), ...); };
    detail::separate(out);
    out += '{';
    if constexpr (detail::Tuple<Key>) {
      std::apply(named, key);
    } else {
      named(key);
    }
    if constexpr (sizeof...(Names) > kParts) {
      named(value);
    } else {
      detail::each_field(value,
                         [&](std::string_view name, const auto& part) { detail::write_member(out, name, part); });
    }
    out += '}';
  }
  return Json::verbatim(out + ']');
}

template <class T>
Response json(const T& value) {
  return {200, "application/json", Json(value).text()};
}
inline Response json(std::initializer_list<Member> members) { return json(object(members)); }

// An error in the form of the runtime's own.
[[gnu::noinline]] inline Response problem(std::uint16_t status, std::string_view code, std::string_view reason,
                                          std::string_view detail) {
  return {status, "application/problem+json",
          object({{"status", status}, {"code", code}, {"reason", reason}, {"detail", detail}, {"retryable", false}})
              .text()};
}
inline Response bad_request(std::string_view detail) { return problem(400, "bad_request", "bad_argument", detail); }
inline Response forbidden(std::string_view detail) { return problem(403, "forbidden", "refused_by_service", detail); }
inline Response not_found(std::string_view detail) { return problem(404, "not_found", "refused_by_service", detail); }

// Writes one line to the log of the node that runs this code. Parts that are not strings appear as JSON.
template <class... Parts>
void log_line(const Parts&... parts) {
  const std::string line = (std::string() + ... + detail::to_text(parts));
  host::log(line.data(), static_cast<std::uint32_t>(line.size()));
}

}  // namespace tallyhost
