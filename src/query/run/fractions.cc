#include "query/run/fractions.h"

#include <boost/multiprecision/cpp_int.hpp>
#include <charconv>
#include <ranges>

namespace th::query {
namespace {

using Long = boost::multiprecision::number<boost::multiprecision::cpp_int_backend<>, boost::multiprecision::et_off>;

// Of either part, so that every fraction is within the range of floats.
constexpr unsigned kMostBits = 1000;
// 32 for each row of a batch. They usually take 4 MiB, and 20 MiB at most.
constexpr std::size_t kMostLongs = 65'536;
constexpr int kMostShortDigits = 18;

// With parts of 64 bits, no operation below passes an Int128.
template <class Integer>
struct Ratio {
  Integer over;
  Integer under;
};

bool is_short(Fraction a) { return a.denominator > 0; }
Ratio<Int128> short_ratio(Fraction a) { return {a.numerator, a.denominator}; }

template <class Integer>
Ratio<Integer> combined(Op op, const Ratio<Integer>& a, const Ratio<Integer>& b) {
  if (op == Op::multiply) return {a.over * b.over, a.under * b.under};
  const bool are_alike = a.under == b.under;
  const Integer first = are_alike ? a.over : a.over * b.under;
  const Integer second = are_alike ? b.over : b.over * a.under;
  if (op == Op::divide) return second < 0 ? Ratio<Integer>{-first, -second} : Ratio<Integer>{first, second};
  const Integer under = are_alike ? a.under : a.under * b.under;
  if (op == Op::remainder) return second == 0 ? Ratio<Integer>{} : Ratio<Integer>{first % second, under};
  return {op == Op::add ? first + second : first - second, under};
}

template <class Integer>
Ratio<Integer> rounded(const Ratio<Integer>& a, Rounding rounding, const Integer& unit) {
  const Integer over = a.over * unit;
  const Integer whole = over / a.under;
  const Integer rest = over - whole * a.under;
  const bool is_nearest = rounding == Rounding::nearest;
  const bool goes_up = is_nearest ? 2 * rest >= a.under : rounding == Rounding::up && rest > 0;
  const bool goes_down = is_nearest ? -2 * rest >= a.under : rounding == Rounding::down && rest < 0;
  return {whole + (goes_up ? 1 : 0) - (goes_down ? 1 : 0), unit};
}

// A quotient of 62 or 63 bits, whose last one tells of any remainder, rounds as the exact one does.
double nearest_to(const Ratio<Long>& a) {
  if (a.over == 0) return 0;
  Long over = abs(a.over);
  Long under = abs(a.under);
  const int shift = 62 + static_cast<int>(msb(under)) - static_cast<int>(msb(over));
  (shift > 0 ? over : under) <<= static_cast<unsigned>(std::abs(shift));
  Long whole;
  Long rest;
  divide_qr(over, under, whole, rest);
  const std::uint64_t bits = static_cast<std::uint64_t>(whole) | (rest == 0 ? 0U : 1U);
  return std::ldexp(static_cast<double>(bits), -shift) * a.over.sign() * a.under.sign();
}

bool is_too_long(const Ratio<Long>& a) { return msb(std::max(abs(a.over), a.under)) >= kMostBits; }

// The symbols of a packed quotient. A term below kLongTerm is one of them. Any other is kLongTerm, the number of its
// digits in two symbols, and those digits. The end stands for an infinite term.
constexpr unsigned kSymbolBits = 6;
constexpr unsigned kEnd = (1U << kSymbolBits) - 1;
constexpr unsigned kLongTerm = kEnd - 1;

template <class Integer>
void pack(std::string& out, bool is_negative, Integer over, Integer under) {
  unsigned flip = is_negative ? kEnd : 0;
  const auto put = [&](unsigned symbol) { out += static_cast<char>('0' + (symbol ^ flip)); };
  out += is_negative ? '0' : '1';
  for (; under != 0; flip ^= kEnd) {
    const Integer term = over / under;
    over -= term * under;
    std::swap(over, under);
    unsigned digits = 1;
    if (term >= kLongTerm) {
      for (Integer rest = term >> kSymbolBits; rest != 0; rest >>= kSymbolBits) ++digits;
      for (const unsigned symbol : {kLongTerm, digits >> kSymbolBits, digits & kEnd}) put(symbol);
    }
    while (digits-- > 0) put(static_cast<unsigned>(term >> (kSymbolBits * digits) & kEnd));
  }
  put(kEnd);
}

// Each symbol adds no more than its bits to either part.
template <class Integer>
Ratio<Integer> unpack(std::string_view text) {
  const bool is_negative = text.starts_with('0');
  unsigned flip = is_negative ? kEnd : 0;
  std::size_t at = 1;
  const auto take = [&] { return at < text.size() ? (static_cast<unsigned>(text[at++] - '0') & kEnd) ^ flip : kEnd; };
  Ratio<Integer> last{1, 0};
  Ratio<Integer> before{0, 1};
  for (unsigned symbol = take(); symbol != kEnd; flip ^= kEnd, symbol = take()) {
    Integer term = symbol == kLongTerm ? 0 : symbol;
    unsigned digits = symbol == kLongTerm ? take() << kSymbolBits : 0;
    for (digits += symbol == kLongTerm ? take() : 0; digits > 0 && at < text.size(); --digits)
      term = term * (kEnd + 1) + take();
    before = std::exchange(last, Ratio<Integer>{term * last.over + before.over, term * last.under + before.under});
  }
  return {is_negative ? -last.over : last.over, last.under};
}

}  // namespace

std::optional<std::pair<std::int64_t, std::int64_t>> simplest_ratio(double number) {
  constexpr int kBits = 120;
  Ratio<Int128> rest{static_cast<Int128>(std::ldexp(number, kBits)), Int128{1} << kBits};
  Ratio<Int128> last{1, 0};
  for (Ratio<Int128> before{0, 1}; rest.under != 0; rest = {rest.under, rest.over % rest.under}) {
    const Int128 term = rest.over / rest.under;
    before = std::exchange(last, {term * last.over + before.over, term * last.under + before.under});
    if (last.under > power_of_ten(kMostShortDigits)) break;
    if (nearest_real(last.over, 0, last.under) == number)
      return std::pair<std::int64_t, std::int64_t>(last.over, last.under);
  }
  return std::nullopt;
}

double nearest_real(Int128 value, int scale, Int128 divisor) {
  // Converting 128 bits to a float is a call.
  static constexpr auto kUnits = [] {
    std::array<double, 16> units{1};
    for (std::size_t at = 1; at < units.size(); ++at) units[at] = 10 * units[at - 1];
    return units;
  }();
  constexpr double kExactBelow = 0x1p53;
  if (const auto over = static_cast<std::int64_t>(value), under = static_cast<std::int64_t>(divisor);
      over == value && under == divisor && scale >= 0 && scale < std::ssize(kUnits)) {
    const double whole = static_cast<double>(under) * kUnits[scale];
    if (std::max(std::fabs(static_cast<double>(over)), std::fabs(whole)) < kExactBelow)
      return static_cast<double>(over) / whole;
  }
  const Int128 raise = power_of_ten(std::max(-scale, 0));
  const Int128 lower = power_of_ten(std::max(scale, 0));
  const double over = static_cast<double>(value) * static_cast<double>(raise);
  const double under = static_cast<double>(divisor) * static_cast<double>(lower);
  if (value == 0 || divisor == 0 || (scale == 0 && divisor == 1) ||
      std::max(std::fabs(over), std::fabs(under)) < kExactBelow)
    return over / under;
  return nearest_to({Long(value) * Long(raise), Long(divisor) * Long(lower)});
}

double nearest_covariance(std::span<const Int128> one, std::span<const Int128> other, std::span<const Int128> products,
                          Int128 count, Int128 divisor) {
  constexpr unsigned kLimbBits = 32;
  const Long unit = Long(1) << 1074U;
  const auto units_of = [](std::span<const Int128> limbs) {
    Long units = 0;
    for (const Int128 limb : limbs | std::views::reverse) units = units * (std::int64_t{1} << kLimbBits) + limb;
    return units;
  };
  return nearest_to(
      {units_of(products) * unit * count - units_of(one) * units_of(other), unit * unit * count * divisor});
}

struct Fractions::Longs {
  std::vector<Ratio<Long>> kept;

  Ratio<Long> ratio(Fraction a) const {
    return is_short(a) ? Ratio<Long>{a.numerator, a.denominator} : kept[static_cast<std::size_t>(a.numerator)];
  }
};

Fractions::Fractions() : longs_(std::make_unique<Longs>()) {}
Fractions::~Fractions() = default;

void Fractions::clear() { longs_->kept.clear(); }

std::size_t Fractions::long_count() const { return longs_->kept.size(); }

template <class Given>
Fraction Fractions::keep(Given ratio) {
  if (ratio.over >= -INT64_MAX && ratio.over <= INT64_MAX && ratio.under <= INT64_MAX)
    return {static_cast<std::int64_t>(ratio.over), static_cast<std::int64_t>(ratio.under)};
  if (ratio.under == 0) return {};
  Ratio<Long> kept{std::move(ratio.over), std::move(ratio.under)};
  has_overflown_ |= is_too_long(kept) || long_count() == kMostLongs;
  if (has_overflown_) return {};
  longs_->kept.push_back(std::move(kept));
  return {std::ssize(longs_->kept) - 1, -1};
}

Fraction Fractions::of_decimal(Int128 units, int scale) { return keep(Ratio<Int128>{units, power_of_ten(scale)}); }

Fraction Fractions::of_printed(double number) {
  if (!std::isfinite(number)) return {};
  std::array<char, 32> text{};
  const std::string_view printed(text.begin(),
                                 std::to_chars(text.begin(), text.end(), number, std::chars_format::scientific).ptr);
  std::int64_t digits = 0;
  int exponent = std::stoi(std::string(printed.substr(printed.find('e') + 1))) + 1;
  for (const char each : printed.substr(0, printed.find('e'))) {
    if (each < '0') continue;
    digits = 10 * digits + (number < 0 ? '0' - each : each - '0');
    --exponent;
  }
  if (exponent <= 0 && exponent >= -kMostDigits) return of_decimal(digits, -exponent);
  const Long power = pow(Long(10), static_cast<unsigned>(std::abs(exponent)));
  return keep(exponent < 0 ? Ratio<Long>{digits, power} : Ratio<Long>{digits * power, 1});
}

void Fractions::append_packed(std::string& out, Fraction a) const {
  if (is_short(a)) return pack<std::uint64_t>(out, a.numerator < 0, std::abs(a.numerator), a.denominator);
  const Ratio<Long> ratio = longs_->ratio(a);
  pack<Long>(out, ratio.over < 0, abs(ratio.over), ratio.under);
}

Fraction Fractions::of_packed(std::string_view text) {
  constexpr std::size_t kMostShortSymbols = 120 / kSymbolBits;
  return text.size() <= kMostShortSymbols ? keep(unpack<Int128>(text)) : keep(unpack<Long>(text));
}

Fraction Fractions::compute(Op op, Fraction a, Fraction b) {
  if (is_short(a) && is_short(b)) return keep(combined(op, short_ratio(a), short_ratio(b)));
  return keep(combined(op, longs_->ratio(a), longs_->ratio(b)));
}

Fraction Fractions::round(Fraction a, Rounding rounding, int digits) {
  if (is_short(a) && digits <= kMostShortDigits) return keep(rounded(short_ratio(a), rounding, power_of_ten(digits)));
  return keep(rounded(longs_->ratio(a), rounding, Long(power_of_ten(digits))));
}

std::optional<Int128> Fractions::units_of(Fraction rounded) const {
  if (is_short(rounded)) return rounded.numerator;
  const Long units = longs_->ratio(rounded).over;
  return abs(units) < kUnbounded ? std::optional(static_cast<Int128>(units)) : std::nullopt;
}

double Fractions::nearest(Fraction a) const {
  constexpr std::int64_t kExactBelow = std::int64_t{1} << 53;
  if (is_short(a) && std::max(std::abs(a.numerator), a.denominator) < kExactBelow)
    return static_cast<double>(a.numerator) / static_cast<double>(a.denominator);
  return nearest_to(longs_->ratio(a));
}

std::strong_ordering Fractions::compare(Fraction a, Fraction b) const {
  if (is_short(a) && is_short(b)) return combined(Op::subtract, short_ratio(a), short_ratio(b)).over <=> 0;
  return combined(Op::subtract, longs_->ratio(a), longs_->ratio(b)).over.sign() <=> 0;
}

}  // namespace th::query
