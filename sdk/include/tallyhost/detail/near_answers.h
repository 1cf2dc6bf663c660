#pragma once

// Tells an answer that a microsecond more in a span moves only in its last digits, as it does a rate, from one that it
// changes. See fine_times.h.

#include <algorithm>
#include <cmath>
#include <string_view>

namespace tallyhost::detail {

struct WrittenNumber {
  std::string_view text;
  double value = 0;  // Without its sign, and not rounded exactly.
  bool whole = true;
};

// Consumes a number such as 12, 1.5 or 1e-07, which starts with a digit.
[[gnu::noinline]] inline WrittenNumber take_number(std::string_view& text) {
  std::size_t at = 0;
  const auto is_digit = [&](std::size_t place) {
    return place < text.size() && text[place] >= '0' && text[place] <= '9';
  };
  const auto take = [&](std::string_view mark) {
    const bool found = text.substr(at).starts_with(mark) && is_digit(at + mark.size());
    if (found) at += mark.size();
    return found;
  };
  WrittenNumber number;
  for (; is_digit(at); ++at) number.value = number.value * 10 + (text[at] - '0');
  if (take(".")) {
    number.whole = false;
    for (double unit = 0.1; is_digit(at); ++at, unit /= 10) number.value += unit * (text[at] - '0');
  }
  if (const bool small = take("e-"); small || take("e+")) {
    constexpr int kBeyondDoubles = 400;
    number.whole = false;
    int exponent = 0;
    for (; is_digit(at); ++at) exponent = std::min(exponent * 10 + (text[at] - '0'), kBeyondDoubles);
    for (; exponent > 0; --exponent) number.value *= small ? 0.1 : 10;
  }
  number.text = text.substr(0, at);
  text.remove_prefix(at);
  return number;
}

// Whether the texts are the same but for numbers that agree to a millionth, which is what a microsecond is of a second.
// Two whole numbers must be equal.
[[gnu::noinline]] inline bool are_near(std::string_view a, std::string_view b) {
  constexpr double kTolerance = 1e-6;
  while (!a.empty() && !b.empty()) {
    if (std::min(a.front(), b.front()) >= '0' && std::max(a.front(), b.front()) <= '9') {
      const WrittenNumber x = take_number(a);
      const WrittenNumber y = take_number(b);
      const bool near = !(x.whole && y.whole) && std::abs(x.value - y.value) <= kTolerance * x.value;
      if (x.text != y.text && !near) return false;
    } else {
      if (a.front() != b.front()) return false;
      a.remove_prefix(1);
      b.remove_prefix(1);
    }
  }
  return a.empty() && b.empty();
}

}  // namespace tallyhost::detail
