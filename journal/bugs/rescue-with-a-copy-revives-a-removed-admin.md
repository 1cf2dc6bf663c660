# A rescue with a copy gives a removed admin its rights back

**Status:** Fixed

**Found by:** the reviewer of the archive and access fixes.

**How it showed:** Node 3 missed the removal, and node 2 was put back from an earlier copy. After `declare-lost 1`, the admin issued tokens.

**Cause:** Tokens [end](rescue-revives-a-removed-admin.md) only if most keepers are named, and an old copy passes for the disk that knew.

**Fix:** A keeper whose replica of the catalog is in doubt when it hears the declaration counts as named. A node that hears a declaration without a lease trusts no copy until that is recorded, for up to 10 s.

**Test:** `test_a_rescue_with_a_copy_revives_no_removed_admin` in `tests/access/test_revocations_that_a_node_missed.py`.

**Cost:** A field of level 2. A rebooted disk cannot be told from a copy, so the tokens also end after a power cut that costs one disk of three, unless `--keep-tokens` is given.
