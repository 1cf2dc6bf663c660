# A percentile's fraction was rounded to nine digits

**Status:** Fixed

**Found by:** the SQL tester, at 13bb2623.

**How it showed:** `percentile_disc(2.0 / 3)` of six rows took the fifth.

**Cause:** The fraction was kept as nine digits.

**Fix:** It is a ratio. A float stands for the simplest ratio that it is nearest to.

**Test:** `tests/query/statements/travelling_quotients.test`.

**Cost:** None.

**What failed:** A float's printed digits would not do: five sixths prints as 0.8333333333333334, which takes the sixth of six rows, where PostgreSQL takes the fifth.
