# Python's `delete_rows` passed over the rows that `insert` had stored

**Status:** Fixed

**Found by:** the loading fix tester, in the fix of [files that start alike](../sources-of-rows.md)

**How it showed:** In a table without a key, an insert, its deletion and its correction left both versions, with no error. Also, an insert of
a generator that was rightly empty raised an error.

**Cause:** Keyed inserts are numbered by their key, and deletions by content. The client dropped the count of missing rows. It took every
empty iterator under a key for a used one.

**Fix:** A node refuses a deletion by content that has no `source` and finds no row, so released clients get an error too. The client raises
one if any such row is missing, or all were kept. It refuses an empty iterator only under the key of a write that used one up in this
process and failed.

**Test:** `tests/loading/test_sources.py`, `test_a_deletion_by_content_does_not_pass_over_keyed_rows_in_silence`

**Cost:** Such a program must be changed: it deletes what `rows()` returns, or inserts with `source=""`. Deleting a file twice is now `409`,
unless `source` is given.
