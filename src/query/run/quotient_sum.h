#pragma once

#include <memory>
#include <span>
#include <string>

#include "query/run/cells.h"

namespace th::query {

// Adds up packed quotients. The sum is exact unless its fraction grows long, as it does with many divisors. It is then
// an Estimate of over 30 digits. One thread.
class QuotientSum {
 public:
  // Of adding a value, or of packing the sum, in a Work's cells.
  static constexpr std::uint64_t kCellsOfAStep = 100;

  QuotientSum();
  ~QuotientSum();

  // Safe on any bytes. A negative weight takes the value out again.
  void add(std::string_view packed, Int128 weight);
  // Gives its flags, and appends nothing if it has one. The sum of no values is null.
  std::uint8_t append_packed(std::string& out) const;

 private:
  struct Total;

  std::unique_ptr<Total> total_;
  std::int64_t values_ = 0;
};

// The same from the sums of the quotients' floats and of their Function::quotient_rest. `size` is at least the sum of
// their sizes, and negated if all have the usual denominator. False if it is beyond the range of a fraction.
bool append_sum_of_floats(std::string& out, std::span<const Int128> limbs, double rests, double size);

}  // namespace th::query
