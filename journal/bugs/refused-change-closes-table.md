# A drop or a shorter retention that could not be made stopped all writes to its table

**Status:** Fixed in part

**Found by:** the catalog fix tester, in the fix of [the late drop](late-drop-erases-later-rows.md)

**How it showed:** One partition had lost its majority. During `table put` with a retention, 148 of 149 writes to a healthy partition got `503 table_closing`.

**Cause:** The change closed the table, and then waited its whole 20 s for the silent nodes. Each retry closed it anew.

**Fix:** The catalog's leader withdraws a table's intent as soon as a sweep misses most nodes of some partition. That is safe, as a second entry
whose intent is gone only announces the change again. What is left is that each try still closes the table for a sweep, of about a second.

**Test:** `tests/test_closed_tables.py`

**Cost:** One more commit for each such try.
