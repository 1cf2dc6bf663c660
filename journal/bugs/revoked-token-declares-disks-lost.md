# A revoked token could declare lost the disks that knew of its revocation

**Status:** Fixed

**Found by:** a review of the guarantees, which had been worded to allow it.

**How it showed:** Node 3 missed an admin's removal. With nodes 1 and 2 on empty folders, that admin's `declare-lost 1 2` succeeded.

**Cause:** No surviving disk can tell whether the token was revoked, and the token was all that a rescue asked for.

**Fix:** Unless a lease or the catalog's leader vouches for the token, a declaration also needs the token of the nodes' secret. Whoever has that can pose as a node anyway. It needs no level.

**Test:** `test_a_revoked_token_declares_no_disk_lost` in `tests/access/test_revocations_that_a_node_missed.py`.

**Cost:** A rescue by `--url` needs `--secret-file`, and the refusal says so.
