#include "partial/sieve.h"

#include <algorithm>

namespace th {
namespace {

using disclosure::Sieve;

// Hosts' thresholds come to this part of what a key needs. At the whole, every key that passed would be a rival.
constexpr int kThresholdEighths = 5;
// A rate is weighed to six digits.
constexpr std::int32_t kRateUnit = 1 << 20;

bool fits(Int128 value) { return value > -Sieve::kMostExcess && value < Sieve::kMostExcess; }

Int128 floor_of(Int128 numerator, Int128 denominator) {
  return numerator / denominator - (numerator % denominator < 0 ? 1 : 0);
}

// A condition as `sign * column >= least`.
struct Bound {
  std::int32_t sign;
  Int128 least;
};

std::optional<Bound> bound_of(const abi::Condition& condition) {
  using enum abi::Compare;
  if (condition.compare == ne) return std::nullopt;
  const std::int32_t sign = condition.compare == lt || condition.compare == le ? -1 : 1;
  return Bound{sign, sign * Int128{condition.value} + (condition.compare == lt || condition.compare == gt ? 1 : 0)};
}

std::optional<Int128> least_denominator(const abi::Ordering& ordering) {
  std::optional<Int128> least;
  for (const abi::Condition& condition : ordering.conditions) {
    const std::optional<Bound> bound = bound_of(condition);
    if (condition.column == ordering.second && bound && bound->sign > 0) least = std::max(least, {bound->least});
  }
  return least;
}

}  // namespace

std::optional<Necessity> Necessity::of_score(const abi::Ordering& ordering, const abi::TallyView& like,
                                             abi::Score bar) {
  if (bar.denominator == 0 || !fits(bar.numerator) || !fits(bar.denominator)) return std::nullopt;
  const std::int32_t sign = ordering.ascending ? -1 : 1;
  Sieve weights{.first = ordering.first, .second = ordering.second, .first_weight = sign};
  if (ordering.formula == abi::Formula::first) weights.second = ordering.first;
  if (ordering.formula == abi::Formula::difference) weights.second_weight = -sign;
  if (ordering.formula != abi::Formula::ratio) {
    return Necessity(weights, bar.numerator, like.columns[ordering.first].header.merge == abi::Merge::sum);
  }

  // With n / d >= bar and d >= least > 0, any slope up to the bar has n - slope * d >= (bar - slope) * least. A slope
  // of 0 lets every busy key pass, and the bar itself every key with one lucky row, so it lies halfway.
  const auto [numerator, denominator] = bar;
  const Int128 slope = floor_of(kRateUnit * (numerator > 0 ? numerator : 3 * numerator), 2 * denominator);
  if (!fits(slope)) return std::nullopt;
  const std::optional<Int128> known = least_denominator(ordering);
  const Int128 least = std::clamp<Int128>(known.value_or(1), 1, INT32_MAX);
  weights.first_weight *= kRateUnit;
  weights.second_weight = static_cast<std::int64_t>(-slope);
  weights.passes_negative_second = !known || *known < 0;
  const Int128 margin = (kRateUnit * numerator - slope * denominator) * least / denominator;
  return Necessity(weights, std::min<Int128>(margin, Sieve::kMostExcess), true);
}

std::optional<Necessity> Necessity::of_conditions(const abi::Ordering& ordering, const abi::TallyView& like) {
  std::optional<Necessity> best;
  for (const abi::Condition& condition : ordering.conditions) {
    const std::optional<Bound> bound = bound_of(condition);
    if (!bound || !fits(bound->least) || (best && best->shared_)) continue;
    best = Necessity({.first = condition.column, .second = condition.column, .first_weight = bound->sign}, bound->least,
                     like.columns[condition.column].header.merge == abi::Merge::sum);
  }
  return best;
}

Sieve Necessity::sieve(std::uint32_t hosts) const {
  Sieve sieve = weights_;
  sieve.threshold = static_cast<std::int64_t>(shared_ ? least_ * kThresholdEighths / 8 / hosts : least_ - 1);
  return sieve;
}

Int128 Necessity::least_excess(std::uint32_t hosts) const {
  return shared_ ? least_ - Int128{sieve(hosts).threshold} * hosts : 1;
}

}  // namespace th
