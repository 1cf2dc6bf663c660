#include "spelling.h"

#include <arrow/compute/cast.h>
#include <arrow/extension_type.h>
#include <arrow/type_traits.h>
#include <arrow/util/decimal.h>
#include <arrow/util/utf8.h>

#include <algorithm>
#include <array>
#include <cfloat>
#include <charconv>
#include <cmath>
#include <limits>

namespace th::parquet_text {
namespace {

using Kind = Target::Kind;
using arrow::Type;

constexpr double kLeastPlain = 1e-4;
constexpr double kLeastScientific = 1e21;
constexpr std::string_view kHex = "0123456789abcdef";
constexpr const char* kNotText = "the value is binary, which no column can hold";
constexpr const char* kTooCoarse =
    "the float has too few digits to tell which decimal it stands for; cast it to an integer or a decimal where the "
    "file is written, or store it in a float64 column";

bool needs_escape(unsigned char byte) { return byte < ' ' || byte == '"' || byte == '\\'; }

template <class Number, class... Format>
std::string spell(Number number, Format... format) {
  std::array<char, 400>
      text;  // NOLINT(*-member-init): the longest double has 309 digits before its point, or 324 after.
  return {text.data(), std::to_chars(text.data(), text.data() + text.size(), number, format...).ptr};
}

template <class Array>
arrow::Result<std::shared_ptr<Array>> cast(const arrow::Array& values, const std::shared_ptr<arrow::DataType>& type) {
  ARROW_ASSIGN_OR_RAISE(const auto changed, arrow::compute::Cast(values, type));
  return std::static_pointer_cast<Array>(changed);
}

const char* append_number(std::string& out, std::string_view digits, Target target) {
  if (target.kind == Kind::text) {
    append_json_string(out, digits);
  } else {
    out += digits;
  }
  return nullptr;
}

// For an integer or a decimal, written without an exponent.
const char* append_exact(std::string& out, std::string_view digits, Target target) {
  if (target.kind == Kind::float64 && digits.size() > std::numeric_limits<double>::digits10) {
    std::string_view needed = digits;
    if (needed.contains('.')) needed = needed.substr(0, needed.find_last_not_of('0') + 1);
    if (needed.ends_with('.')) needed.remove_suffix(1);
    double nearest = 0;
    std::from_chars(digits.begin(), digits.end(), nearest);
    if (spell(nearest, std::chars_format::fixed) != needed) return "the value has more digits than a float64 holds";
  }
  return append_number(out, digits, target);
}

// Of the type in the file, which for 16 bits is not the one in memory.
struct Precision {
  int bits = 0;
  double least_gap = 0;
};
constexpr Precision kHalf{11, 0x1p-24};
constexpr Precision kSingle{FLT_MANT_DIG, FLT_TRUE_MIN};
constexpr Precision kDouble{DBL_MANT_DIG, DBL_TRUE_MIN};

// Whether floats of its size lie further apart than numbers with this many decimals. Otherwise at most one of those
// rounds to it, and that one is its shortest spelling.
bool is_too_coarse(double value, Precision precision, int scale) {
  if (value == 0) return false;
  const double gap = std::ldexp(1.0, std::ilogb(value) + 1 - precision.bits);
  return std::max(gap, precision.least_gap) > std::pow(10.0, -scale);
}

template <class Array>
Speller spell_floats(std::shared_ptr<Array> values, Precision precision, Target target) {
  return [values = std::move(values), precision, target](std::string& out, std::int64_t row) -> const char* {
    const auto value = values->Value(row);
    if (std::isnan(value) && target.kind == Kind::text && !target.nan_is_null && !target.nan_is_text)
      return "the float is not a number; set null=nan for no value, or null= to store the text nan";
    if (std::isnan(value)) return append_number(out, target.nan_is_null ? "null" : R"("nan")", {});
    if (std::isinf(value)) return append_number(out, spell(value), {Kind::text});
    // Ids become floats beside a missing one, so 100000 must not be spelled 1e+05.
    const auto wide = static_cast<double>(value);
    const bool plain = std::abs(wide) >= kLeastPlain && std::abs(wide) < kLeastScientific;
    const bool is_exact =
        target.kind == Kind::scaled || target.kind == Kind::other || (target.kind == Kind::text && plain);
    if (is_exact && is_too_coarse(wide, precision, target.scale)) return kTooCoarse;
    if (target.kind == Kind::text || target.kind == Kind::scaled)
      return append_number(out, is_exact ? spell(value, std::chars_format::fixed) : spell(value), target);
    return append_number(
        out, is_exact || (plain && std::abs(wide) < 0x1p53) ? spell(wide, std::chars_format::fixed) : spell(wide),
        target);
  };
}

template <class Array>
Speller spell_integers(std::shared_ptr<Array> values, Target target) {
  return [values = std::move(values), target](std::string& out, std::int64_t row) {
    std::array<char, std::numeric_limits<std::uint64_t>::digits10 + 2> text{};
    return append_exact(
        out, {text.data(), std::to_chars(text.data(), text.data() + text.size(), values->Value(row)).ptr}, target);
  };
}

// Arrow would spell small decimals with an exponent.
template <class Decimal>
Speller spell_decimals(const std::shared_ptr<arrow::Array>& values, Target target) {
  const auto scale =
      static_cast<std::size_t>(std::max(dynamic_cast<const arrow::DecimalType&>(*values->type()).scale(), 0));
  return [values = std::static_pointer_cast<arrow::FixedSizeBinaryArray>(values), scale, target](std::string& out,
                                                                                                 std::int64_t row) {
    std::string digits = Decimal(values->GetValue(row)).ToIntegerString();
    const std::size_t sign = digits.starts_with('-') ? 1 : 0;
    if (digits.size() - sign <= scale) digits.insert(sign, scale + 1 + sign - digits.size(), '0');
    if (scale > 0) digits.insert(digits.size() - scale, 1, '.');
    return append_exact(out, digits, target);
  };
}

Speller spell_uuids(const std::shared_ptr<arrow::Array>& values) {
  return [values = std::static_pointer_cast<arrow::FixedSizeBinaryArray>(values)](std::string& out, std::int64_t row) {
    out += '"';
    for (int at = 0; const unsigned char byte : values->GetView(row)) {
      if (at == 4 || at == 6 || at == 8 || at == 10) out += '-';
      out.append({kHex[byte / 16], kHex[byte % 16]});
      ++at;
    }
    out += '"';
    return nullptr;
  };
}

// Older writers store text as bytes without saying so. Bytes that no one would have typed are not taken for it.
arrow::Result<Speller> spell_bytes(const arrow::Array& values, Target target, Meaning meaning) {
  const bool declared_text = arrow::is_string(values.type_id()) || values.type_id() == Type::STRING_VIEW;
  ARROW_ASSIGN_OR_RAISE(const auto bytes, cast<arrow::BinaryArray>(values, arrow::binary()));
  return [bytes, declared_text, target, meaning](std::string& out, std::int64_t row) -> const char* {
    const std::string_view text = bytes->GetView(row);
    // As in a field of CSV.
    if (target.kind != Kind::text && target.kind != Kind::unknown &&
        (text.find_first_not_of(" \t") == std::string_view::npos || text == "NULL" || text == "null" || text == "\\N"))
      return append_number(out, "null", target);
    const auto is_control = [](unsigned char byte) {
      return byte < ' ' && byte != '\t' && byte != '\n' && byte != '\r';
    };
    if (meaning != Meaning::opaque && (declared_text || std::ranges::none_of(text, is_control)) &&
        (std::ranges::all_of(text, [](unsigned char byte) { return byte < 0x80; }) ||
         arrow::util::ValidateUTF8(text))) {
      append_json_string(out, text);
      return nullptr;
    }
    if (target.kind != Kind::unknown) return declared_text ? "the text is not UTF-8" : kNotText;
    out += "{}";
    return nullptr;
  };
}

// Dates and times, in the one order of ISO 8601.
arrow::Result<Speller> spell_times(std::shared_ptr<arrow::Array> values, Target::Clock clock, Writer writer,
                                   const std::shared_ptr<arrow::Array>& nanoseconds) {
  // An instant is stored in UTC, whatever zone it is labelled with, and Arrow spells zoned times very slowly.
  const auto* time = dynamic_cast<const arrow::TimestampType*>(values->type().get());
  const bool is_marked = time != nullptr && (!time->timezone().empty() || (nanoseconds && writer != Writer::other));
  const bool instant =
      clock == Target::Clock::as_marked ? is_marked : time != nullptr && clock == Target::Clock::instant;
  // Before 1900, that calendar also has other offsets for the zones.
  const bool has_day = time != nullptr || arrow::is_date(values->type_id());
  const std::string_view first_day = writer != Writer::old_spark || !has_day ? ""
                                     : time != nullptr                       ? "1900-01-01"
                                                                             : "1582-10-15";
  if (is_marked) {
    ARROW_ASSIGN_OR_RAISE(values, values->View(arrow::timestamp(time->unit())));
  }
  ARROW_ASSIGN_OR_RAISE(const auto texts, cast<arrow::StringArray>(*values, arrow::utf8()));
  return [texts, values, nanoseconds, instant, first_day](std::string& out, std::int64_t row) -> const char* {
    if (texts->GetView(row).starts_with('<')) return "the date is out of range";
    if (texts->GetView(row) < first_day)
      return "Spark wrote it in its old calendar, in which so early a day is another; write the file again with "
             "Spark's datetimeRebaseModeInWrite and int96RebaseModeInWrite set to CORRECTED";
    (out += '"') += texts->GetView(row);
    if (nanoseconds) {
      const auto count = [row](const arrow::Array& times) { return times.data()->GetValues<std::uint64_t>(1)[row]; };
      const std::uint64_t rest = count(*nanoseconds) - count(*values) * 1000;
      if (rest != 0) out += spell(1000 + rest).substr(1);
    }
    out += instant ? "Z\"" : "\"";
    return nullptr;
  };
}

}  // namespace

void append_json_string(std::string& out, std::string_view text) {
  out += '"';
  if (std::ranges::none_of(text, needs_escape)) {
    out += text;
  } else {
    for (const unsigned char byte : text) {
      out += needs_escape(byte) ? std::string("\\u00") + kHex[byte / 16] + kHex[byte % 16]
                                : std::string(1, static_cast<char>(byte));
    }
  }
  out += '"';
}

arrow::Result<std::shared_ptr<arrow::Array>> unwrapped(std::shared_ptr<arrow::Array> values) {
  if (values->type_id() == Type::EXTENSION) values = std::static_pointer_cast<arrow::ExtensionArray>(values)->storage();
  const auto* dictionary = dynamic_cast<const arrow::DictionaryType*>(values->type().get());
  return dictionary != nullptr ? arrow::compute::Cast(*values, dictionary->value_type()) : values;
}

arrow::Result<Speller> make_speller(const std::shared_ptr<arrow::Array>& values, Target target, Meaning meaning,
                                    Writer writer, const std::shared_ptr<arrow::Array>& nanoseconds) {
  const Type::type type = values->type_id();
  if (type == Type::NA) return Speller();
  if (meaning == Meaning::uuid) return spell_uuids(values);
  if (type == Type::UINT64) return spell_integers(std::static_pointer_cast<arrow::UInt64Array>(values), target);
  if (arrow::is_integer(type) || type == Type::DURATION) {
    ARROW_ASSIGN_OR_RAISE(const auto wide, cast<arrow::Int64Array>(*values, arrow::int64()));
    return spell_integers(wide, target);
  }
  if (type == Type::DOUBLE) return spell_floats(std::static_pointer_cast<arrow::DoubleArray>(values), kDouble, target);
  if (arrow::is_floating(type)) {
    ARROW_ASSIGN_OR_RAISE(const auto floats, cast<arrow::FloatArray>(*values, arrow::float32()));
    return spell_floats(floats, type == Type::FLOAT ? kSingle : kHalf, target);
  }
  if (type == Type::DECIMAL32) return spell_decimals<arrow::Decimal32>(values, target);
  if (type == Type::DECIMAL64) return spell_decimals<arrow::Decimal64>(values, target);
  if (type == Type::DECIMAL128) return spell_decimals<arrow::Decimal128>(values, target);
  if (type == Type::DECIMAL256) return spell_decimals<arrow::Decimal256>(values, target);
  if (type == Type::BOOL) {
    return [flags = std::static_pointer_cast<arrow::BooleanArray>(values), target](std::string& out, std::int64_t row) {
      return append_number(out, flags->Value(row) ? "true" : "false", target);
    };
  }
  return arrow::is_temporal(type) ? spell_times(values, target.clock, writer, nanoseconds)
                                  : spell_bytes(*values, target, meaning);
}

std::string declared_type(const arrow::DataType& type) {
  if (const auto* outer = dynamic_cast<const arrow::ExtensionType*>(&type))
    return declared_type(*outer->storage_type());
  if (const auto* outer = dynamic_cast<const arrow::DictionaryType*>(&type)) return declared_type(*outer->value_type());
  if (const auto* decimal = dynamic_cast<const arrow::DecimalType*>(&type))
    return "decimal(" + spell(decimal->precision()) + "," + spell(decimal->scale()) + ")";
  const Type::type id = type.id();
  if (arrow::is_nested(id)) return "nested";
  if (id == Type::UINT64) return "uint64";
  if (id == Type::INT64 || id == Type::UINT32 || id == Type::DURATION) return "int64";
  if (arrow::is_integer(id)) return "int32";
  if (arrow::is_floating(id)) return "float64";
  if (id == Type::BOOL) return "bool";
  return id == Type::TIMESTAMP || id == Type::DATE32 || id == Type::DATE64 ? "timestamp" : "string";
}

}  // namespace th::parquet_text
