# `load` of a Delta table stored the wrong column, or null for a partition value

**Status:** Fixed.

**Found by:** the clients tester.

**How it showed:** After a rename, a drop or with random file prefixes, the load ended with 0.

**Cause:** Only paths and deletion vectors were read from the log.

**Fix:** A file is refused if the log maps columns, or has a partition value that the path lacks.
Only JSON commits are read, so a mapping that is left only in a Parquet checkpoint is not seen.

**Test:** `tests/loading/test_delta_logs.py`, with logs written by hand.

**Cost:** Such tables must be exported to plain files first.
