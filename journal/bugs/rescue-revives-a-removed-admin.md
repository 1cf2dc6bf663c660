# A rescue gives a removed admin its rights back

**Status:** Fixed

**Found by:** the known-issues tester, at 3032c238.

**How it showed:** Its token read rows after `declare-lost`.

**Cause:** The rescued catalog keeps the tokens of its old copy.

**Fix:** A confirmed revocation is on most of the catalog's keepers and on most nodes. If a declaration names most keepers, and fewer than half of all nodes answer on their known disks, its entry ends every token but its author's. A later copy of the catalog does not bring them back. `--keep-tokens` waives it, as for a restore. The survivor cannot know whether the author's own token was revoked, and the old tokens work between the rescued group's election and that entry.

**Test:** `tests/access/test_revocations_that_a_node_missed.py`.

**Cost:** After such a rescue, clients need new tokens. `DeclareLost` and the catalog each have a field of level 2, so the fix holds only after `upgrade finish`.
