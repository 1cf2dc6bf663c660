#include "ingest/proposal/column_profile.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <limits>

#include "ingest/formats/bad_input.h"
#include "ingest/formats/numbers.h"
#include "ingest/formats/schema_json.h"
#include "ingest/formats/timestamps.h"

namespace th {
namespace {

constexpr int kDecimalDigits = 18;  // The most that a column can have.
constexpr std::array<std::string_view, 8> kTruthWords{"true", "false", "yes", "no", "y", "n", "t", "f"};

Column decimal_with(int scale) {
  return {.type = ColumnType::decimal, .precision = kDecimalDigits, .scale = static_cast<std::uint8_t>(scale)};
}

// Which reading is meant makes no difference to the type, so this tries them all. The load will ask.
bool could_be_time(std::string_view text, const ReadOptions& given) {
  if (text.find_first_not_of("0123456789") == std::string_view::npos) return false;
  // Such as 2026-03-01 09:00-11:30 is as likely a span of hours.
  constexpr std::size_t kSpanBytes = std::string_view(" 09:00-11:30").size();
  if (const std::string_view end = text.substr(text.size() - std::min(text.size(), kSpanBytes));
      end.size() == kSpanBytes && end[0] == ' ' && end[3] == ':' && end[6] == '-' && end[9] == ':')
    return false;
  ReadOptions options{
      .timezone = absl::UTCTimeZone(), .truncate_nanoseconds = true, .century_start = given.century_start};
  // Such as 10.11.12 or 20-11-05 is as likely a version or a code.
  if (!options.century_start &&
      !std::ranges::all_of(text, [](char c) { return c == '.' || c == '-' || absl::ascii_isdigit(c); }))
    options.century_start = 2000;
  return std::ranges::any_of(std::array{DateOrder::day_first, DateOrder::month_first, given.date_order},
                             [&](DateOrder order) {
                               options.date_order = order;
                               return parse_timestamp(text, options).has_value();
                             });
}

}  // namespace

void ColumnProfile::add(std::string_view text, Written written, const ReadOptions& options) {
  any_ = true;
  only_json_strings_ = only_json_strings_ && written == Written::json_string;
  text = trimmed(text);
  numbers_ = numbers_ && add_number(text, written, written == Written::json_literal ? '.' : options.decimal_mark);
  times_ = times_ && could_be_time(text, options);
  words_of_truth_ = words_of_truth_ && add_boolean(text);
}

// As 4000.1 and 4000.10, which are then two codes. Among too many to remember, it is enough that there could be such a
// pair.
bool ColumnProfile::is_second_spelling(const Numeral& numeral) {
  constexpr std::size_t kMostSpellings = 4096;
  const std::size_t size = numeral.digits.find_last_not_of('0') + 1;
  const int exponent = numeral.exponent + static_cast<int>(numeral.digits.size() - size);
  if (exponent >= 0) return false;
  fewest_decimals_ = std::min(fewest_decimals_, -numeral.exponent);
  if (exponent != numeral.exponent) most_padded_decimals_ = std::max(most_padded_decimals_, -numeral.exponent);
  if (spellings_.size() == kMostSpellings) return most_padded_decimals_ > fewest_decimals_;
  const std::string value =
      fmt::format("{}{}e{}", numeral.negative ? "-" : "", numeral.digits.substr(0, size), exponent);
  return spellings_.try_emplace(value, numeral.exponent).first->second != numeral.exponent;
}

bool ColumnProfile::add_number(std::string_view text, Written written, char decimal_mark) {
  std::string_view digits = text;
  const bool negative = take_negative_sign(digits);
  if (text.starts_with('+')) ornate_ = true;
  if (!negative) unsigned_ = true;
  if (negative && (text.ends_with(')') || text.ends_with('-'))) accountants_minus_ = true;
  if (digits.size() > 1 && digits[0] == '0' && absl::ascii_isdigit(digits[1])) return false;
  if (!digits.empty() && digits.size() <= std::numeric_limits<double>::digits10 &&
      std::ranges::all_of(digits, absl::ascii_isdigit)) {
    whole_digits_ = std::max(whole_digits_, digits == "0" ? 0 : static_cast<int>(digits.size()));
    return true;
  }
  Result<Numeral> numeral = parse_numeral(text, decimal_mark);
  // 1,234 needs room for both of its readings, as 1.234 does.
  const bool two_readings = numeral ? numeral->doubtful : numeral.error().reason == "ambiguous";
  if (!numeral && two_readings) numeral = parse_numeral(text, ',');
  if (!numeral) return false;
  const auto size = static_cast<int>(numeral->digits.size() -
                                     std::min(numeral->digits.find_first_not_of('0'), numeral->digits.size()));
  whole_digits_ = std::max(whole_digits_, two_readings ? size : size + numeral->exponent);
  decimals_ = std::max(decimals_, -numeral->exponent);
  integers_ = integers_ && !numeral->scientific && numeral->exponent == 0 && to_scaled(*numeral, 0);
  doubles_ = doubles_ && survives_double(*numeral);
  if (numeral->scientific) {
    scientific_ = true;
    // 12E3 may be a code.
    return digits.find_first_of(".,+-") != std::string_view::npos || written == Written::json_literal;
  }
  if (written == Written::csv_field && is_second_spelling(*numeral)) return false;
  const bool fraction = numeral->exponent < 0;
  if (fraction && !two_readings) {
    (text[text.find_last_of(".,")] == '.' ? point_fraction_ : comma_fraction_) = true;
  }
  const auto points = std::ranges::count(text, '.');
  point_groups_ = point_groups_ || points > 1;
  // Who names the decimal mark expects the other one between thousands. Four groups may still be an address.
  const bool expected_groups =
      decimal_mark != 0 && points < 3 && digits.find_first_not_of("0123456789.,") == std::string_view::npos;
  ornate_ = ornate_ || (digits.size() != numeral->digits.size() + (fraction ? 1 : 0) && !expected_groups);
  return true;
}

bool ColumnProfile::add_boolean(std::string_view text) {
  const auto* word = std::ranges::find_if(kTruthWords, [text](std::string_view one) {
    return absl::EqualsIgnoreCase({one.data(), one.size()}, {text.data(), text.size()});
  });
  if (word != kTruthWords.end()) truth_words_seen_ |= 1U << static_cast<unsigned>(word - kTruthWords.begin());
  return word != kTruthWords.end();
}

// True and false say what they are. NO or F alone may be a country or a grade, so the others count only as a pair.
bool ColumnProfile::booleans() const {
  return words_of_truth_ && (truth_words_seen_ <= 0b11U || truth_words_seen_ == 0b1100U ||
                             truth_words_seen_ == 0b11'0000U || truth_words_seen_ == 0b1100'0000U);
}

std::optional<Column> ColumnProfile::number_type() const {
  // A plus and separators make amounts only among numbers with decimals; elsewhere they make telephone numbers.
  const bool amounts = comma_fraction_ || (point_fraction_ && !point_groups_);
  if (!numbers_ || ((ornate_ || (accountants_minus_ && !unsigned_)) && !amounts)) return std::nullopt;
  if (integers_) return Column{.type = ColumnType::int64};
  const auto fits = [this](int scale) {
    return !scientific_ && decimals_ <= scale && whole_digits_ + scale <= kDecimalDigits;
  };
  for (const int usual : {2, 4}) {
    if (fits(usual)) return decimal_with(usual);
  }
  if (doubles_ && (decimals_ > 0 || scientific_)) return Column{.type = ColumnType::float64};
  return fits(decimals_) ? std::optional(decimal_with(decimals_)) : std::nullopt;
}

Column ColumnProfile::guess() const {
  if (any_ && times_) return {.type = ColumnType::timestamp};
  if (only_json_strings_) return {.type = ColumnType::string};
  if (booleans()) return {.type = ColumnType::boolean};
  return number_type().value_or(Column{.type = ColumnType::string});
}

Column ColumnProfile::keep(std::string_view declared) const {
  const Column text{.type = ColumnType::string};
  if (declared == "uint64") return integers_ ? Column{.type = ColumnType::int64} : text;
  Column column = parse_type(std::string(declared)).value_or(text);
  if (column.type != ColumnType::decimal || column.precision <= kDecimalDigits) return column;
  return whole_digits_ + column.scale <= kDecimalDigits ? decimal_with(column.scale) : text;
}

}  // namespace th
