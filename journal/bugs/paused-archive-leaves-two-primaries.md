# A paused archive leaves two primaries

**Status:** Open

**Found by:** the tester of the fixes of the standby.

**How it showed:** After `folder adopt --original-is-gone` on all nodes, a plain `promote` succeeded with 0 of 100 rows, and both clusters took writes.

**Cause:** A cluster that may be a copy neither writes the archive nor looks for a mark, so it passes for dead.

**Fix:** None. Run `archive start` before a planned switch.

**Test:** `test_a_paused_archive_leaves_one_primary` in `tests/archive/test_bad_links.py` is expected to fail.

**Cost:** None.

**What failed:** Weighed, not built: a mark of the pause, but a copy must never write its original's archive; to obey the standby's mark, but that would stop a true copy for good; to refuse an old head, but every dead primary leaves one.
