# A percentile of quotients, and a top by their extreme, go by floats

**Status:** Fixed

**Found by:** the author of travelling quotients.

**How it showed:** With values near 1.8e18 and a divisor that is not constant, `percentile_disc` of a table's rows loses digits, and `ORDER BY max(a / b) DESC LIMIT 1` took a tie.

**Cause:** Hosts bucket and rank numbers of 64 bits.

**Fix:** A top still goes by floats, with one more group. If some of those tie, a scan tells whether any such float stands for two quotients, and only then are all groups compared exactly (`plan/extremes`).
A percentile is still sought by floats, and one more round sends the exact quotients that have a float which was found.

**Test:** `tests/query/statements/tops_of_quotients.test`, `test_a_percentile_of_quotients_is_exact` and `test_a_percentile_of_many_quotients_is_exact_among_equal_floats`.

**Cost:** A scan for a top with ties. One whose floats hide a difference, or that has windows, `DISTINCT` or 50,000 rows, is not cut by hosts, and may be refused for its size. A median of a million quotients takes 340-470 ms of CPU for 80-90.

**What failed:** Sending all packed values is exact, but refuses large tables that are answered rightly today. Sending in every round those at each bucket's least float saves a scan, but met the cap where many quotients share few floats.
