# A restore ended well without its rows if its last step waited for a rescue, or if one node was declared lost

**Status:** Fixed.

**Found by:** the tester of the storage fixes, at 098f4d9.

**How it showed:** `restore` printed its success though `declare-lost` had let a partition go on from a disk that lacked the restored rows.

**Cause:** Nodes hear of a declaration before the catalog records it, so a last step that was waiting could be logged first. And only a declaration of several nodes was noted.

**Fix:** Every declaration is noted. The last step is proposed only once the catalog has a leader, and not while the node knows of a lost disk that the catalog lacks. Disks that are lost between that check and the commit, and declared within the change's deadline, count as lost just after the restore.

**Test:** `tests/rescues/test_rescues_that_a_restore_misses.py`.

**Cost:** After any `declare-lost`, a running restore must be run again.
