# An insert into a table that was replaced in a backup's first moment goes into its successor when it is sent again

**Status:** Fixed in 0.7.0: [a backup is one cut, and an archive replaces sending again](../archive.md). The rest of this page is about 0.6.0.

**Found by:** the `operator` tester, at d7bdfce.

**How it showed:** Between the command's start and its holds, a row was inserted, and the table was dropped and made again. Sent again after the restore, the insert ran in the new table, while the drop and the creation replayed. The dropped row was back.

**Cause:** The key of a write belongs to its table, and ends with it. The keys of changes do not.

**Fix:** If a table was replaced between the command's look at the catalog and its holds, the backup looks again and starts anew, and `restore` prints its start to the microsecond. The replacement then lies before that time, and is not to be sent again. After six such starts it goes on, so a table that is replaced within each of seven is still caught. So is an operator who sends again from too early; step 5 of the restore says what to do.

**What failed:** Starting anew each time would let a scratch table stop every backup. Dating the start on the node would lose writes if its clock is ahead. Saving the catalog without the drop's key would run the drop again, but a replace or delete that was caught in the new table then gets `422 earlier_table`, and is lost. A key that outlives its table would swallow the insert of one who makes a table again and refills it under the same keys, and a restored cluster cannot tell that insert from this one.

**Test:** `test_rows_of_a_table_that_was_dropped_in_the_first_moment_of_a_backup_stay_gone[holds]` in `tests/backups/test_first_moment_of_a_backup.py` sends again from too early, and is expected to fail. The two tests `test_the_start_that_restore_prints_follows_…` show the fix.

**Cost:** At most six more rounds of holds, and about a second.

**What cannot be fixed:** A backup has the keyed insert, drop and creation behind it, and the restored cluster gets those three requests again. They may be the first ones, sent again from too early, and the row must not stay. Or a client refilled the new table under its old key after the backup, and late repeats of the drop and the creation followed, and the row must stay. The backup and the requests are the same.
