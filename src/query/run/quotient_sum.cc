#include "query/run/quotient_sum.h"

#include "query/run/estimate.h"
#include "query/run/fractions.h"

namespace th::query {
namespace {

// While values are added, a fraction beyond the first is cut to the second.
constexpr unsigned kMostRunningBits = 640;
constexpr int kRunningBits = 256;
// Likewise for a result, which is far dearer to pack if it passes an Int128.
constexpr unsigned kMostResultBits = 127;
constexpr int kResultBits = 112;
constexpr int kBitsFromFloats = 80;

Estimate shortened(Estimate a, unsigned most_bits, int bits) {
  if (a.error == 0 && bits_of(a.value) > most_bits) {
    const Long common = gcd(a.value.over, a.value.under);
    a.value = {a.value.over / common, a.value.under / common};
  }
  return bits_of(a.value) > most_bits ? cut(a, bits) : a;
}

bool append_if_in_range(std::string& out, const Estimate& sum) {
  if (bits_of(sum.value) > Fractions::kMostBits || !std::isfinite(sum.error)) return false;
  append_packed(out, sum);
  return true;
}

}  // namespace

struct QuotientSum::Total {
  std::optional<Estimate> sum = Estimate{{0, 1}};
};

QuotientSum::QuotientSum() : total_(std::make_unique<Total>()) {}
QuotientSum::~QuotientSum() = default;

void QuotientSum::add(std::string_view packed, Int128 weight) {
  std::optional<Estimate>& sum = total_->sum;
  values_ += weight < 0 ? -1 : 1;
  if (values_ == 0) return void(*total_ = {});
  std::optional<Estimate> value = unpack_estimate(packed);
  if (value && weight != 1) value = combined(Op::multiply, *value, Estimate{{weight, 1}});
  if (!sum || !value) return sum.reset();
  // Over the least common denominator, which stays short if divisors repeat.
  Ratio<Long>& one = sum->value;
  Ratio<Long>& other = value->value;
  const Long common = gcd(other.under, one.under % other.under);
  other.over *= one.under / common;
  one.over *= other.under / common;
  other.under = one.under *= other.under / common;
  sum = combined(Op::add, *sum, *value);
  if (sum) sum = shortened(*std::move(sum), kMostRunningBits, kRunningBits);
}

std::uint8_t QuotientSum::append_packed(std::string& out) const {
  if (values_ == 0) return kNull;
  const std::optional<Estimate>& sum = total_->sum;
  if (!sum) return kOverflow;
  const Estimate result = sum->error != 0 ? cut(*sum, kResultBits) : shortened(*sum, kMostResultBits, kResultBits);
  return append_if_in_range(out, result) ? 0 : kOverflow;
}

bool append_sum_of_floats(std::string& out, std::span<const Int128> limbs, double rests, double size) {
  if (!std::isfinite(rests) || !std::isfinite(size)) return false;
  const Estimate sum{combined(Op::add, ratio_of_limbs(limbs), ratio_of(rests)),
                     2 * Fractions::kErrorOfARest * std::fabs(size)};
  // Then the sum has it too, and only one such number is so near.
  if (size <= 0 && 4 * sum.error * static_cast<double>(Fractions::kUsualDenominator) < 1)
    return append_if_in_range(out, {rounded(sum.value, Rounding::nearest, Long(Fractions::kUsualDenominator))});
  return append_if_in_range(out, cut(sum, kBitsFromFloats));
}

}  // namespace th::query
