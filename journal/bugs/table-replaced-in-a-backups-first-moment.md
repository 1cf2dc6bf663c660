# An insert into a table that was replaced in a backup's first moment goes into its successor when it is sent again

**Status:** Open.

**Found by:** the `operator` tester, at d7bdfce.

**How it showed:** Between the command's start and its holds, a row was inserted, and the table was dropped and made again. Sent again after the restore, the insert ran in the new table, while the drop and the creation replayed. The dropped row was back.

**Cause:** The key of a write belongs to its table, and ends with it. The keys of changes do not.

**Fix:** None was found that is safe. Saving the catalog without the drop's key would run the drop again, but a replace or delete that was caught in the new table then gets `422 earlier_table`, and is lost. Starting anew only moves the moment, and the same happens to an operator who sends again from a little too early. It takes a write's key that outlives its table. The manual now says which time is the backup's start.

**Test:** `test_rows_of_a_table_that_was_dropped_in_the_first_moment_of_a_backup_stay_gone[holds]` in `tests/test_first_moment_of_a_backup.py` is expected to fail.

**Cost:** None.
