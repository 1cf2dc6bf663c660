# Damage in a block that only a backup held took an only replica out of service

**Status:** Fixed.

**Found by:** reading the code of [the holds](../backup-holds.md), at d7bdfce.

**How it showed:** A table was dropped during a backup, and its block was damaged. The partition then served none of its other tables until a restart.

**Cause:** A bad file that a reader of a snapshot reports marks the replica as damaged, and it waits for a peer's copy.

**Fix:** The replica of a group with one voter only logs the damage, if its present state does not use that block. The backup fails. A replica with peers is still repaired from them, which lets the backup finish.

**Test:** `test_damage_in_a_block_that_only_a_backup_holds_leaves_an_only_replica_serving` in `tests/backups/test_holds_under_faults.py`.

**Cost:** None.
