# Beside one full disk, a purge never ended while writes went on

**Status:** Fixed.

**Found by:** the promise tester.

**How it showed:** It failed after a minute with "node 1 has restarted or copied a replica meanwhile".

**Cause:** A full node catches up only by a copy, and a copy voids the attempt. The next attempt chose later entries, so the node had to copy again.

**Fix:** After a copy, the purge makes another pass through the same entries, which the node now has.

**Test:** `test_a_purge_ends_beside_a_full_disk_while_writes_go_on`.

**Cost:** None.
