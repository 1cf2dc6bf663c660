#include "pgwire/parameters.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <re2/re2.h>
#include <simdjson.h>

#include "ingest/formats/bad_input.h"
#include "pgwire/sqlstate.h"
#include "pgwire/values.h"
#include "query/run/calendar.h"

namespace th::pgwire {
namespace {

using query::kDayUs;
using query::Literal;
using query::Parameter;

constexpr Oid kUuid = 2950;

bool is_float(Oid type) { return type == oid::kFloat4 || type == oid::kFloat8; }

std::string name_of(Oid type) {
  const query::PgType* const known = query::find_pg_type(type);
  return known != nullptr ? std::string(known->name) : std::to_string(type);
}

Result<std::int64_t> since_1970(Int128 since_2000_us) {
  const Int128 time_us = since_2000_us + Int128{kEpochDays} * kDayUs;
  if (time_us > INT64_MIN / 2 && time_us < INT64_MAX / 2) return static_cast<std::int64_t>(time_us);
  return refuse("datetime_field_overflow", "a time is out of range");
}

// The least and the greatest count are the infinities, whose word it puts in `text`.
template <class Count>
std::optional<Count> unless_infinite(Count count, std::string& text) {
  using Range = std::numeric_limits<Count>;
  if (count != Range::min() && count != Range::max()) return count;
  text = count < 0 ? "-infinity" : "infinity";
  return std::nullopt;
}

Result<std::string> as_text(std::string_view binary, Oid type) {
  static const absl::TimeZone kUtc = absl::UTCTimeZone();
  if (is_string(type)) return std::string(binary);
  Reader fields(binary);
  std::string text;
  switch (type) {
    case oid::kNumeric:
      return read_numeric(binary);
    case oid::kBool:
      text = fields.number<std::uint8_t>() != 0 ? "t" : "f";
      break;
    case oid::kInt2:
      text = std::to_string(fields.number<std::int16_t>());
      break;
    case oid::kInt4:
      text = std::to_string(fields.number<std::int32_t>());
      break;
    case oid::kInt8:
      text = std::to_string(fields.number<std::int64_t>());
      break;
    case oid::kOid:
      text = std::to_string(fields.number<std::uint32_t>());
      break;
    case oid::kFloat4:
      append_float(text, std::bit_cast<float>(fields.number<std::uint32_t>()));
      break;
    case oid::kFloat8:
      append_float(text, std::bit_cast<double>(fields.number<std::uint64_t>()));
      break;
    case oid::kDate:
      if (const auto days = unless_infinite(fields.number<std::int32_t>(), text))
        append_date(text, TH_TRY(since_1970(Int128{*days} * kDayUs)));
      break;
    case oid::kTimestamp:
    case oid::kTimestampTz:
      if (const auto time_us = unless_infinite(fields.number<std::int64_t>(), text))
        append_time(text, TH_TRY(since_1970(*time_us)), type == oid::kTimestamp ? nullptr : &kUtc);
      break;
    case oid::kTime:
      append_interval(text, 0, 0, fields.number<std::int64_t>());
      break;
    case oid::kInterval: {
      const auto time_us = fields.number<std::int64_t>();
      const auto days = fields.number<std::int32_t>();
      append_interval(text, fields.number<std::int32_t>(), days, time_us);
      break;
    }
    case kUuid:
      for (const std::size_t size : {4, 2, 2, 2, 6}) {
        if (!text.empty()) text += '-';
        for (const char byte : fields.bytes(size)) text += fmt::format("{:02x}", static_cast<std::uint8_t>(byte));
      }
      break;
    default:
      return refuse("feature_not_supported", "a binary value of the type {} is not supported", name_of(type));
  }
  if (fields.finish()) return text;
  return refuse("invalid_binary_representation", "incorrect binary data format for the type {}", name_of(type));
}

std::unexpected<Error> invalid(std::string_view text, Oid type) {
  return refuse("invalid_text_representation", "invalid input syntax for type {}: {}", name_of(type),
                quoted_text(text));
}

Result<Parameter> read_number(const std::string& text, Oid type) {
  static const RE2 kInteger(R"(\s*\+?(-?\d+)\s*)");
  static const RE2 kNumber(R"(\s*\+?(-?(?:\d+\.?\d*|\.\d+)(?:[eE][+-]?\d+)?)\s*)");
  static const RE2 kNotFinite(R"((?i)\s*[+-]?(nan|inf|infinity)\s*)");
  if (!text.empty() && std::ranges::all_of(text, absl::ascii_isdigit)) return Literal{false, text};
  Literal number;
  if (RE2::FullMatch(text, is_integer(type) ? kInteger : kNumber, &number.text)) return number;
  if (is_float(type) && RE2::FullMatch(text, kNotFinite)) return Literal{true, text};
  return invalid(text, type);
}

Result<Parameter> read_scalar(std::string_view value, Oid type, bool is_binary) {
  std::string text = is_binary ? TH_TRY(as_text(value, type)) : std::string(value);
  if (text.contains('\0') || !simdjson::validate_utf8(text))
    return refuse("character_not_in_repertoire", "invalid byte sequence for encoding UTF8");
  if (is_integer(type) || is_float(type) || type == oid::kNumeric) return read_number(text, type);
  if (type != oid::kBool) return Literal{true, std::move(text)};
  absl::StripAsciiWhitespace(&text);
  if (bool truth = false; absl::SimpleAtob(text == "on" ? "t" : text == "off" ? "f" : text, &truth)) return truth;
  return invalid(text, type);
}

}  // namespace

Result<Parameter> read_parameter(std::string_view value, Oid type, bool is_binary) {
  const query::PgType* const element_type = query::find_element_type(type);
  if (element_type == nullptr) return read_scalar(value, type, is_binary);
  std::vector<Literal> list;
  for (const auto& element : TH_TRY(is_binary ? read_binary_array(value) : read_text_array(value))) {
    if (!element) return refuse("feature_not_supported", "a null in an array is not supported");
    Parameter item = TH_TRY(read_scalar(*element, element_type->oid, is_binary));
    const bool* const truth = std::get_if<bool>(&item);
    list.push_back(truth != nullptr ? Literal{true, *truth ? "true" : "false"} : std::get<Literal>(std::move(item)));
  }
  return list;
}

std::size_t size_bytes_of(const Parameter& parameter) {
  std::size_t size_bytes = sizeof parameter;
  if (const auto* const one = std::get_if<Literal>(&parameter)) size_bytes += one->text.size();
  if (const auto* const list = std::get_if<std::vector<Literal>>(&parameter)) {
    for (const Literal& item : *list) size_bytes += sizeof item + item.text.size();
  }
  return size_bytes;
}

}  // namespace th::pgwire
