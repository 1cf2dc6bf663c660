# A write whose key was used anew after the backup only replays after a restore

**Status:** Fixed in 0.7.0: [a backup is one cut, and an archive replaces sending again](../archive.md). The rest of this page is about 0.6.0.

**Found by:** the `operator` tester, at d7bdfce.

**How it showed:** A keyed deletion ran before a backup. After `result_retention` its key was forgotten, and the same request under the same key deleted a later row. Sent again after the restore it replayed, and that row stayed.

**Cause:** Keys do not age in a backup.

**Fix:** None is right for both of two histories. A keyed deletion runs just before a backup. Then a row is inserted, and the deletion's bytes come again under its key. The restore is a week later.
If they came after a minute, they were a repeat and the row lives. If they came after two days, the key had been forgotten and the row was deleted. The backup, the requests and their order are the same,
so to age the keys by the backup's age would delete an acknowledged row in the first.

**Test:** `test_a_deletion_under_a_key_that_had_been_forgotten_is_sent_again` in `tests/test_keys_used_anew_after_a_backup.py` is expected to fail. It takes 70 s, as a key lasts for at least a minute.

**Cost:** None.
