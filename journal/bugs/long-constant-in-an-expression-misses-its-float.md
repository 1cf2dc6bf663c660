# A long constant inside an expression misses its float

**Status:** Fixed.

**Found by:** a tester of the fixes.

**How it showed:** With x = 0.1291863746695706 stored in `v`, `v = x` counted 1, but `v = cast(x as double)`, `v - x = 0` and
`v = case when id = 1 then x else v end` counted 0.

**Cause:** `to_real` divided in long double, and so rounded twice. It did so for decimal columns too.

**Fix:** It shares `nearest_real` with the comparison of a bare constant. Constants get that at once. Decimal columns get it from level 2 on,
since hosts of two releases would otherwise split one group in two.

**Test:** `test_a_long_constant_keeps_its_value_in_an_expression`, `test_a_long_decimal_equals_the_float_of_its_digits`.

**Cost:** A decimal with more than 53 bits of digits takes a long division to become a float. That was not timed.
