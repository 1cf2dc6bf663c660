# A sum of quotients was one of floats, and a recursion rounded its quotients

**Status:** Fixed, but for sums that agree in all their digits.

**Found by:** the author of travelling quotients.

**How it showed:** `sum(amount / n)` of 0.1 and 0.2 was 0.30000000000000004, and `round` of such a sum could be a cent off. A recursion went on with 32 digits in silence, so a chaotic one printed noise.

**Cause:** The exact denominator of a sum has no bound.

**Fix:** [Sums by divisor, and fractions that carry their error](../sums-of-quotients.md). Two sums that were cut to the same 24 or 33 digits still count as equal.

**Test:** `tests/query/test_sums_of_quotients.py`, with an expected failure for that, and one for a sum that was cut and lies at an exact half, which is refused.

**Cost:** See the table there.
