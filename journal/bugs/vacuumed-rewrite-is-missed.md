# A follower keeps the rows of a Delta file that was rewritten and vacuumed while it was down

**Status:** Fixed in part: for local files that were loaded under their paths.

**Found by:** a tester of the loading fixes, with delta-rs, and by reading the fix of [a Delta table's appends](follower-stops-at-a-delta-append.md).

**How it showed:** The follower became current with the rows of both the old file and the new one. So it does before the vacuum with `--live-files`, which its refusal offers.

**Cause:** Only the files that are still in the folder are checked against the log.

**Fix:** Before a new file of a local Delta table is sent, the records of that folder are checked against the log too. Rows with keys cannot be doubled, so they stop only a follower without `--live-files`.

**Test:** `test_a_follower_notices_a_rewrite_whose_old_file_is_gone`, `test_a_load_doubles_no_rewritten_row`.

**Cost:** All records are listed for each batch of such files. A removal shows only once a new file comes. Tables in S3, and sources under another name, are not checked.

No fix has been tried for those. `test_a_rewrite_of_a_source_with_another_name_is_noticed` is expected to fail.
