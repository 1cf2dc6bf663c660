#pragma once

#include <string>

#include "base/result.h"

namespace th {

// A number as it was written: digits * 10^exponent, exactly.
struct Numeral {
  bool negative = false;
  std::string digits;
  int exponent = 0;
  bool scientific = false;
  bool rounded = false;   // Like 1.23457E+10, as spreadsheets shorten a number.
  char decimal_mark = 0;  // The mark that the spelling shows to be the decimal one, if any.
  bool doubtful = false;  // Like 1.234: read with a decimal point, which might instead separate thousands.
};

// Removes any sign from the text, and says whether it was negative.
bool take_negative_sign(std::string_view& text);

// Takes signs (+, -, U+2212, a trailing minus, brackets), separators of thousands, either decimal mark and exponents.
// Without a `decimal_mark`, 1,234 is refused.
Result<Numeral> parse_numeral(std::string_view text, char decimal_mark);

// The numeral times 10^scale. Refuses to drop digits unless told to round down.
Result<std::int64_t> to_scaled(const Numeral& numeral, int scale, bool round_down = false);
Result<double> to_double(const Numeral& numeral);
// Whether the nearest double, printed with as many digits or with the fewest, gives the same digits.
bool survives_double(const Numeral& numeral);

}  // namespace th
