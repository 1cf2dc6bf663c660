# An empty disk vouched for a revoked token

**Status:** Fixed

**Found by:** the reviewer of the archive and access fixes.

**How it showed:** With one node started empty and one stopped, a removed principal read the status and metrics of the third.

**Cause:** Any answer counted towards [half of the nodes](revoked-token-reads-the-status.md).

**Fix:** Only disks that the catalog names count. New ones still count for `declare-lost`, which could not work otherwise.

**Test:** `test_an_empty_disk_vouches_for_no_token` in `tests/access/test_revocations_that_a_node_missed.py`.

**Cost:** While fewer than half of the nodes run on their known disks, `status` needs `--secret-file`.
