# A write whose key was used anew after the backup only replays after a restore

**Status:** Open.

**Found by:** the `operator` tester, at d7bdfce.

**How it showed:** A keyed deletion ran before a backup. After `result_retention` its key was forgotten, and the same request under the same key deleted a later row. Sent again after the restore it replayed, and that row stayed.

**Cause:** Keys do not age in a backup.

**Fix:** None was tried. The request has the same bytes as a repeat of the first, which must replay, so no node can tell them apart. Ageing keys by the backup's age would instead run again every write that is sent from a little before the backup, and would let a wrong clock shorten their retention.

**Test:** `test_a_deletion_under_a_key_that_had_been_forgotten_is_sent_again` in `tests/test_keys_used_anew_after_a_backup.py` is expected to fail. It takes 70 s, as a key lasts for at least a minute.

**Cost:** None.
