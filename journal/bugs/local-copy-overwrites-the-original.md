# Starting a copy of a local cluster on other ports overwrites the original

**Status:** Fixed

**Found by:** the operations tester, at b4b186c

**How it showed:** The original took the copy's catalog and lost its tables.

**Cause:** The copy had the original's secret and addresses, and its node took the place of a stopped one.

**Until 0.6.0:** A local cluster gets a new secret when it starts in another folder or on other ports. Clones of real machines keep their secret, and are not covered by this.

A clone of a running node finds its twin, and stops. A clone of a stopped node has that node's folder and secret at a new address, which is exactly how a node is moved to another machine, or comes back with another address. It joins the original,
and what is sent to it is done there. Nothing but the operator's intent differs, so no node can tell the two apart. The secret is how that intent is stated. Asking for consent at each new address would keep down every node whose address changes by itself.

**Fix:** A folder [belongs to one machine and path](../waiting-for-the-operator.md#a-folder-has-a-home), so a clone exits. One that keeps the machine id, the path and the secret is outside the assumptions.

**Test:** `tests/disks/test_copied_folders.py`, `test_a_copy_cannot_prove_itself_to_the_originals_nodes` and `test_what_is_done_through_clones_does_not_reach_the_original`.

**Cost:** A node that was joined by hand needs the new secret.
