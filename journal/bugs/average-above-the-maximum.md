# An average was above the maximum

**Status:** Fixed.

**Found by:** a tester of the fixes.

**How it showed:** `having avg(d) > max(d)` had rows, and `d / 1 <> d` held for 10 of 20,001 values of `decimal(18,16)`.

**Cause:** [A conversion now rounds once](long-constant-in-an-expression-misses-its-float.md), and a division still rounded twice.

**Fix:** From level 2 on, both use `nearest_real`, which divides long integers.

**Test:** `test_a_quotient_of_long_decimals_is_the_nearest_float`.

**Cost:** Operands of more than 53 bits take a long division. That was not timed.
