# A decimal parameter or a long constant became a float

**Status:** Fixed

**Found by:** the SQL tester, at 13bb2623.

**How it showed:** `Decimal('1E-8')` made a total a float, and two integers of 37 digits were equal.

**Cause:** Whatever could not be read as exact was read as a float.

**Fix:** Only an exponent in the statement's own text makes a float. A typed parameter or a quoted number is written out, and over 36 digits are refused.

**Test:** `test_a_decimal_parameter_with_an_exponent_is_exact` and `tests/query/statements/travelling_quotients.test`.

**Cost:** A longer constant needs `e0` or a cast to `float8`.
