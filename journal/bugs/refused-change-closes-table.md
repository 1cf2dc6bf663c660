# A drop or a shorter retention that could not be made stopped all writes to its table

**Status:** Fixed

**Found by:** the catalog fix tester, in the fix of [the late drop](late-drop-erases-later-rows.md)

**How it showed:** One partition had lost its majority. During `table put` with a retention, 148 of 149 writes to a healthy partition got `503 table_closing`.

**Cause:** The change closed the table, and then waited its whole 20 s for the silent nodes. Each retry closed it anew.

**Fix:** The change first commits an entry without effect in every partition, and closes the table only once all have answered. A partition that
fails in the moment between the two rounds still keeps the table closed until it is back, for 20 s at most.

**Test:** `tests/writes/test_closed_tables.py`, `LateChanges.ADropThatCannotReachAPartitionNeverClosesItsTable`

**Cost:** One more commit in every partition for each such try.

**What failed:** In release 0.3.0 the catalog's leader withdrew the intent when a sweep missed most nodes of a partition. Each try still closed the table for about a second.
