# `tallyhost test` dropped a table's second sample file

**Status:** Fixed.

**Found by:** the `clients` tester, at d7bdfce.

**How it showed:** With two files for one table, it counted the first one's rows twice and stored them once.

**Cause:** All loads had the same write id, so the partitions took the second for a repeat.

**Fix:** Each load has an id of its own.

**Test:** `tests/sdk/test_several_sample_files.py`.

**Cost:** None.
