#include "partial/sieve.h"

#include <algorithm>
#include <array>

#include "partial/column_loops.h"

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

// It wraps only for weights that no Necessity gives.
Int128 weighed(const Sieve& sieve, std::int64_t first, std::int64_t second) {
  return static_cast<Int128>(static_cast<__uint128_t>(Int128{sieve.first_weight} * first) +
                             static_cast<__uint128_t>(Int128{sieve.second_weight} * second - sieve.threshold));
}

constexpr std::uint32_t kBlockRows = 64;

std::array<std::int64_t, kBlockRows> load(const abi::Ints& ints, std::size_t begin, std::size_t rows) {
  std::array<std::int64_t, kBlockRows> numbers;
  ints.visit([&](auto value) {
    for (std::size_t i = 0; i < rows; ++i) numbers[i] = static_cast<std::int64_t>(value(begin + i));
  });
  return numbers;
}

// Of a score that is no ratio.
Sieve weights_of(const abi::Ordering& ordering) {
  const std::int64_t sign = ordering.ascending ? -1 : 1;
  return {.first = ordering.first,
          .second = ordering.formula == abi::Formula::first ? ordering.first : ordering.second,
          .first_weight = sign,
          .second_weight = ordering.formula == abi::Formula::difference ? -sign : 0};
}

}  // namespace

std::optional<Necessity> Necessity::of_score(const abi::Ordering& ordering, const abi::TallyView& like,
                                             abi::Score bar) {
  if (bar.denominator == 0 || !fits(bar.numerator) || !fits(bar.denominator)) return std::nullopt;
  Sieve weights = weights_of(ordering);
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

Sieve sieve_at(const abi::Ordering& ordering, abi::Score bar) {
  Sieve sieve = weights_of(ordering);
  sieve.threshold = -1;
  if (bar.denominator == 0 || !fits(bar.numerator) || !fits(bar.denominator)) {
    sieve.first_weight = sieve.second_weight = 0;
  } else if (ordering.formula != abi::Formula::ratio) {
    sieve.threshold += static_cast<std::int64_t>(bar.numerator);
  } else {
    sieve.first_weight *= static_cast<std::int64_t>(bar.denominator);
    sieve.second_weight = static_cast<std::int64_t>(-bar.numerator);
    sieve.passes_negative_second = true;
  }
  return sieve;
}

Int128 excess_of(const Sieve& sieve, const abi::TallyView& tally, std::size_t row) {
  const abi::Wide first = tally.columns[sieve.first].values.wide(row);
  const abi::Wide second = tally.columns[sieve.second].values.wide(row);
  if ((first.carry | second.carry) == 0 && !(sieve.passes_negative_second && second.low < 0)) {
    return std::clamp<Int128>(weighed(sieve, first.low, second.low), 0, Sieve::kMostExcess);
  }
  const bool has_no_value = tally.columns[sieve.first].header.merge != abi::Merge::sum && sieve.first_weight != 0;
  return has_no_value ? 0 : Sieve::kMostExcess;
}

void sift(const abi::TallyView& tally, const Groups& groups, std::span<const Sieve> by_group,
          std::span<const std::uint32_t> hidden, absl::FunctionRef<void(std::uint32_t)> visit_shown) {
  if (tally.size() == 0) return;
  auto visit = [&, next = hidden.begin()](std::uint32_t row) mutable {
    while (next != hidden.end() && *next < row) ++next;
    if (next == hidden.end() || *next != row) visit_shown(row);
  };
  const Sieve like = by_group.front();
  const abi::Ints& firsts = tally.columns[like.first].values;
  const abi::Ints& seconds = tally.columns[like.second].values;
  const auto size = static_cast<std::uint32_t>(tally.size());
  const auto differs = [&](const Sieve& sieve) { return sieve.first != like.first || sieve.second != like.second; };
  if (std::max(firsts.width(), seconds.width()) > sizeof(std::int64_t) || std::ranges::any_of(by_group, differs)) {
    for (std::uint32_t row = 0; row < size; ++row) visit(row);
    return;
  }
  // Each block is weighed without a branch, by the sieves as they were before it.
  std::array<std::uint32_t, kBlockRows> passed;
  for (std::uint32_t begin = 0; begin < size; begin += kBlockRows) {
    const std::uint32_t rows = std::min(kBlockRows, size - begin);
    if (groups.size() == 1) {
      const Sieve& sieve = by_group.front();
      const Weights weights{static_cast<double>(sieve.first_weight), static_cast<double>(sieve.second_weight),
                            static_cast<double>(sieve.threshold), sieve.passes_negative_second ? 0 : -0x1p64};
      for (std::uint64_t likely = may_outweigh(weights, firsts, seconds, begin, rows); likely != 0;
           likely &= likely - 1)
        visit(begin + std::countr_zero(likely));
      continue;
    }
    const auto first = load(firsts, begin, rows);
    const auto second = load(seconds, begin, rows);
    std::size_t count = 0;
    for (std::uint32_t i = 0; i < rows; ++i) {
      const Sieve& sieve = by_group[groups.of(begin + i)];
      passed[count] = begin + i;
      count += int{weighed(sieve, first[i], second[i]) > 0} | (int{sieve.passes_negative_second} & int{second[i] < 0});
    }
    for (const std::uint32_t row : std::span(passed).first(count)) visit(row);
  }
}

}  // namespace th
