#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "partial/ordering.h"
#include "partial/protocol.h"

namespace th {

// Something that holds for the totals of every key that can still win: a weighted sum of two of its columns reaches
// `least`. Sums add up over hosts, so some host holds a large part of that, and a sieve on each host finds the key.
//
// For example, a rate of at least 8% over at least 100 rows needs `disputes - 0.04 * rows >= 4`. One of three hosts
// then has over 0.8 of that, and all three together exceed their 0.8 by at least 1.6.
class Necessity {
 public:
  // One that every key meets.
  explicit Necessity(const abi::Ordering& ordering) : weights_{.first = ordering.first, .second = ordering.first} {}
  // Of keys that score at least `bar`. Nothing if its numbers are too large to weigh.
  static std::optional<Necessity> of_score(const abi::Ordering& ordering, const abi::TallyView& like, abi::Score bar);
  // Of keys that pass the conditions, if any of those is a bound.
  static std::optional<Necessity> of_conditions(const abi::Ordering& ordering, const abi::TallyView& like);

  disclosure::Sieve sieve(std::uint32_t hosts) const;
  // What the excesses of such a key come to at least, over all those hosts.
  Int128 least_excess(std::uint32_t hosts) const;

 private:
  Necessity(disclosure::Sieve weights, Int128 least, bool adds_up)
      : weights_(weights), least_(least), shared_(adds_up && least > 0) {}

  disclosure::Sieve weights_;
  Int128 least_ = 0;
  // Hosts may reach it together. Otherwise one reaches it alone: it has the minimum or maximum, or `least` is not
  // positive, and parts that are all below it add up to less.
  bool shared_ = false;
};

// Passes the keys of one tally that score at least `bar`, and perhaps others.
disclosure::Sieve sieve_at(const abi::Ordering& ordering, abi::Score bar);

// By how much a row exceeds the threshold, or zero. The sieve's columns are dense.
Int128 excess_of(const disclosure::Sieve& sieve, const abi::TallyView& tally, std::size_t row);

// Calls `visit_shown` for each row that has an excess under its group's sieve, and perhaps for others, but never for a
// hidden one. Those ascend. It may change the sieves.
void sift(const abi::TallyView& tally, const Groups& groups, std::span<const disclosure::Sieve> by_group,
          std::span<const std::uint32_t> hidden, absl::FunctionRef<void(std::uint32_t)> visit_shown);

}  // namespace th
