# With a frozen node, a backup's first moment lasted seconds, and sending writes again undid some

**Status:** Fixed in 0.7.0: [a backup is one cut, and an archive replaces sending again](../archive.md). The rest of this page is about 0.6.0.

**Found by:** the lifecycle tester, at eff5589.

**How it showed:** The first node of `--url` was frozen. A write without a key and a keyed one of the same row both came after the printed start, and both were in the backup. Sent again, the first applied and the second replayed: a row was lost, an update was undone and a deleted row came back.

**Cause:** The command dated the start, and then spent two seconds on finding a node that answered.

**Fix:** It dates the start once a node has answered. The moment still lasts a round of the logs or an election, and such a pair within it needs the care that step 5 of the restore now names.

**What failed:** Backups of format 4 left out the keys of writes after the start, so that all applied again. An insert could then [conflict with its own later replacement](../backup-holds.md). And a write without a key leaves nothing by which its repeat could be known.

**Test:** `test_the_start_that_restore_prints_follows_the_search_for_a_node` in `tests/backups/test_first_moment_of_a_backup.py`. `test_a_keyed_write_that_follows_one_without_a_key_stays_in_force` there is expected to fail.

**Cost:** None.
