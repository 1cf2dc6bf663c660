#include "query/run/calls.h"

#include <absl/strings/ascii.h>
#include <absl/time/civil_time.h>
#include <re2/re2.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "ingest/formats/bad_input.h"
#include "query/run/arrays.h"
#include "query/run/buckets.h"
#include "query/run/calendar.h"
#include "query/run/constant.h"
#include "query/run/folds.h"
#include "query/run/number_text.h"
#include "query/run/quotient_sum.h"
#include "query/run/strings.h"
#include "query/run/structured_calls.h"
#include "query/run/time_text.h"
#include "query/sql/refusal.h"

namespace th::query {
namespace {

using enum Function;

// In the order of Function.
constexpr std::array<std::string_view, std::to_underlying(sum_of_floats) + 1> kSignatures{
    // Of times.
    "tt", "tt", "tit", "iiid", "ts",
    // Of any type.
    "ns", "sn", "nni", "*ii", "nin",
    // Of floats.
    "ssif", "fff", "fi", "ff", "ff", "ff", "ff", "ff", "ff", "fff", "ff", "ff", "ff", "ff", "ff", "fff",
    // Of strings.
    "si", "si", "ssi", "ssb", "ssb", "si", "sssb", "sb", "ss", "ss", "ss", "ss", "ss", "ss", "is", "sss", "sss", "siis",
    "sis", "sis", "sss", "sss", "ssis", "ssss", "siss", "siss", "sis",
    // Structured.
    "aa", "*s", "aa", "ai", "aib", "ais", "*ai", "ass", "aaa", "aiia", "aab", "ssa", "ia", "ai", "ii", "*s", "ss", "sa",
    "*a", "iii", "iii", "ss", "ssss", "ff",
    // Of quotients.
    "ns", "sn", "nf", "sffs"};

// Bounds the time that one byte of a string takes. \p{L} alone has over a thousand.
constexpr int most_expression_steps(Level level) { return level >= kPinningLevel ? 10'000 : 1000; }
constexpr std::size_t kMostCopiedBytes = 4 * abi::kMaxStringBytes;

bool has_expression(Function function) { return function >= matches && function <= regexp_replace; }

// Only a list can be longer than a string. Any other function than these would copy it, or make it longer still.
bool reads_in_place(Function function) {
  return (function >= length && function <= regexp_extract) || (function >= substring && function <= split_part) ||
         (function >= array_size && function <= has_elements) || function == lpad || function == rpad ||
         function == md5 || function == hash;
}

// Whether it may go through its second argument for each byte of its first.
bool searches(Function function) {
  return function == strpos || function == is_like || (function >= ltrim && function <= replace) ||
         function == split_to_array || function == translate;
}

std::unique_ptr<const re2::RE2> compile(const std::string& expression) {
  re2::RE2::Options options;
  options.set_log_errors(false);
  options.set_max_mem(256_KiB);
  return std::make_unique<const re2::RE2>(expression, options);
}

bool is_of_letter(Type type, char letter) {
  if (letter == 't') return type.is_time();
  if (letter == 'a') return type.kind == Kind::text;
  if (letter == '*' || letter == 'n') return letter == '*' || type.kind != Kind::text;
  return type == type_of_letter(letter);
}

// Of characters, months or days. Beyond this, all mean the same or nothing.
std::int64_t count_of(const Call::Argument& argument) {
  return static_cast<std::int64_t>(std::clamp<Int128>(argument.cell, INT32_MIN, INT32_MAX));
}

std::optional<Int128> date_of(std::int64_t year, std::int64_t month, std::int64_t day) {
  const absl::CivilDay date(year, month, day);
  if (date.year() != year || date.month() != month || date.day() != day) return std::nullopt;
  return Int128{date - absl::CivilDay(1970)} * kDayUs;
}

std::int64_t hash_of(const Call::Argument& value, Type type, Int128 seed) {
  const Int128 cell = comparable(value.cell, type);
  const auto narrow_seed = static_cast<std::uint64_t>(seed);
  return static_cast<std::int64_t>(type.kind == Kind::text
                                       ? XXH3_64bits_withSeed(value.text.data(), value.text.size(), narrow_seed)
                                       : XXH3_64bits_withSeed(&cell, sizeof cell, narrow_seed));
}

// A smaller product has bits that no float holds.
std::optional<double> rest_of_product(double x, double y) {
  constexpr double kLeast = 0x1p-960;
  const double product = x * y;
  if (!std::isfinite(product) || (x != 0 && y != 0 && std::fabs(product) < kLeast)) return std::nullopt;
  return std::fma(x, y, -product);
}

std::optional<double> of_float(Function function, double x, double y) {
  if ((function == sqrt && x < 0) || (function >= ln && function <= log2 && x <= 0)) return std::nullopt;
  if ((function == asin || function == acos) && std::fabs(x) > 1) return std::nullopt;
  switch (function) {
    case sin:
      return std::sin(x);
    case cos:
      return std::cos(x);
    case tan:
      return std::tan(x);
    case asin:
      return std::asin(x);
    case acos:
      return std::acos(x);
    case atan2:
      return std::atan2(x, y);
    case product_rest:
      return rest_of_product(x, y);
    case sqrt:
      return std::sqrt(x);
    case cbrt:
      return std::cbrt(x);
    case exp:
      return std::exp(x);
    case ln:
      return std::log(x);
    case log10:
      return std::log10(x);
    case log2:
      return std::log2(x);
    default:
      return std::pow(x, y);
  }
}

std::string_view part_of_text(Function function, const Call::Arguments& args) {
  const auto& [first, second, third] = args;
  switch (function) {
    case substring:
      return strings::substring(first.text, count_of(second), count_of(third));
    case left:
      return strings::left(first.text, count_of(second));
    case right:
      return strings::right(first.text, count_of(second));
    case ltrim:
      return strings::trim_start(first.text, second.text);
    case rtrim:
      return strings::trim_end(first.text, second.text);
    default:
      return strings::split_part(first.text, second.text, count_of(third));
  }
}

bool append_padded(std::string& out, Function function, const Call::Arguments& args) {
  const std::int64_t count = std::max<std::int64_t>(count_of(args[1]), 0);
  const std::string_view text = strings::left(args[0].text, count);
  if (function == rpad) out += text;
  const bool fits = strings::append_cycle(out, args[2].text, count - strings::length(text));
  if (function == lpad) out += text;
  return fits;
}

bool append_text(std::string& out, Function function, const Call::Arguments& args) {
  const auto& [first, second, third] = args;
  if (function == replace) return strings::append_replaced(out, first.text, second.text, third.text);
  if (function == repeat) return strings::append_cycle(out, first.text, strings::length(first.text) * count_of(second));
  if (function == lpad || function == rpad) return append_padded(out, function, args);
  if (function == split_part && second.text.empty()) return false;
  if (function == character) return strings::append_character(out, count_of(first));
  if (function == format_number) return append_by_pattern(out, first.text, second.text);
  if (function == initcap) strings::append_capitalized(out, first.text);
  if (function == upper) strings::append_upper(out, first.text);
  if (function == lower) strings::append_lower(out, first.text);
  if (function == reverse) strings::append_reversed(out, first.text);
  if (function == concat) out.append(first.text).append(second.text);
  const std::string_view part = function >= substring ? part_of_text(function, args) : "";
  if (part.size() > abi::kMaxStringBytes) return false;
  out += part;
  return true;
}

}  // namespace

std::string_view signature_of(Function function) { return kSignatures.at(std::to_underlying(function)); }

std::optional<Type> type_of_letter(char letter) {
  // In the order of Kind.
  const std::size_t place = std::string_view("ifbstd").find(letter);
  return place != std::string_view::npos ? std::optional(Type{static_cast<Kind>(place)}) : std::nullopt;
}

bool is_sound_call(const Term& term, std::span<const Type> args) {
  if (term.low.value() < 0 || term.low.value() >= kSignatures.size()) return false;
  const auto function = static_cast<Function>(term.low.low);
  const std::string_view letters = signature_of(function);
  if (!std::ranges::equal(args, letters.substr(0, letters.size() - 1), is_of_letter) ||
      !is_of_letter(term.type, letters.back()) || (term.type.kind == Kind::quotient) != (function == unpack_quotient))
    return false;
  if (function == label || function == key_of_label) return term.list.size() == term.texts.size();
  if (function == format_time) return is_sound_format(term.list, term.texts);
  return !has_expression(function) || (term.texts.size() == 2 && check_expression(term));
}

Result<> check_expression(const Term& term, Level level) {
  if (!has_expression(static_cast<Function>(term.low.low))) return {};
  const auto expression = compile(term.texts[0]);
  std::string fault = expression->error();
  if (expression->ok() && expression->ProgramSize() > most_expression_steps(level)) fault = "it is too long";
  if (term.texts[0].contains("\\C")) fault = "\\C would split a character";
  if (fault.empty() && expression->CheckRewriteString(term.texts[1], &fault)) return {};
  return bad_sql("the regular expression {} cannot be used: {}", quoted_text(term.texts[0]), quoted_text(fault));
}

Call::Call(const Term& term, Type first)
    : term_(term),
      function_(static_cast<Function>(term.low.low)),
      first_(first),
      zone_(term.list, function_ == from_local ? ZoneConverter::From::local : ZoneConverter::From::utc),
      structured_(function_ >= relabel ? std::make_unique<StructuredCall>(term, first) : nullptr),
      expression_(has_expression(function_) ? compile(term.texts[0]) : nullptr) {}

Call::~Call() = default;

std::optional<Int128> Call::operator()(const Arguments& args, std::string& out) {
  const auto is_long = [](const Argument& one) { return one.text.size() > kMostCopiedBytes; };
  if (std::ranges::any_of(args, is_long) && !reads_in_place(function_)) return std::nullopt;
  if (function_ == sum_of_floats) {
    const auto limbs = read_real_sum(args[0].text);
    const bool fits = limbs && append_sum_of_floats(out, *limbs, real_of(args[1].cell), real_of(args[2].cell));
    return fits ? std::optional<Int128>(0) : std::nullopt;
  }
  if (structured_) return (*structured_)(args, out);
  if (function_ < to_text) return of_times(args, out);
  if (function_ < covariance) return of_any(args, out);
  if (function_ < length) return of_floats(args);
  if (function_ <= matches) return measure(args);
  const bool fits = expression_ ? append_matched(out, args[0].text) : append_text(out, function_, args);
  return fits ? std::optional<Int128>(0) : std::nullopt;
}

void Call::run_loop(const std::int64_t* first, const std::int64_t* second, std::span<std::int64_t> out) const {
  const Type type = first_;
  if (function_ == hash) {
    for (std::size_t at = 0; at < out.size(); ++at) out[at] = hash_of({first[at]}, type, second[at]);
    return;
  }
  std::ranges::transform(std::span(first, out.size()), out.begin(), [=](auto cell) { return comparable(cell, type); });
  Buckets(term_.list, type).replace_by_least(second, out);
}

void Call::forget_texts() {
  if (structured_) structured_->forget_texts();
}

std::uint64_t Call::cost(const Arguments& args) const {
  constexpr std::uint64_t kUnitsOfACall = 20;
  // So high that the set of a step that is allowed stays below 100 MiB.
  constexpr std::uint64_t kUnitsOfASoughtByte = 400;
  const std::uint64_t first = args[0].text.size();
  const std::uint64_t second = args[1].text.size();
  const std::uint64_t of_a_byte = expression_ ? expression_->ProgramSize() : searches(function_) ? second : 0;
  const std::uint64_t of_set =
      function_ == has_elements ? kUnitsOfASoughtByte * args[structured_->sought_of(args)].text.size() : 0;
  return kUnitsOfACall * (1 + term_.texts.size()) + (structured_ ? kUnitsOfACall : 1) * (first + second) +
         first * (of_a_byte + args[2].text.size()) + of_set;
}

std::optional<Int128> Call::of_times(const Arguments& args, std::string& out) {
  const auto time_us = static_cast<std::int64_t>(args[0].cell);
  if (function_ <= from_local) return zone_(time_us);
  if (function_ == Function::add_months) return query::add_months(time_us, count_of(args[1]));
  if (function_ == make_date) return date_of(count_of(args[0]), count_of(args[1]), count_of(args[2]));
  append_formatted(out, time_us, term_.list, term_.texts);
  return 0;
}

std::optional<Int128> Call::of_any(const Arguments& args, std::string& out) {
  const Int128 cell = function_ == to_text ? args[0].cell : comparable(args[0].cell, first_);
  if (function_ == from_text && term_.high.low == 1) {
    const Result<Constant> read = read_as({kText, 0, std::string(trimmed(args[0].text))}, Kind::interval);
    return read ? std::optional<Int128>(read->days) : std::nullopt;
  }
  if (function_ == from_text) return read_cell(args[0].text, term_.type, term_.list);
  if (function_ == whole_quotient) return args[1].cell != 0 ? std::optional(cell / args[1].cell) : std::nullopt;
  if (function_ == hash) return hash_of(args[0], first_, args[1].cell);
  if (function_ == bucket) {
    if (cell != static_cast<std::int64_t>(cell)) return std::nullopt;
    const Buckets buckets(term_.list, first_);
    return buckets.of(static_cast<std::int64_t>(args[1].cell), static_cast<std::int64_t>(cell)).least;
  }
  term_.high.low == 1 ? append_instant(out, static_cast<std::int64_t>(cell), zone_) : append_as_text(out, cell, first_);
  return 0;
}

std::optional<Int128> Call::of_floats(const Arguments& args) const {
  if (function_ == round_even) {
    const double whole = std::nearbyint(real_of(args[0].cell));
    return whole >= -0x1p63 && whole < 0x1p63 ? std::optional<Int128>(static_cast<std::int64_t>(whole)) : std::nullopt;
  }
  const std::optional<double> result =
      function_ == covariance ? covariance_of(args[0].text, args[1].text, args[2].cell, term_.high.low == 1)
                              : of_float(function_, real_of(args[0].cell), real_of(args[1].cell));
  return result.transform(cell_of);
}

Int128 Call::measure(const Arguments& args) const {
  const std::string_view text = args[0].text;
  const std::string_view other = args[1].text;
  if (function_ == code_point) return strings::first_code_point(text);
  if (function_ == is_like) return strings::is_like(text, other, args[2].text) ? 1 : 0;
  if (function_ == length) return strings::length(text);
  if (function_ == octet_length) return text.size();
  if (function_ == strpos) return strings::place_of(text, other);
  if (function_ == matches) {
    std::array<re2::StringPiece, 10> groups;
    const int count = re2::RE2::MaxSubmatch(term_.texts[1]) + (term_.texts[1].empty() ? 0 : 1);
    // An empty text may lie nowhere, as a group that has no part does.
    const re2::StringPiece all = text.empty() ? re2::StringPiece("") : re2::StringPiece(text);
    const bool does = expression_->Match(all, 0, all.size(), re2::RE2::UNANCHORED, groups.data(), count);
    return does && (count == 0 || groups[count - 1].data() != nullptr) ? 1 : 0;
  }
  return (function_ == starts_with ? text.starts_with(other) : text.ends_with(other)) ? 1 : 0;
}

bool Call::append_matched(std::string& out, std::string_view text) const {
  const std::string& by = term_.texts[1];
  std::string result(function_ == regexp_replace ? text : "");
  if (function_ == regexp_extract) {
    re2::RE2::Extract(text, *expression_, by, &result);
  } else if (term_.high.low == 1) {
    re2::RE2::GlobalReplace(&result, *expression_, by);
  } else {
    re2::RE2::Replace(&result, *expression_, by);
  }
  if (result.size() > abi::kMaxStringBytes) return false;
  out += result;
  return true;
}

}  // namespace th::query
