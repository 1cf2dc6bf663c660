#pragma once

#include <compare>
#include <optional>

#include "query/run/ratio.h"

namespace th::query {

// A number that is no further from `value` than `error`. That is zero unless a fraction has grown too long and was cut.
// Whatever the lost digits could change has no result. So of 2.5 +- 1e-30, there is a floor but no nearest integer.
//
// Two that have the same value and the same error count as one number, as their packed texts do.
struct Estimate {
  Ratio<Long> value;
  double error = 0;
};

// With about so many bits, on a grid that depends only on its size. So equal numbers that were computed in two ways
// mostly become one estimate.
Estimate cut(const Estimate& a, int bits);

// From Op::add to Op::remainder. A division by zero has no denominator.
std::optional<Estimate> combined(Op op, const Estimate& a, const Estimate& b);
std::optional<Ratio<Long>> rounded(const Estimate& a, Rounding rounding, const Long& unit);
std::optional<std::strong_ordering> compare(const Estimate& a, const Estimate& b);
// Whether the float of its value is good to the last digit, or zero.
bool has_float(const Estimate& a);

// The packed value, and then any error.
void append_packed(std::string& out, const Estimate& a);
// Safe on any bytes.
std::optional<Estimate> unpack_estimate(std::string_view text);
bool has_error(std::string_view packed);

}  // namespace th::query
