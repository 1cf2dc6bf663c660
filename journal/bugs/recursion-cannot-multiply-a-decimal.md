# WITH RECURSIVE could not multiply a numeric

**Status:** Fixed

**Found by:** the tester of public bug reports.

**How it showed:** Compound interest from `200::numeric` got `400`.

**Cause:** A column kept the scale of its first part.

**Fix:** From level 4, a numeric without a scale that gains digits becomes an exact quotient. It prints as a float unless it is rounded.

**Test:** `tests/query/statements/sets_and_lists.test`.

**Cost:** None.
