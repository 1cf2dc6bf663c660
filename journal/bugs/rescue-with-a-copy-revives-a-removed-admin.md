# A rescue with a copy gives a removed admin its rights back

**Status:** Open

**Found by:** the reviewer of the archive and access fixes.

**How it showed:** Node 3 missed the removal, and node 2 was put back from an earlier copy. After `declare-lost 1`, the admin issued tokens.

**Cause:** Tokens [end](rescue-revives-a-removed-admin.md) only if most keepers are named, and an old copy passes for the disk that knew.

**Fix:** None yet. Ending them whenever the catalog waits for the named disk would do, but would also end all tokens after a power cut that costs one disk.

**Test:** `test_a_rescue_with_a_copy_revives_no_removed_admin` in `tests/access/test_revocations_that_a_node_missed.py`, expected to fail.

**Cost:** None.
