# The repair of old backups ran on those of this release too

**Status:** Fixed.

**Found by:** the storage fix tester.

**How it showed:** If any table had no key, a restore doubled the room that write ids take. No release had this bug.

**Cause:** [The repair](old-backup-lacks-a-writes-key.md) knew an old backup by the lack of a field that only format 4 has.

**Fix:** It goes by the index's format number.

**Test:** `test_a_restore_adds_no_claims_to_a_backup_of_this_release`.

**Cost:** None.
