# A new row with a once deleted key was left out after `TRUNCATE`

**Status:** Fixed in part, before any release had it. Open for a change that PostgreSQL's log lacks.

**Found by:** the tester of the fixes of loads.

**How it showed:** A client deleted row 2. The source was truncated and reloaded, and another person's row 2 never came.

**Cause:** A truncation starts a copy whose snapshot is past the inserts, and that copy left out all deleted keys.

**Fix:** A copy of PostgreSQL reads the old slot up to its snapshot. After a truncation of the whole table it takes all rows. Otherwise it erases each changed key in the empty stage, which forgets that key's delete, as the stream would have.

A copy of a Delta table compares the source with itself. For the new files of which the stage has left rows out, it hashes the rows in memory, strikes out those of the files that the mirror's version had, and sends the rest again to see whether one is left out. Then it stops.
Columns that the source has added, dropped or retyped do not count.

**Test:** `test_a_row_that_is_inserted_after_a_truncation_comes`, `test_a_change_that_a_copy_overtakes_lets_its_row_in`, `test_a_delta_row_with_other_values_stops_the_mirror`, `test_a_vacuum_hides_no_change_of_a_deleted_row`, and as a control `test_changes_of_its_neighbours_leave_it_out`.

**Cost:** A delete in a mirror also writes one mark. After that, each unasked copy of PostgreSQL takes one more connection for replication, and sends one erase for each change of the unread log. One of a Delta table that leaves rows out of new files reads the removed files too, and sends those files' changed rows twice.
A mirror whose source keeps changing an erased row stops until the row is deleted there.

**What failed:** A delete kept 32 bits of a hash of the row's values, and a copy that seemed to read its source alike brought back a row with other values. That [brought erased rows back](delta-schema-brings-erased-rows-back.md), outlasted a purge, and made a delete of a million rows take 1.5 s instead of 0.5 s. It was undone.

To erase the backlog's keys in every copy doubled its work where nobody had deleted a row, which `test_a_copy_makes_way_for_the_next_step_of_a_migration` showed.

To skip all commits up to the witness missed a transaction that had been read and dropped. They are skipped only if a partition is ahead of the record.

To let a changed Delta row in, as PostgreSQL's log does, was rejected: a nightly overwrite with a column for its time would bring every erased person back. So the expected failure that asked for that row now asks for a stop.

**What is left:** After a lost slot, or a change in a detached partition, PostgreSQL has neither a log nor the old rows, and the key stays out until `--copy-again`. To stop whenever such a copy leaves a row out would stop each `VACUUM FULL` without a spare slot. Nor does a copy read keys from the log after a key column was renamed, as another column may have had that name. `test_a_change_that_no_log_has_lets_its_row_in` and `test_a_change_before_the_renaming_of_a_key_lets_its_row_in` are expected to fail.
