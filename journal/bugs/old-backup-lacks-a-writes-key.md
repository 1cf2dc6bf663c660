# Keyed inserts from during a backup of b4b186c double when they are sent again after its restore

**Status:** Fixed

**Found by:** the `upgrade` tester, at c1e4fcb

**How it showed:** 40 keyed inserts into a table without a key, sent again under the same keys, gave 45 rows.

**Cause:** That release copied partitions at different moments, and numbered rows by their content. A repeat is numbered so only if its key's partition knows the key. If that
partition was copied before the write, the repeat counts as new, and its rows get digests from the key.

**Fix:** The restore of such a backup, if it has a table without a key, reads its write ids and adds the missing claim for each, in the partition that the id
selects. Asking the rows' partitions for the old id instead would cost every keyed insert a second reading and a round of commits.

**Test:** `test_writes_from_during_an_old_backup_can_be_sent_again` in `tests/upgrades/test_old_keys.py`

**Cost:** Such a restore reads the ids twice more, and holds about 100 bytes for each key of the backup's last day. A step of a restore has a new field.
