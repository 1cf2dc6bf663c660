# An interrupted rescue leaves revoked tokens working

**Status:** Fixed in part

**Found by:** the reviewer of the archive and access fixes.

**How it showed:** `declare-lost 1 2` was ended in its last second. The catalog went on, and a removed admin got `200` until the command was repeated.

**Cause:** The catalog's group goes on at the word of an open request, and the entry that ends the tokens is dropped with that request.

**Fix:** When such a request ends, for whatever cause, its node goes on proposing `EndTokens` for 10 s. That acts once, and declares no disk lost.

What is left: that node itself dies between the rescued group's election and the commit. The command then fails, and its repeat ends the tokens. To close that, the group would have to keep the declaration along with the change of its voters.

**Test:** `test_an_interrupted_rescue_revives_no_removed_admin` in `tests/access/test_revocations_that_a_node_missed.py`.

**Cost:** A kind of entry of level 2. The tokens also end if the named nodes return within those 10 s.
