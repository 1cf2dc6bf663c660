# A percentile of quotients, and a top by their extreme, go by floats

**Status:** Open for the percentile. The top is fixed.

**Found by:** the author of travelling quotients.

**How it showed:** With values near 1.8e18 and a divisor that is not constant, `percentile_disc` of a table's rows loses digits, and `ORDER BY max(a / b) DESC LIMIT 1` took a tie.

**Cause:** Hosts bucket and rank numbers of 64 bits. A sum of such quotients is one of floats too, as its exact denominator has no bound.

**Fix:** A top still goes by floats, with one more group. If some of those tie, a scan tells whether any such float stands for two quotients, and only then are all groups compared exactly (`plan/extremes`).
A percentile could ask the same of the float that it has found. That was not tried.

**Test:** `tests/query/statements/tops_of_quotients.test`, and an expected failure for the percentile in `test_statement_forms.py`.

**Cost:** A scan for a top with ties. One whose floats hide a difference, or that has windows, `DISTINCT` or 50,000 rows, is not cut by hosts, and may be refused for its size. Not measured.

**What failed:** Sending all packed values is exact, but refuses large tables that are answered rightly today.
