# Starting a copy of a local cluster on other ports overwrites the original

**Status:** Fixed in part

**Found by:** the operations tester, at b4b186c

**How it showed:** The original took the copy's catalog and lost its tables.

**Cause:** The copy had the original's secret and addresses, and its node took the place of a stopped one.

**Fix:** A local cluster gets a new secret when it starts in another folder or on other ports. Clones of real machines keep their secret, and
are not covered by this.

**Test:** `tests/test_copied_folders.py`, `test_a_copy_cannot_prove_itself_to_the_originals_nodes`

**Cost:** A node that was joined by hand needs the new secret.
