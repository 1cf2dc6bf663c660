#pragma once

// Fills a route's Args from the path, the query and a JSON body, or says what is wrong with them.

#include <array>
#include <cstdlib>
#include <limits>
#include <span>
#include <string>
#include <string_view>

#include "tallyhost/column.h"
#include "tallyhost/detail/json_reader.h"
#include "tallyhost/fields.h"
#include "tallyhost/json.h"
#include "tallyhost/rfc3339.h"

namespace tallyhost::detail {

// What is wrong, if anything: `name` is the path to the value, and `fault` ends the sentence.
struct Complaint {
  std::string name;
  std::string fault;

  [[gnu::noinline]] std::string sentence() const { return (name.empty() ? "the body" : name) + ' ' + fault; }
  [[gnu::noinline]] Complaint within(std::string_view outer) && {
    return {std::string(outer) + (name.empty() || name[0] == '[' ? "" : ".") + name, std::move(fault)};
  }
};
using Verdict = std::optional<Complaint>;

[[gnu::noinline]] inline Verdict must(const std::string& fault) { return Complaint{"", "must " + fault}; }
[[gnu::noinline]] inline Verdict malformed(const JsonReader& in) {
  return Complaint{"", "is not valid JSON at byte " + std::to_string(in.position())};
}

template <class T>
Verdict read_json(JsonReader& in, T& value);

template <class T>
Verdict read_text(std::string_view encoded, bool in_query, T& value, std::size_t most = SIZE_MAX);

[[gnu::noinline]] inline Verdict must_lie_within(std::int64_t lowest, std::int64_t highest) {
  if (lowest == INT64_MIN && highest == INT64_MAX) return must("be a 64-bit integer");
  return must("be an integer from " + std::to_string(lowest) + " to " + std::to_string(highest));
}
[[gnu::noinline]] inline Verdict must_have_at_most(std::size_t most) {
  return must("have at most " + std::to_string(most) + " elements");
}
[[gnu::noinline]] inline Verdict in_element(std::size_t index, Complaint&& wrong) {
  return std::move(wrong).within('[' + std::to_string(index) + ']');
}

template <class T>
Verdict read_integer(JsonReader& in, T& value, std::int64_t lowest, std::int64_t highest) {
  const std::optional<std::int64_t> number = in.integer();
  if (!number || *number < lowest || *number > highest) [[unlikely]] {
    return must_lie_within(lowest, highest);
  }
  value = static_cast<T>(*number);
  return std::nullopt;
}

template <class T>
Verdict read_decimal(JsonReader& in, T& value) {
  const auto wrong = [] {
    return must("be a number with no exponent, up to 18 digits and up to " + std::to_string(T::kScale) + " decimals");
  };
  std::string_view text = in.number().value_or("e");
  if (text.find_first_of("eE") != std::string_view::npos) return wrong();
  const std::size_t point = text.find('.');
  if (point != std::string_view::npos) text = text.substr(0, text.find_last_not_of('0') + 1);
  const int decimals = point == std::string_view::npos ? 0 : static_cast<int>(text.size() - point - 1);
  if (decimals > T::kScale) return wrong();
  std::int64_t units = 0;
  for (const char digit : std::string(text) + std::string(static_cast<std::size_t>(T::kScale - decimals), '0')) {
    if (digit < '0') continue;
    if (units >= power_of_ten(17)) return wrong();
    units = units * 10 + (digit - '0');
  }
  if (text[0] == '-') units = -units;
  if (!fits<CountOf<T>>(units)) return must("be within the range of its type");
  value = from_int<T>(units);
  return std::nullopt;
}

[[gnu::noinline]] inline Verdict read_double(JsonReader& in, double& value) {
  const std::optional<std::string_view> text = in.number();
  if (text) value = std::strtod(std::string(*text).c_str(), nullptr);
  return text && std::isfinite(value) ? std::nullopt : must("be a number");
}

template <class T>
Verdict read_list(JsonReader& in, std::vector<T>& list, std::size_t most) {
  list.clear();
  if (!in.take('[')) return must("be an array");
  if (in.take(']')) return std::nullopt;
  do {
    if (list.size() == most) return must_have_at_most(most);
    T element{};
    if (Verdict wrong = read_json(in, element)) [[unlikely]] {
      return in_element(list.size(), std::move(*wrong));
    }
    list.push_back(std::move(element));
  } while (in.take(','));
  return in.take(']') ? std::nullopt : malformed(in);
}

// A member of a struct, with the readers of its type.
struct Field {
  std::string_view name;
  void* member = nullptr;
  Verdict (*from_json)(JsonReader& in, void* member) = nullptr;
  Verdict (*from_text)(std::string_view encoded, bool in_query, void* member) = nullptr;
  bool required = false;
  bool given = false;
};

template <class T>
Verdict member_from_json(JsonReader& in, void* member) {
  return read_json(in, *static_cast<T*>(member));
}
template <class T>
Verdict member_from_text(std::string_view encoded, bool in_query, void* member) {
  return read_text(encoded, in_query, *static_cast<T*>(member));
}

// Only the members of the Args themselves can come as text.
template <bool TakesText, Record T>
auto fields_of(T& record) {
  std::array<Field, T::th_names().size()> fields;
  each_field(record, [next = fields.data()]<class Member>(std::string_view name, Member& member) mutable {
    *next = {name, std::addressof(member), member_from_json<Member>, nullptr, !Optional<Member> && !AnyKeys<Member>};
    if constexpr (TakesText) next->from_text = member_from_text<Member>;
    if constexpr (AnyInt<Member>) next->required = !member.has_value();
    ++next;
  });
  return fields;
}

// Sets the members of one struct by name, each at most once.
class RecordFiller {
 public:
  explicit RecordFiller(std::span<Field> fields) : fields_(fields) {}

  [[gnu::noinline]] Verdict from_object(JsonReader& in) {
    Verdict wrong = read_object(in);
    return wrong ? wrong : check_complete();
  }

  // `pattern` is the route's path, whose {name} segments are arguments.
  Verdict from_request(const Request& request, std::string_view pattern);

 private:
  // `read` takes the field and returns a Verdict.
  template <class Read>
  Verdict set(std::string_view name, Read read) {
    const auto field = std::ranges::find(fields_, name, &Field::name);
    if (field == fields_.end())
      return Complaint{std::string(name), "is not a known field. The fields are: " + all_names()};
    Verdict wrong = std::exchange(field->given, true) ? Complaint{"", "is given twice"} : read(*field);
    return wrong ? Verdict(std::move(*wrong).within(name)) : std::nullopt;
  }

  Verdict read_object(JsonReader& in) {
    if (!in.take('{')) return must("be a JSON object");
    if (in.take('}')) return std::nullopt;
    do {
      const std::optional<std::string> name = in.string();
      if (!name || !in.take(':')) return malformed(in);
      if (Verdict wrong = set(*name, [&](Field& field) { return field.from_json(in, field.member); })) return wrong;
    } while (in.take(','));
    return in.take('}') ? std::nullopt : malformed(in);
  }

  Verdict check_complete() const {
    for (const Field& field : fields_) {
      if (field.required && !field.given) return Complaint{std::string(field.name), "is required"};
    }
    return std::nullopt;
  }

  std::string all_names() const {
    std::string all;
    for (const Field& field : fields_) all.append(all.empty() ? "" : ", ").append(field.name);
    return all.empty() ? "none" : all;
  }

  std::span<Field> fields_;
};

[[gnu::noinline]] inline Verdict accept_text(std::optional<std::string> text, std::string& value) {
  if (!text) return must("be a string");
  for (std::string_view rest = *text; !rest.empty(); rest.remove_prefix(utf8_length(rest))) {
    if (utf8_length(rest) == 0) return must("be valid UTF-8");
  }
  value = *std::move(text);
  return std::nullopt;
}

[[gnu::noinline]] inline Verdict accept_text(std::optional<std::string> text, Slug& value) {
  constexpr std::string_view kUnreserved = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-._~";
  if (!text || text->empty() || text->find_first_not_of(kUnreserved) != std::string::npos)
    return must("be a string of ASCII letters, digits and - . _ ~");
  if (*text == "." || *text == "..") return must("not be . or ..");
  value = {*std::move(text)};
  return std::nullopt;
}

[[gnu::noinline]] inline Verdict accept_text(const std::optional<std::string>& text, Instant& value) {
  const auto read = read_instant(text.value_or(""));
  if (const TimeFault* const fault = std::get_if<TimeFault>(&read)) {
    switch (*fault) {
      case TimeFault::malformed:
        return must("be an RFC 3339 time with an offset, such as \"2026-01-31T09:00:00Z\"");
      case TimeFault::leap_second:
        return must("not lie in a leap second: send the start of the next minute");
      case TimeFault::too_fine:
        return must("have at most nine digits after the second");
    }
  }
  value = std::get<Instant>(read);
  return std::nullopt;
}

[[gnu::noinline]] inline Verdict accept_text(const std::optional<std::string>& text, Time& value) {
  Instant instant;
  if (Verdict wrong = accept_text(text, instant)) return wrong;
  value = instant.floor();
  if (value == instant) return std::nullopt;
  return must("have at most six digits after the second, unless the service declares it as an Instant, not a Time");
}

template <class T>
concept TimeArgument = std::is_same_v<T, Time> || std::is_same_v<T, Instant>;

template <class T>
Verdict read_composite(JsonReader& in, T& value) {
  if constexpr (Optional<T>) {
    value.reset();
    return in.take("null") ? std::nullopt : read_json(in, value.emplace());
  } else if constexpr (AnyKeys<T>) {
    typename T::List list;
    Verdict wrong = in.take("null") ? std::nullopt : read_list(in, list.emplace(), T::kMost);
    value = T(std::move(list));
    return wrong;
  } else if constexpr (Vector<T>) {
    return read_list(in, value, SIZE_MAX);
  } else {
    static_assert(Record<T>, "this type cannot be an argument: does it lack TH_FIELDS(...)?");
    auto fields = fields_of<false>(value);
    return RecordFiller(fields).from_object(in);
  }
}

template <class T>
Verdict read_json(JsonReader& in, T& value) {
  if constexpr (std::is_same_v<T, bool>) {
    value = in.take("true");
    return value || in.take("false") ? std::nullopt : must("be true or false");
  } else if constexpr (std::integral<T>) {
    using Range = std::numeric_limits<T>;
    return read_integer(in, value,
                        fits<std::int64_t>(Range::min()) ? static_cast<std::int64_t>(Range::min()) : INT64_MIN,
                        fits<std::int64_t>(Range::max()) ? static_cast<std::int64_t>(Range::max()) : INT64_MAX);
  } else if constexpr (AnyInt<T>) {
    return read_integer(in, value, T::kLowest, T::kHighest);
  } else if constexpr (AnyDecimal<T>) {
    return read_decimal(in, value);
  } else if constexpr (std::is_same_v<T, double>) {
    return read_double(in, value);
  } else if constexpr (OwnedString<T> || TimeArgument<T>) {
    return accept_text(in.string(), value);
  } else {
    return read_composite(in, value);
  }
}

// Removes and returns the text up to the next separator.
constexpr std::string_view take_until(std::string_view& text, char separator) {
  const std::string_view first = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), first.size() + 1));
  return first;
}

[[gnu::noinline]] inline std::optional<std::string> percent_decode(std::string_view text, bool plus_is_space) {
  std::string out;
  for (std::size_t i = 0; i < text.size(); ++i) {
    if (text[i] != '%') {
      out += text[i] == '+' && plus_is_space ? ' ' : text[i];
      continue;
    }
    const std::optional<std::uint32_t> byte = parse_hex(text.substr(i + 1), 2);
    if (!byte) return std::nullopt;
    out += static_cast<char>(*byte);
    i += 2;
  }
  return out;
}

// One decoded value from a path or query, where strings have no quotes.
template <class T>
Verdict read_single(std::string text, T& value) {
  if constexpr (OwnedString<T>) {
    return accept_text(std::move(text), value);
  } else if constexpr (TimeArgument<T>) {
    // A bare plus before the offset has become a space.
    if (text.size() > 6 && text[text.size() - 6] == ' ') text[text.size() - 6] = '+';
    return accept_text(text, value);
  } else {
    JsonReader in(text);
    Verdict wrong = read_json(in, value);
    return wrong || in.at_end() ? wrong : must("be a single value");
  }
}

template <class T>
inline constexpr bool kIsFreeText = std::is_same_v<typename NotNull<T>::type, std::string>;

// Removes and returns the first element of a list that is still percent-encoded. An encoded comma belongs to a string.
// No number, time or Slug holds a comma, so there it separates too, as most clients encode every comma.
template <class Element>
std::string_view take_element(std::string_view& list) {
  constexpr bool kHoldsCommas = kIsFreeText<Element>;
  for (std::size_t end = 0; end < list.size(); ++end) {
    const std::string_view rest = list.substr(end);
    const bool encoded_comma = !kHoldsCommas && (rest.starts_with("%2C") || rest.starts_with("%2c"));
    if (rest[0] == ',' || encoded_comma) return std::exchange(list, rest.substr(encoded_comma ? 3 : 1)).substr(0, end);
  }
  return std::exchange(list, {});
}

// Most clients encode every comma, so this may be a list of several strings or of one.
inline bool has_only_encoded_commas(std::string_view list) {
  constexpr auto kNone = std::string_view::npos;
  return list.find(',') == kNone && (list.find("%2C") != kNone || list.find("%2c") != kNone);
}

// A value from a path or query, still percent-encoded.
template <class T>
Verdict read_text(std::string_view encoded, bool in_query, T& value, std::size_t most) {
  if constexpr (Optional<T>) {
    return read_text(encoded, in_query, value.emplace(), most);
  } else if constexpr (AnyKeys<T>) {
    typename T::List list;
    Verdict wrong = read_text(encoded, in_query, list, T::kMost);
    value = T(std::move(list));
    return wrong;
  } else if constexpr (Vector<T>) {
    if (in_query && kIsFreeText<typename T::value_type> && has_only_encoded_commas(encoded)) {
      return Complaint{"",
                       "is ambiguous, since its only commas are encoded: write a,b for two strings, and a%2Cb, with a "
                       "plain comma at the end, for one string that holds a comma"};
    }
    for (value.clear(); !encoded.empty();) {
      if (value.size() == most) return must_have_at_most(most);
      typename T::value_type element{};
      if (Verdict wrong = read_text(take_element<decltype(element)>(encoded), in_query, element)) return wrong;
      value.push_back(std::move(element));
    }
    return std::nullopt;
  } else {
    std::optional<std::string> text = percent_decode(encoded, in_query);
    return text ? read_single(*std::move(text), value) : must("have two hex digits after each %");
  }
}

[[gnu::noinline]] inline Verdict RecordFiller::from_request(const Request& request, std::string_view pattern) {
  const auto parameter = [&](std::string_view name, std::string_view encoded, bool in_query) {
    return set(name, [&](Field& field) { return field.from_text(encoded, in_query, field.member); });
  };
  for (std::string_view path = request.path; !pattern.empty();) {
    const std::string_view expected = take_until(pattern, '/');
    const std::string_view segment = take_until(path, '/');
    if (!expected.starts_with('{')) continue;
    if (Verdict wrong = parameter(expected.substr(1, expected.size() - 2), segment, false)) return wrong;
  }
  for (std::string_view query = request.query; !query.empty();) {
    std::string_view pair = take_until(query, '&');
    const std::string_view name = take_until(pair, '=');
    if (name.empty()) continue;
    if (Verdict wrong = parameter(name, pair, true)) return wrong;
  }
  JsonReader body(request.body);
  body.take("\xef\xbb\xbf");
  if (!body.at_end()) {
    if (Verdict wrong = read_object(body)) return wrong;
    if (!body.at_end()) return malformed(body);
  }
  return check_complete();
}

// No text of such a value has a slash or a %, or is a dot segment, so a proxy that decodes the path cannot change it.
template <class T, class Value = NotNull<T>::type>
concept PathValue = std::is_arithmetic_v<Value> || AnyInt<Value> || AnyDecimal<Value> || TimeArgument<Value> ||
                    std::is_same_v<Value, Slug>;

// Whether each member that a {name} of the pattern binds is a PathValue.
template <class Args>
constexpr bool binds_only_path_values(std::string_view pattern) {
  if constexpr (Record<Args>) {
    constexpr auto kFits = []<class... Members>(std::type_identity<std::tuple<Members&...>> /*members*/) {
      return std::array<bool, sizeof...(Members)>{PathValue<Members>...};
    }(std::type_identity<decltype(std::declval<Args&>().th_fields())>{});
    constexpr auto kNames = Args::th_names();
    while (!pattern.empty()) {
      const std::string_view segment = take_until(pattern, '/');
      for (std::size_t at = 0; at < kNames.size() && segment.starts_with('{'); ++at) {
        if (!kFits[at] && kNames[at] == segment.substr(1, segment.size() - 2)) return false;
      }
    }
  }
  return true;
}

template <class Args>
Verdict read_arguments(const Request& request, std::string_view pattern, Args& args) {
  auto fields = fields_of<true>(args);
  return RecordFiller(fields).from_request(request, pattern);
}

}  // namespace tallyhost::detail
