# A percentile of quotients, and a top by their extreme, go by floats

**Status:** Open

**Found by:** the fixer of travelling quotients.

**How it showed:** With values near 1.8e18 and a divisor that is not constant, `percentile_disc` of a table's rows loses digits, and `ORDER BY max(a / b) DESC LIMIT 1` takes a tie.

**Cause:** Hosts bucket and rank numbers of 64 bits. A sum of such quotients is one of floats too, as its exact denominator has no bound.

**Fix:** None yet. The last round of a percentile, or of a top, could send the packed values of the floats that tie.

**Test:** Two expected failures in `test_statement_forms.py`.

**Cost:** None.

**What failed:** Sending all packed values is exact, but refuses large tables that are answered rightly today.
