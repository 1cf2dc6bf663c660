# Quartiles of few values in many groups are never found

**Status:** Fixed

**Found by:** the SQL tester.

**How it showed:** Three fractions of five different floats in 900 groups got `422 plans`, and nine fractions of many values `422 partial_bytes`.

**Cause:** `Search::split` never learnt that a bucket has only one value. With over 16,000 segments it sent all values, whether they fitted or not.

**Fix:** From the third round on, hosts send each bucket's least and greatest value. All values are sent only if they are sure to fit, or beyond 100,000 segments.

**Test:** `tests/query/test_percentiles.py`.

**Cost:** Two more measures in late rounds, and plans of up to 2.4 MB.
