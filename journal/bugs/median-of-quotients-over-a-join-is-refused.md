# A median of quotients over a large join was refused

**Status:** Fixed

**Found by:** the tester of the fixes of SQL. It was never released.

**How it showed:** `median(amt / nullif(lim, 0))` over a join of 700,000 rows by the partition key got `422 partial_bytes`.

**Cause:** Only a percentile of one table took floats, by which hosts search. That hosts do a join themselves is decided later, so its exact values all travelled.

**Fix:** Such a join takes floats too, as in 0.9.0.

**Test:** `test_a_percentile_of_quotients_over_a_large_join_is_found`.

**Cost:** It shares [the ties of floats](floats-of-quotients-that-remain.md).
