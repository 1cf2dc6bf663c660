#include "ingest/formats/numbers.h"

#include <algorithm>
#include <charconv>
#include <limits>

#include "ingest/formats/bad_input.h"

namespace th {
namespace {

constexpr std::size_t kMaxNumeralBytes = 1100;  // The longest double, written out in full.
constexpr int kMaxExponent = 9999;
constexpr std::size_t kInt64Digits = std::numeric_limits<std::int64_t>::digits10;
// Spreadsheets save numbers longer than this as 1.23457E+15, which loses the rest.
constexpr std::size_t kSpreadsheetDigits = 11;

bool is_digit(char c) { return c >= '0' && c <= '9'; }

bool take_prefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

bool take_exponent(std::string_view& text, Numeral& numeral) {
  const std::size_t at = text.find_first_of("eE");
  if (at == std::string_view::npos) return true;
  // A spreadsheet's exponent has two digits, as in 1.25E+03.
  numeral.rounded = text.substr(at).starts_with("E+") && at >= std::string_view("1.23").size() &&
                    text.size() - at >= std::string_view("E+03").size();
  std::string_view digits = text.substr(at + 1);
  text = text.substr(0, at);
  const bool negative = take_prefix(digits, "-");
  if (!negative) take_prefix(digits, "+");
  unsigned exponent = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), exponent);
  if (error != std::errc() || end != digits.end() || exponent > kMaxExponent) return false;
  numeral.exponent = negative ? -static_cast<int>(exponent) : static_cast<int>(exponent);
  numeral.scientific = true;
  return true;
}

// Whether the text is like 1,234 or 123.456, with its only mark at `at`.
bool could_be_thousands(std::string_view text, std::size_t at) {
  return at >= 1 && at <= 3 && text.size() == at + 4 && text[0] != '0';
}

Result<char> find_decimal_mark(std::string_view text, Numeral& numeral) {
  const std::size_t last = text.find_last_of(".,");
  if (last == std::string_view::npos) return '.';
  const char mark = text[last];
  const char other = mark == '.' ? ',' : '.';
  if (text.find(mark) != last) return numeral.decimal_mark = other;
  if (numeral.scientific || !could_be_thousands(text, last) || text.contains(other)) return numeral.decimal_mark = mark;
  if (mark == ',')
    return ambiguous(
        "could have a decimal comma or a comma between thousands; set decimal_mark=comma or decimal_mark=point");
  numeral.doubtful = true;
  return mark;
}

// Groups have three digits, or two before the last as in India, and share one separator.
bool read_whole_part(std::string_view text, std::string& digits) {
  std::string_view separator;
  for (bool first = true;; first = false) {
    const auto size = static_cast<std::size_t>(std::ranges::find_if_not(text, is_digit) - text.begin());
    digits.append(text.substr(0, size));
    text.remove_prefix(size);
    if (text.empty()) return first || size == 3;
    if (size > 3 || size < (first ? 1U : 2U) || digits[0] == '0') return false;
    for (const std::string_view candidate : {",", ".", " ", "'", "_", "\u00a0", "\u202f", "\u2009", "\u2019"}) {
      if (first && text.starts_with(candidate)) separator = candidate;
    }
    if (separator.empty() || !take_prefix(text, separator)) return false;
  }
}

}  // namespace

bool take_negative_sign(std::string_view& text) {
  if (text.size() > 2 && text.starts_with('(') && text.ends_with(')')) {
    text = text.substr(1, text.size() - 2);
    return true;
  }
  if (take_prefix(text, "-") || take_prefix(text, "\u2212")) return true;
  if (take_prefix(text, "+") || !text.ends_with('-')) return false;
  text.remove_suffix(1);
  return true;
}

Result<Numeral> parse_numeral(std::string_view text, char decimal_mark) {
  Numeral numeral;
  numeral.negative = take_negative_sign(text);
  if (text.size() > kMaxNumeralBytes || !take_exponent(text, numeral)) return bad_value("is not a number");
  const bool given = decimal_mark != 0;
  if (!given) decimal_mark = TH_TRY(find_decimal_mark(text, numeral));
  const std::size_t mark = std::min(text.find(decimal_mark), text.size());
  const std::string_view fraction = text.substr(std::min(mark + 1, text.size()));
  if (!read_whole_part(text.substr(0, mark), numeral.digits) || !std::ranges::all_of(fraction, is_digit) ||
      numeral.digits.size() + fraction.size() == 0) {
    if (given && text.contains(decimal_mark == '.' ? ',' : '.'))
      return bad_value("is not a number with '{}' as its decimal mark", decimal_mark);
    return bad_value("is not a number");
  }
  numeral.digits.append(fraction);
  numeral.exponent -= static_cast<int>(fraction.size());
  return numeral;
}

Result<std::int64_t> to_scaled(const Numeral& numeral, int scale, bool round_down) {
  std::string_view digits = numeral.digits;
  digits.remove_prefix(std::min(digits.find_first_not_of('0'), digits.size()));
  if (digits.empty()) return 0;
  const int shift = numeral.exponent + scale;
  const std::size_t kept = digits.size() - std::min(digits.size(), static_cast<std::size_t>(std::max(-shift, 0)));
  const bool inexact = digits.find_first_not_of('0', kept) != std::string_view::npos;
  if (inexact && !round_down) {
    return scale > 0 ? bad_value("has more than {} digits after the point", scale) : bad_value("is not a whole number");
  }
  if (kept + static_cast<std::size_t>(std::max(shift, 0)) > 19) return bad_value("is out of range");
  if (numeral.scientific && numeral.exponent > 0 &&
      (numeral.rounded || kept + static_cast<std::size_t>(numeral.exponent) > kSpreadsheetDigits)) {
    return bad_value("may have lost digits, as in a spreadsheet; write it in full");
  }
  __int128 value = 0;
  for (const char digit : digits.substr(0, kept)) value = value * 10 + (digit - '0');
  for (int zero = 0; zero < shift; ++zero) value *= 10;
  if (numeral.negative) value = -value - (inexact ? 1 : 0);
  using Range = std::numeric_limits<std::int64_t>;
  if (value < Range::min() || value > Range::max()) return bad_value("is out of range");
  return static_cast<std::int64_t>(value);
}

Result<double> to_double(const Numeral& numeral) {
  const std::string text = numeral.digits + 'e' + std::to_string(numeral.exponent);
  double value = 0;
  if (std::from_chars(text.data(), text.data() + text.size(), value).ec != std::errc())
    return bad_value("is out of range");
  return numeral.negative ? -value : value;
}

bool survives_double(const Numeral& numeral) {
  std::string_view digits = numeral.digits;
  digits.remove_prefix(std::min(digits.find_first_not_of('0'), digits.size()));
  digits = digits.substr(0, digits.find_last_not_of('0') + 1);
  const bool short_enough = digits.size() <= std::numeric_limits<double>::digits10;
  if (short_enough && !numeral.scientific && numeral.digits.size() <= kInt64Digits) return true;
  const Result<double> value = to_double(numeral);
  if (!value || digits.empty()) return value.has_value();
  const auto has_digits = [digits](std::string printed) {
    std::erase(printed, '.');
    return printed.substr(0, printed.find('e')) == digits;
  };
  // At a power of two, the shortest digits that give the double are not always the nearest.
  return has_digits(fmt::format("{:.{}e}", std::abs(*value), digits.size() - 1)) ||
         has_digits(fmt::to_string(std::abs(*value)));
}

}  // namespace th
