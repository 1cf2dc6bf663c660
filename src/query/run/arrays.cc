#include "query/run/arrays.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include "ingest/formats/bad_input.h"
#include "ingest/formats/cell_text.h"
#include "query/run/calendar.h"
#include "query/run/constant.h"
#include "query/run/time_text.h"

namespace th::query {
namespace {

// The scale of an array is one of these, plus its elements' kind or scale.
constexpr std::uint8_t kArraysByKind = 64;
constexpr std::uint8_t kArraysByScale = 128;

constexpr std::string_view kSpaces = " \t\n\r\v\f";

void skip_spaces(std::string_view& rest) { rest.remove_prefix(std::min(rest.find_first_not_of(kSpaces), rest.size())); }

void append_float(std::string& out, double number) {
  const std::size_t start = out.size();
  fmt::format_to(std::back_inserter(out), "{}", number);
  if (out.find_first_of(".en", start) == std::string::npos) out += ".0";
}

}  // namespace

bool is_object_name(Type type) {
  return type == kRegProc || (type.kind == Kind::text && type.scale >= kRegClass.scale && type.scale <= kRegRole.scale);
}

bool is_array(Type type) { return type.kind == Kind::text && type.scale >= kVector.scale && type != kRegProc; }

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

ElementReader::ElementReader(std::string_view array) : rest_(trimmed(array)) {
  is_vector_ = !rest_.starts_with('{') && !rest_.starts_with('(');
  is_sound_ = is_vector_ ? rest_.find_first_not_of("0123456789- ") == std::string_view::npos
                         : rest_.size() >= 2 && rest_.back() == (rest_[0] == '{' ? '}' : ')');
  if (is_sound_ && !is_vector_) rest_ = rest_.substr(1, rest_.size() - 2);
  has_more_ = is_sound_ && rest_.find_first_not_of(kSpaces) != std::string_view::npos;
}

bool ElementReader::next() {
  if (!has_more_) return false;
  is_sound_ = take_element();
  has_more_ = is_sound_ && !rest_.empty();
  rest_.remove_prefix(has_more_ ? 1 : 0);
  ++place_;
  return is_sound_;
}

// Leaves the separator after it. False if it is malformed.
bool ElementReader::take_element() {
  skip_spaces(rest_);
  std::string& text = element_.emplace();
  if (!rest_.starts_with('"')) {
    const std::string_view written = rest_.substr(0, rest_.find(is_vector_ ? ' ' : ','));
    rest_.remove_prefix(written.size());
    text = written.substr(0, written.find_last_not_of(kSpaces) + 1);
    if (!absl::EqualsIgnoreCase(text, "null"))
      return !text.empty() && text.find_first_of("{}\"\\") == std::string::npos;
    element_.reset();
    return true;
  }
  for (rest_.remove_prefix(1); rest_.size() > 1 && rest_[0] != '"'; rest_.remove_prefix(1)) {
    if (rest_[0] == '\\') rest_.remove_prefix(1);
    text += rest_[0];
  }
  if (!rest_.starts_with('"')) return false;
  rest_.remove_prefix(1);
  skip_spaces(rest_);
  return rest_.empty() || rest_[0] == ',';
}

std::optional<Elements> read_elements(std::string_view array) {
  Elements elements;
  ElementReader reader(array);
  while (reader.next()) elements.push_back(reader.element());
  return reader.is_sound() ? std::optional(std::move(elements)) : std::nullopt;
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

void append_instant(std::string& out, std::int64_t time_us, ZoneConverter& to_local) {
  const Int128 local_us = to_local(time_us);
  append_as_text(out, local_us, kInstant);
  const auto offset_s = static_cast<std::int64_t>((local_us - time_us) / kSecondUs);
  const std::int64_t length_s = std::abs(offset_s);
  fmt::format_to(std::back_inserter(out), "{}{:02}", offset_s < 0 ? '-' : '+', length_s / 3600);
  if (length_s % 3600 != 0) fmt::format_to(std::back_inserter(out), ":{:02}", length_s / 60 % 60);
  if (length_s % 60 != 0) fmt::format_to(std::back_inserter(out), ":{:02}", length_s % 60);
}

std::string element_text(Int128 cell, Type type) {
  if (type.kind == Kind::boolean) return cell != 0 ? "t" : "f";
  std::string text;
  append_as_text(text, comparable(cell, type), type);
  return type.kind == Kind::time ? text + "+00" : text;
}

std::optional<Int128> read_cell(std::string_view text, Type type, Zone zone) {
  const Result<Constant> read = read_as({kText, 0, std::string(trimmed(text))}, type.kind, zone);
  if (!read || read->type.kind != type.kind || read->months != 0) return std::nullopt;
  const Int128 value = read->value.value_or(0);
  const Int128 unit = power_of_ten(std::abs(read->type.scale - type.scale));
  if (read->type.scale > type.scale) return (value + (value < 0 ? -unit : unit) / 2) / unit;
  return std::max(value, -value) < kUnbounded / unit ? std::optional(value * unit) : std::nullopt;
}

std::optional<std::string> read_array(std::string_view text, Type from, Type type, Zone zone) {
  std::optional<Elements> elements = read_elements(text);
  if (!elements) return std::nullopt;
  const Type wanted = element_of(type);
  ZoneConverter to_local(zone, ZoneConverter::From::utc);
  for (std::optional<std::string>& element : *elements) {
    if (element && from == array_of(kInstant)) {
      const std::optional<Int128> instant = read_cell(*element, kInstant);
      if (!instant) return std::nullopt;
      append_instant(element.emplace(), static_cast<std::int64_t>(*instant), to_local);
    }
    if (!element || wanted == kText) continue;
    if (wanted.kind == Kind::exact) element = without_exponent(*element);
    const std::optional<Int128> cell = read_cell(*element, wanted, zone);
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
