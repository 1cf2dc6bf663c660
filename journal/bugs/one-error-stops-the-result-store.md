# One failed write in RocksDB stopped a node's result groups until it was restarted

**Status:** Fixed.

**Found by:** the `storage` tester, at b4b186c.

**How it showed:** After one `EIO`, `EMFILE` or `EDQUOT`, the node fetched copies of its 24 groups for ever. With one on each node, all
calls were refused.

**Cause:** RocksDB takes such an error for fatal, and refuses to resume.

**Fix:** A listener lowers it to a hard error, from which `Resume()` flushes again into new files. Errors that last needed
[more](resume-waits-for-a-lost-flush.md).

**Test:** `test_the_result_store_goes_on_after_a_failed_write`.

**Cost:** None.
