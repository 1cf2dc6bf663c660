# A follower keeps the rows of a Delta file that was rewritten and vacuumed while it was down

**Status:** Open.

**Found by:** a tester of the loading fixes, with delta-rs, and by reading the fix of [a Delta table's appends](follower-stops-at-a-delta-append.md).

**How it showed:** The follower became current with the rows of both the old file and the new one. So it does before the vacuum with `--live-files`, which its refusal offers.

**Cause:** Only the files that are still in the folder are checked against the log.

**Fix:** None has been tried.

**Test:** `test_a_follower_notices_a_rewrite_whose_old_file_is_gone` in `tests/loading/test_open_loading_bugs.py`, expected to fail.
