#include "query/run/arrays.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include "ingest/formats/bad_input.h"
#include "ingest/formats/cell_text.h"
#include "query/run/constant.h"
#include "query/run/time_text.h"

namespace th::query {
namespace {

// The scale of an array is one of these, plus its elements' kind or scale.
constexpr std::uint8_t kArraysByKind = 64;
constexpr std::uint8_t kArraysByScale = 128;

constexpr std::string_view kSpaces = " \t\n\r\v\f";

void skip_spaces(std::string_view& rest) { rest.remove_prefix(std::min(rest.find_first_not_of(kSpaces), rest.size())); }

// Leaves the comma after it. False if it is malformed.
bool take_element(std::string_view& rest, Elements& elements) {
  skip_spaces(rest);
  if (!rest.starts_with('"')) {
    const std::string_view written = rest.substr(0, rest.find(','));
    rest.remove_prefix(written.size());
    const std::string bare(written.substr(0, written.find_last_not_of(kSpaces) + 1));
    elements.push_back(absl::EqualsIgnoreCase(bare, "null") ? std::nullopt : std::optional(bare));
    return !bare.empty() && bare.find_first_of("{}\"\\") == std::string::npos;
  }
  std::string text;
  for (rest.remove_prefix(1); rest.size() > 1 && rest[0] != '"'; rest.remove_prefix(1)) {
    if (rest[0] == '\\') rest.remove_prefix(1);
    text += rest[0];
  }
  if (!rest.starts_with('"')) return false;
  rest.remove_prefix(1);
  skip_spaces(rest);
  elements.emplace_back(std::move(text));
  return rest.empty() || rest[0] == ',';
}

void append_float(std::string& out, double number) {
  const std::size_t start = out.size();
  fmt::format_to(std::back_inserter(out), "{}", number);
  if (out.find_first_of(".en", start) == std::string::npos) out += ".0";
}

}  // namespace

bool is_object_name(Type type) {
  return type.kind == Kind::text && type.scale >= kRegClass.scale && type.scale <= kRegRole.scale;
}

bool is_array(Type type) { return type.kind == Kind::text && type.scale >= kVector.scale; }

Type array_of(Type element) {
  const Kind kind = element.is_float() ? Kind::real : element.kind == Kind::unknown ? Kind::text : element.kind;
  const int scale = kind == Kind::exact ? kArraysByScale + element.scale : kArraysByKind + std::to_underlying(kind);
  return {Kind::text, static_cast<std::uint8_t>(scale)};
}

Type element_of(Type array) {
  if (array.scale >= kArraysByScale)
    return {Kind::exact, static_cast<std::uint8_t>(std::min(array.scale - kArraysByScale, kMostDigits))};
  const int kind = std::clamp<int>(array.scale - kArraysByKind, 0, std::to_underlying(Kind::time_of_day));
  return {static_cast<Kind>(kind)};
}

std::optional<Elements> read_elements(std::string_view array) {
  array = trimmed(array);
  Elements elements;
  if (!array.starts_with('{') && !array.starts_with('(')) {
    if (array.find_first_not_of("0123456789- ") != std::string_view::npos) return std::nullopt;
    for (const auto number : absl::StrSplit(std::string(array), ' ', absl::SkipEmpty()))
      elements.emplace_back(std::string(number));
    return elements;
  }
  if (array.size() < 2 || array.back() != (array[0] == '{' ? '}' : ')')) return std::nullopt;
  std::string_view rest = array.substr(1, array.size() - 2);
  if (rest.find_first_not_of(kSpaces) == std::string_view::npos) return elements;
  for (; take_element(rest, elements); rest.remove_prefix(1)) {
    if (rest.empty()) return elements;
  }
  return std::nullopt;
}

void append_element(std::string& out, std::string_view element) {
  if (!element.empty() && element.find_first_of("{},\"\\") == std::string_view::npos &&
      element.find_first_of(kSpaces) == std::string_view::npos &&
      !absl::EqualsIgnoreCase({element.data(), element.size()}, "null"))
    return void(out += element);
  out += '"';
  for (const char each : element) out.append(each == '"' || each == '\\' ? 1 : 0, '\\') += each;
  out += '"';
}

void append_array(std::string& out, const Elements& elements) {
  out += '{';
  for (const std::optional<std::string>& element : elements) {
    if (&element != elements.data()) out += ',';
    element ? append_element(out, *element) : void(out += "NULL");
  }
  out += '}';
}

void append_as_text(std::string& out, Int128 cell, Type type) {
  if (type.is_float()) return append_float(out, real_of(printable(cell, type)));
  if (type.kind == Kind::date) return append_date(out, static_cast<std::int64_t>(cell));
  if (type.is_time()) return append_date_and_time(out, static_cast<std::int64_t>(cell));
  if (type.kind == Kind::interval) return append_interval(out, cell);
  if (type.kind == Kind::time_of_day) return append_clock(out, static_cast<std::int64_t>(cell));
  if (type.kind == Kind::boolean) return void(out += cell != 0 ? "true" : "false");
  append_decimal(out, cell, type.scale);
}

std::string element_text(Int128 cell, Type type) {
  if (type.kind == Kind::boolean) return cell != 0 ? "t" : "f";
  std::string text;
  append_as_text(text, comparable(cell, type), type);
  return type.kind == Kind::time ? text + "+00" : text;
}

std::optional<Int128> read_cell(std::string_view text, Type type) {
  const Result<Constant> read = read_as({kText, 0, std::string(trimmed(text))}, type.kind);
  if (!read || read->type.kind != type.kind || read->months != 0) return std::nullopt;
  const Int128 value = read->value.value_or(0);
  const Int128 unit = power_of_ten(std::abs(read->type.scale - type.scale));
  if (read->type.scale > type.scale) return (value + (value < 0 ? -unit : unit) / 2) / unit;
  return std::max(value, -value) < kUnbounded / unit ? std::optional(value * unit) : std::nullopt;
}

std::optional<std::string> read_array(std::string_view text, Type type) {
  std::optional<Elements> elements = read_elements(text);
  if (!elements) return std::nullopt;
  const Type wanted = element_of(type);
  for (std::optional<std::string>& element : *elements) {
    if (!element || wanted == kText) continue;
    const std::optional<Int128> cell = read_cell(*element, wanted);
    const std::size_t digits = element->size() - std::min(element->find('.'), element->size() - 1) - 1;
    if (!cell || (wanted.kind == Kind::exact && digits > wanted.scale)) return std::nullopt;
    element = element_text(*cell, wanted);
  }
  std::string array;
  if (type != kVector) append_array(array, *elements);
  for (std::size_t at = 0; type == kVector && at < elements->size(); ++at)
    array.append(at == 0 ? "" : " ") += (*elements)[at].value_or("0");
  return array;
}

}  // namespace th::query
