# A follower keeps the rows of a Delta file that was rewritten and vacuumed while it was down

**Status:** Fixed. A [mirror](../delta-mirrors.md) is copied anew after a rewrite, and no file is loaded without its table. Tests: `test_a_follower_mirrors_it_too`, `test_a_rewrite_in_s3_keeps_no_deleted_row`, `test_no_file_is_loaded_without_its_table`.

The rest describes 305858cc, where it was: fixed. For a source under another name, from level 2 on.

**Found by:** a tester of the loading fixes, with delta-rs, and by reading the fix of [a Delta table's appends](follower-stops-at-a-delta-append.md).

**How it showed:** The follower became current with the rows of both the old file and the new one. So it does before the vacuum with `--live-files`, which its refusal offers.

**Cause:** Only the files that were still in the folder were checked against the log.

**Fix:** Before a new file of a Delta table is sent, from a disk or from S3, the records of that folder are checked against the log too. A source with another name keeps its path in its record. Rows with keys cannot be doubled, so they stop only a follower without `--live-files`.

**Test:** `test_a_follower_notices_a_rewrite_whose_old_file_is_gone`, `test_a_load_doubles_no_rewritten_row`, `test_a_rewrite_in_s3_doubles_no_row`,
`test_a_rewrite_of_a_source_with_another_name_is_noticed`, `test_a_rewritten_file_may_replace_a_source_with_another_name`.

**Cost:** All records are listed for each batch of such files, and `LoadFacts` has one more field. A removal shows only once a new file comes. A role that [may not read the log](forbidden-listing-hides-a-delta-table.md) gets no check.
