# An interrupted rescue leaves revoked tokens working

**Status:** Open

**Found by:** the reviewer of the archive and access fixes.

**How it showed:** `declare-lost 1 2` was ended in its last second. The catalog went on, and a removed admin got `200` until the command was repeated.

**Cause:** The catalog's group goes on at the word of an open request, and the entry that ends the tokens is dropped with that request.

**Fix:** None yet. The group must keep the declaration and its author along with the change of its voters.

**Test:** `test_an_interrupted_rescue_revives_no_removed_admin` in `tests/access/test_revocations_that_a_node_missed.py`, expected to fail.

**Cost:** None.
