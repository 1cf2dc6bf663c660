# A proposed schema changes values, or does not hold the rows

**Status:** Fixed

**Found by:** the `clients` tester, the `usage` tester and the `loading` tester, at b4b186c

**How it showed:** `12,47` became a fraction, `4000.1` and `4000.10` merged, `01067` took a Parquet file's type, and a first file was
skipped.

**Cause:** Columns and files were judged one by one.

**Fix:** Such columns stay text. A declared type holds only if all files declare it. What no table can hold is refused.

**Test:** `tests/loading/test_misreadings.py`, the three tests of proposals

**Cost:** Amounts that are written both as `1.5` and `1.50` are proposed as text. Only a column's first 4,096 fractions are compared.
