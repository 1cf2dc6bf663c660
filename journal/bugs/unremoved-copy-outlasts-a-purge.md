# A broken copy whose removal failed keeps deleted rows through every purge

**Status:** Fixed.

**Found by:** the operator tester, at d0bcc98. 0.4.0 has it too.

**How it showed:** A node on a new disk copies a partition, and its source is killed halfway. The disk gives `EIO` for `unlink` until the copy from the other node has ended. Later, on a healthy cluster, the rows are deleted and `table purge` says "No node's files hold a row". `incoming/25/` still has a block with them, until that node restarts. It takes two faults. It breaks erasure.md (gone from the files of every node "when `tallyhost table purge` returns").

**Cause:** `SnapshotFetcher::finish` ignores the outcome of removing the staging folder ("left for the next start to remove") and clears `receiving`, which is all that the purge of 2abde03 asks. `remove_leftovers` does not look at `incoming/`.

**Fix:** A group counts as receiving until its staging folder has gone, and the removal is tried again every two seconds at least.

**Test:** `tests/erasure/test_purge_after_a_broken_copy.py`.

**Cost:** A purge fails for as long as the disk refuses the removal.
