# Filling a new column used up the source's next version

**Status:** Fixed in 0.9.0: `on_conflict=fill` keeps the version, and an answer names the rows that tie with the stored version.

**Found by:** a tester of release 0.8.0.

**How it showed:** A table with `version_by` gained a column, and its values were loaded at the rows' version 1. They were stale, and `load` advised a greater version, so they went in at 2.
The source's own change at version 2 was then dropped as stale, with status 0. A month showed 10,306 chargebacks of 11,944.

**Cause:** No write could change a row without raising its version, which belongs to the source. And a row at the stored version with other values was counted like a harmless redelivery.

**Fix:** A fill sets only the columns that are null, and never the version. A tie stays stale, but the answer counts and names it, and `load` exits with 1.

**Test:** `tests/writes/test_fills.py`, `test_a_change_with_the_stored_version_is_named`, and `PartitionModel.*` in `partition/model_test.cc`.

**Cost:** A body with ties is read a second time, to name them. The Python client of release 0.8.0 raises a `TypeError` for an answer with ties, after the write is stored.

**What is left:** A fill cannot tell a column that was never set from one that a later version has cleared. A follower prints its ties and goes on, and may not if it crashes just then.
