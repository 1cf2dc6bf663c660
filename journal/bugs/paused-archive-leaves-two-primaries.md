# A paused archive leaves two primaries

**Status:** Fixed

**Found by:** the tester of the fixes of the standby.

**How it showed:** After `folder adopt --original-is-gone` on all nodes, a plain `promote` succeeded with 0 of 100 rows, and both clusters took writes.

**Cause:** A cluster that may be a copy neither writes the archive nor looks for a mark, so it passes for dead.

**Fix:** `promote` first leaves an `inquiry` in the archive. A paused cluster reads that, and only then marks the archive as stopped, so a copy still writes nothing unasked. A primary that has kept its addresses also [answers directly](../asking-the-primary.md).

**Test:** `test_a_paused_archive_leaves_one_primary` in `tests/archive/test_bad_links.py`.

**Cost:** A paused cluster reads one object 2.5 times a second. If the original dies while a true copy runs paused, the promotion needs `--without-archive`, or `archive stop --abandon` in the copy beforehand. An answer that takes over 2 s makes the promotion wait in place of a refusal.

**What failed:** Weighed, not built: a mark of the pause, but a copy must never write its original's archive; to obey the standby's mark, but that would stop a true copy for good; to refuse an old head, but every dead primary leaves one.
