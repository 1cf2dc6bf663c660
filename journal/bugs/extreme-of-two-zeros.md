# `least` and `greatest` gave the other zero than DuckDB

**Status:** Fixed.

**Found by:** the reviewer of the core's fixes.

**How it showed:** With `f` at `-0.0`, `where 1 / greatest(0, f) > 0` counted no row, and DuckDB one.

**Cause:** They took the last of equal arguments, which shows since [zeros keep their sign](division-by-a-negative-zero.md).

**Fix:** Of equal floats they take the first.

**Test:** `test_the_first_of_equal_zeros_is_the_extreme`, which failed before the fix.

**Cost:** Queries with these functions of floats make their slices again.
