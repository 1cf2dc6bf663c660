# After the restore of a backup of b4b186c, keyed writes that are sent again undo later ones

**Status:** Fixed.

**Found by:** the operator tester, at d0bcc98, first in a random upgrade of a busy cluster.

**How it showed:** b4b186c backs up a cluster while clients write, every write under its own key. This release restores it, and all writes since the start are sent again, in their first order and under their first keys (step 5). All get `200`. Of 40 acknowledged rows, 5 are then gone and 4 have the older of two values. If the backup also has a table without a key, 14 are gone. The rows were right before the resending. With b4b186c's own restore, and with a backup of 0.4.0, all 40 are right.
It breaks W2, B2 and D1, and "backups of every earlier release open as they are". It needs no fault, only writes during the backup, to a table *with* a key.

**Cause:** That of [the doubled inserts](old-backup-lacks-a-writes-key.md), whose fix is too narrow. b4b186c copied partitions at different moments. A repeat gets its old id only if its key's partition has the claim. If that partition was copied before the write, the write applies again, to a partition that was copied later. The next write to the same row replays if *its* claim was copied, so the earlier one wins. `find_missing_claims` adds the claims (1) only if the backup has a table that numbers its rows, and (2) only for shares whose outcome is not empty, so not for a deletion that found no row. That one then deletes the row that a later insert had made, and the insert replays.

**Fix:** The restore of every such backup adds the missing claims, also for a share that changed nothing. If such a share lies in the home of its own id, it has the same bytes as a claim whose
share is missing. Then the other id of the pair is only *reserved*: it has the write's fingerprint and no outcome. That sends a repeat on to its old id, as a claim does. If it was the id of rows instead, those still apply, and their outcome takes its place.

**What failed:** 0.5.0 left such pairs alone, since to add the other id as a write would make a repeat pass over its rows. One in as many empty deletions as there are partitions still applied again.

**Test:** `tests/upgrades/test_resending_after_an_old_backup.py`, and `RestoreSteps.AReservedIdTakesItsOwnWriteOnceAndNoOther`.

**Cost:** Every restore of a backup of a release before 0.3.0 now reads its write ids twice more. A step of a restore has a new field.
