# Quantiles, `TH_FIELDS` and JSON names lost values

**Status:** Fixed

**Found by:** the `sdk` and `usage` testers, at b4b186c

**How it showed:** `quantile(50)` gave the maximum, infinities were dropped, a small member that `TH_FIELDS` omitted became 0, and objects had one name twice.

**Cause:** None of these was checked, and the guard of `TH_FIELDS` only weighed the struct.

**Fix:** A fraction outside 0 to 1, a repeated name and a year that cannot be printed end the call. Infinities and NaN have buckets. Quantiles of times, and a list of fields that misses or repeats a member, do not compile.

**Test:** `sdk/test/doors_test.cc`.

**Cost:** Services must be built again.
