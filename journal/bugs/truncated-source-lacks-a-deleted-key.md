# A new row with a once deleted key was left out after `TRUNCATE`

**Status:** Fixed in part, before any release had it. Open for a change that comes with one of columns or options.

**Found by:** the tester of the fixes of loads.

**How it showed:** A client deleted row 2. The source was truncated and reloaded, and another person's row 2 never came.

**Cause:** A truncation starts a copy whose snapshot is past the inserts, and that copy left out all deleted keys.

**Fix:** If the table has a new file, the copy reads the log up to its snapshot. After a truncation of the whole table it takes all rows. For any other change that only a copy sees, a delete keeps a hash of the row's values, and a row with other values comes back.

That holds only if the copy reads its source as the stored rows were read. The follower vouches for its options and the source's columns, and the hash covers the table's columns. Any other copy clears the hash, and the next one sets it again.

**Test:** `test_a_row_that_is_inserted_after_a_truncation_comes`, `test_a_delta_row_with_other_values_comes`, `test_a_change_that_only_a_copy_sees_brings_its_row_back`, `test_another_reading_of_a_delta_row_is_no_change`. `test_a_change_that_comes_with_a_migration_brings_its_row_back` is expected to fail.

**Cost:** A copy after a new file takes one more connection for replication for a moment, and reads the unread log. A delete in a mirror reads all columns of its rows, and 32 bits of their hash stay for ever. A key of a million rows with nine columns took 1.5 s, against 0.5 s, in one run each on a busy machine. A Delta job that rewrites a column in every row now brings deleted rows back, as such an `UPDATE` in PostgreSQL does.

**What failed:** On paper, a hash of the values alone: any change of columns alters it, so the copy after `ALTER TABLE` would bring erased rows back. So would a hash that a copy with other options sets, if that copy is abandoned.

**What is left:** A change that only one of those two copies sees leaves the row out until `--copy-again`.
