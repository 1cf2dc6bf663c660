# One function of long lists ran on for minutes

**Status:** Fixed

**Found by:** the SQL tester, at 13bb2623.

**How it showed:** `&&` of two arrays of 200,000 ids kept both cores busy long after its deadline.

**Cause:** It compared every pair, and was charged afterwards. `LIKE`, searches and keys of long strings had the same hole.

**Fix:** `&&` and `@>` use a set. A step is paid for before it runs, and refused above 2,000 million units. A column whose rows hold over 256 MiB of long lists is not compared.

**Test:** `test_long_arrays_are_compared_by_a_set` and `test_work_that_cannot_be_interrupted_is_refused_before_it_starts`.

**Cost:** The price is an upper bound, so some searches of long lists that would have been quick are refused. One step can still take a few seconds.
