# A new row with a once deleted key was left out after `TRUNCATE`

**Status:** Fixed for PostgreSQL before any release had it. Open for Delta tables.

**Found by:** the tester of the fixes of loads.

**How it showed:** A client deleted row 2. The source was truncated and reloaded, and another person's row 2 never came.

**Cause:** A truncation starts a copy whose snapshot is past the inserts, and that copy left out all deleted keys.

**Fix:** If the table has a new file, the copy reads the log up to its snapshot. After a truncation of the whole table it takes all rows.

**Test:** `test_a_row_that_is_inserted_after_a_truncation_comes`. `test_a_delta_row_with_other_values_comes` is expected to fail.

**Cost:** Such a copy takes one more connection for replication for a moment, and reads the unread log.

**What failed:** A delete kept 32 bits of a hash of the row's values, and a copy that seemed to read its source alike brought back a row with other values. That [brought erased rows back](delta-schema-brings-erased-rows-back.md), outlasted a purge, and made a delete of a million rows take 1.5 s instead of 0.5 s. It was undone.

**What is left:** An update or overwrite of a Delta table, and a change in PostgreSQL that a copy overtakes, as after the truncation of one partition, leave the row out until `--copy-again`.
