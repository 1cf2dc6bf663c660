# A division by `-0.0` gave the infinity of the other sign

**Status:** Fixed.

**Found by:** the SQL tester.

**How it showed:** `amount / f < 0` counted other rows than in DuckDB. The tester also found that `qty = '1.5'` and `x::numeric` keep digits
which DuckDB drops.

**Cause:** Floats were held as integers in which both zeros are one.

**Fix:** Operations keep the sign, and whatever compares, groups or prints drops it. A division heeds it only if its term says so, which the
planner does from level 2. A new hash mark would have failed all queries between nodes of two releases. The other two differences are the
more exact, so they stay, and the manual names them.

**Test:** `test_a_division_heeds_the_sign_of_zero`, which fails against 0.7.0, and `test_both_zeros_are_equal`.
The tester's script was run without its two cases that the manual now names, as it says to do.

**Cost:** It holds only after `upgrade finish`. Queries that divide or negate floats, or take their `abs`, make their slices again. The
added comparison for each float was not measured.
