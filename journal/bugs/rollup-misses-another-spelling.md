# ROLLUP missed another spelling of its key

**Status:** Fixed

**Found by:** the tester of the fixes of SQL. It was never released.

**How it showed:** After `ROLLUP (ts, extract('day' from ts))`, `extract(day from ts)` had a day in the subtotal that lacks that key. `date(ts)` after `ROLLUP (ts::date)` got `400`.

**Cause:** [Keys were matched by their spelling](rollup-total-loses-its-label.md) alone.

**Fix:** An expression that is spelled like no key is compared with them as a term, in which each column has a stand-in that may be null. So `coalesce(k, 0)` still is not `k`.

**Test:** `tests/query/statements/keys_of_groups.test`.

**Cost:** Such statements take more of their 1,024 terms.

**What failed:** Terms alone would merge `k` and `floor(k)`, which are two keys. So the spelling still goes first.
