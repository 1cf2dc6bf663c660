#pragma once

#include <compare>
#include <memory>
#include <optional>
#include <span>
#include <utility>

#include "query/run/term.h"

namespace th::query {

// The float nearest to value / (10^scale * divisor). A division in long double would round twice.
double nearest_real(Int128 value, int scale, Int128 divisor = 1);

// The float nearest to (count * products - one * other) / (count * divisor), for the limbs of three finite RealSums.
double nearest_covariance(std::span<const Int128> one, std::span<const Int128> other, std::span<const Int128> products,
                          Int128 count, Int128 divisor);

// The least numerator and denominator that the float from 0 to 1 is nearest to. Nothing if they pass 18 digits.
std::optional<std::pair<std::int64_t, std::int64_t>> simplest_ratio(double number);

// A rational number, not always in lowest terms. One whose parts pass 64 bits lies in the Fractions that made it.
struct Fraction {
  std::int64_t numerator = 0;    // Or its place there.
  std::int64_t denominator = 0;  // Negative if it lies there, and zero if it is no number.

  explicit operator bool() const { return denominator != 0; }
};

// Exact arithmetic for one batch. Its arguments must be numbers. A result that is too long becomes an Estimate.
// It is none if it divides by zero, if it has no room, or if it depends on the digits that were cut. One thread.
class Fractions {
 public:
  // Of either part, so that every fraction is within the range of floats.
  static constexpr unsigned kMostBits = 1000;
  // At most this share of a number is missing from its nearest() and its rest_of().
  static constexpr double kErrorOfARest = 0x1p-102;
  // Most short fractions have this denominator: 10^9 times the least multiple of 1 to 22.
  static constexpr std::int64_t kUsualDenominator = 232'792'560'000'000'000;

  Fractions();
  ~Fractions();

  // Ends all that it has made.
  void clear();
  // Whether a result has had no room, or too few digits, since this was last asked.
  bool take_overflow() { return std::exchange(has_overflown_, false); }
  // Of those that pass 64 bits, which take a hundred times as long.
  std::size_t long_count() const;

  Fraction of_decimal(Int128 units, int scale);
  // The decimal that a float prints as.
  Fraction of_printed(double number);
  // See ratio.h.
  void append_packed(std::string& out, Fraction a) const;
  // Safe on any bytes.
  Fraction of_packed(std::string_view text);
  // From Op::add to Op::remainder.
  Fraction compute(Op op, Fraction a, Fraction b);
  Fraction round(Fraction a, Rounding rounding, int digits);

  // Of a result of round(), without its point. Nothing if that passes kUnbounded.
  std::optional<Int128> units_of(Fraction rounded) const;
  double nearest(Fraction a) const;
  // See estimate.h.
  bool has_float(Fraction a) const;
  bool has_usual_denominator(Fraction a) const;
  // What nearest() leaves out.
  std::optional<double> rest_of(Fraction a) const;
  std::strong_ordering compare(Fraction a, Fraction b);

 private:
  struct Longs;

  template <class Ratio>
  Fraction keep(Ratio ratio, double error = 0);
  Fraction overflow();

  std::unique_ptr<Longs> longs_;
  bool has_overflown_ = false;
};

}  // namespace th::query
