#include "query/run/fractions.h"

#include <charconv>

#include "query/run/estimate.h"

namespace th::query {
namespace {

// What is left of a fraction that is too long: the product of two has room.
constexpr int kCutBits = 400;
// 32 for each row of a batch. They usually take 4 MiB, and 20 MiB at most.
constexpr std::size_t kMostLongs = 65'536;
constexpr int kMostShortDigits = 18;

bool is_short(Fraction a) { return a.denominator > 0; }
Ratio<Int128> short_ratio(Fraction a) { return {a.numerator, a.denominator}; }

bool has_float_parts(Fraction a) {
  constexpr std::int64_t kExactBelow = std::int64_t{1} << 53;
  return is_short(a) && std::max(std::abs(a.numerator), a.denominator) < kExactBelow;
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
  const auto [units, unit] = ratio_of_limbs(products);
  return nearest_to(
      {units * unit * count - ratio_of_limbs(one).over * ratio_of_limbs(other).over, unit * unit * count * divisor});
}

struct Fractions::Longs {
  std::vector<Estimate> kept;

  Estimate operator[](Fraction a) const { return is_short(a) ? Estimate{{a.numerator, a.denominator}} : at(a); }
  const Estimate& at(Fraction long_one) const { return kept[static_cast<std::size_t>(long_one.numerator)]; }
};

Fractions::Fractions() : longs_(std::make_unique<Longs>()) {}
Fractions::~Fractions() = default;

void Fractions::clear() { longs_->kept.clear(); }

std::size_t Fractions::long_count() const { return longs_->kept.size(); }

template <class Given>
Fraction Fractions::keep(Given ratio, double error) {
  if (error == 0 && ratio.over >= -INT64_MAX && ratio.over <= INT64_MAX && ratio.under <= INT64_MAX)
    return {static_cast<std::int64_t>(ratio.over), static_cast<std::int64_t>(ratio.under)};
  if (ratio.under == 0) return {};
  Estimate kept{{std::move(ratio.over), std::move(ratio.under)}, error};
  if (bits_of(kept.value) > kMostBits) kept = cut(kept, kCutBits);
  if (bits_of(kept.value) > kMostBits || long_count() == kMostLongs) return overflow();
  longs_->kept.push_back(std::move(kept));
  return {std::ssize(longs_->kept) - 1, -1};
}

Fraction Fractions::overflow() {
  has_overflown_ = true;
  return {};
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
  is_short(a) ? query::append_packed(out, a.numerator, a.denominator) : query::append_packed(out, longs_->at(a));
}

Fraction Fractions::of_packed(std::string_view text) {
  if (const auto exact = has_error(text) ? std::nullopt : unpack_short(text)) return keep(*exact);
  std::optional<Estimate> a = unpack_estimate(text);
  return a ? keep(std::move(a->value), a->error) : Fraction();
}

Fraction Fractions::compute(Op op, Fraction a, Fraction b) {
  if (is_short(a) && is_short(b)) return keep(combined(op, short_ratio(a), short_ratio(b)));
  std::optional<Estimate> result = combined(op, (*longs_)[a], (*longs_)[b]);
  return result ? keep(std::move(result->value), result->error) : overflow();
}

Fraction Fractions::round(Fraction a, Rounding rounding, int digits) {
  if (is_short(a) && digits <= kMostShortDigits) return keep(rounded(short_ratio(a), rounding, power_of_ten(digits)));
  std::optional<Ratio<Long>> result = rounded((*longs_)[a], rounding, Long(power_of_ten(digits)));
  return result && bits_of(*result) <= kMostBits ? keep(*std::move(result)) : overflow();
}

std::optional<Int128> Fractions::units_of(Fraction rounded) const {
  if (is_short(rounded)) return rounded.numerator;
  const Long& units = longs_->at(rounded).value.over;
  return abs(units) < kUnbounded ? std::optional(static_cast<Int128>(units)) : std::nullopt;
}

double Fractions::nearest(Fraction a) const {
  if (has_float_parts(a)) return static_cast<double>(a.numerator) / static_cast<double>(a.denominator);
  return nearest_to((*longs_)[a].value);
}

bool Fractions::has_float(Fraction a) const { return is_short(a) || query::has_float(longs_->at(a)); }

bool Fractions::has_usual_denominator(Fraction a) const {
  if (is_short(a)) return Int128{a.numerator} * kUsualDenominator % a.denominator == 0;
  const auto& [value, error] = longs_->at(a);
  return error == 0 && value.over * kUsualDenominator % value.under == 0;
}

std::optional<double> Fractions::rest_of(Fraction a) const {
  const double high = nearest(a);
  const auto under = static_cast<double>(a.denominator);
  if (has_float_parts(a)) return std::fma(-high, under, static_cast<double>(a.numerator)) / under;
  const auto [value, error] = (*longs_)[a];
  const double allowed = std::fabs(high) * kErrorOfARest / 2;
  if (error > allowed || (high != 0 && !std::isnormal(allowed))) return std::nullopt;
  return nearest_to(combined(Op::subtract, value, ratio_of(high)));
}

std::strong_ordering Fractions::compare(Fraction a, Fraction b) {
  if (is_short(a) && is_short(b)) return combined(Op::subtract, short_ratio(a), short_ratio(b)).over <=> 0;
  const std::optional<std::strong_ordering> order = query::compare((*longs_)[a], (*longs_)[b]);
  has_overflown_ |= !order;
  return order.value_or(std::strong_ordering::equal);
}

}  // namespace th::query
