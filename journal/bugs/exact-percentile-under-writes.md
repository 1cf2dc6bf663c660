# The exact percentile of the payments example was wrong while rows arrived

**Status:** Fixed

**Found by:** the `sdk` tester, at b4b186c

**How it showed:** 585 of 848 medians were off by a row.

**Cause:** The second round applied the first's rank to its own snapshot.

**Fix:** It counts all rows and those below the bracket itself, and answers `409` if the percentile has left the bracket.

**Test:** `test_the_exact_percentile_takes_its_rank_from_its_own_rows` in `tests/sdk/test_service_checks.py`.

**Cost:** The second round reads the whole period.
