# Keyed inserts from during a backup of b4b186c double when they are sent again after its restore

**Status:** Open

**Found by:** the `upgrade` tester, at c1e4fcb

**How it showed:** 40 keyed inserts into a table without a key, sent again under the same keys, gave 45 rows.

**Cause:** That release copied partitions at different moments, and numbered rows by their content. A repeat is numbered so only if its key's partition knows the key. If that
partition was copied before the write, the repeat counts as new, and its rows get digests from the key.

**Fix:** None was tried, for lack of time. One that should work: the restore of such a backup reads its write ids, and adds the missing claim for each, in the partition that the id
selects. Asking the rows' partitions for the old id instead would cost every keyed insert a second reading and a round of commits.

**Test:** `test_writes_from_during_an_old_backup_can_be_sent_again` in `tests/test_old_keys.py`, expected to fail

**Cost:** None.
