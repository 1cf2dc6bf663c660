# A file passes for a grown one if the stored row at which it parts from another was updated or deleted

**Status:** Fixed in 0.7.0 by [sources](../sources.md), and tested in `tests/loading/test_sources.py`. The rest of this page is from before that.

**Found by:** the author of [the check of sources](../sources-of-rows.md)

**How it showed:** After an update of one file's third row, another file with the same first two rows adds only its third.

**Cause:** Only a row's own values link its digest to that of the row before.

**Fix:** A [claim](../sources-of-rows.md#claims) beside the first row names the file's end, and no update changes it. Files of earlier releases have none, and
neither has one whose first row is gone. For those, every stored row with the number at which the file goes on must come after a stored row, by its digest or as a row of the same keyed body. If one does not,
the load or deletion is refused until it has `same_file=true` or a `source`. The later pieces of a file are checked in this way before its first is stored.
If a file's whole first piece has gone, the node takes it for a new one. So `load` first asks for the last rows of up to 32 pieces, and has the pieces after the last stored one checked.

**What is left:** Without a claim, a fork at a *deleted* row. No fix is possible if it was the file's last. In one history an earlier release loads `coffee, coffee, tea`, and tea is deleted and purged. In another it
loads `coffee, coffee`. The table is the same, and `coffee, coffee, cake` must be refused in the first and add one row in the second. If rows follow the deleted one, they are
[like those of any file with a gap](gaps-of-another-file-stop-a-grown-file.md), and to doubt all such rows would refuse every grown file in a table with a retention.

A fork is also missed if the first piece has gone and the shared rows that are left lie between two of the rows that are asked for. That could be fixed by sending every new file twice, which has not been tried.

**Test:** `tests/test_unclaimed_files.py`; `tests/loading/test_sources.py`, `test_a_fork_is_seen_after_its_row_was_updated`; `tests/test_source_claims.py`, `test_a_changed_row_lets_no_other_file_add_or_delete`,
`test_the_first_piece_speaks_for_the_whole_file` and `test_a_fork_at_an_updated_row_is_seen_without_a_claim`. `test_a_fork_at_a_deleted_row_is_seen_without_a_claim` is expected to fail.
`tests/test_files_whose_start_has_gone.py` has the fork after a lost first piece, and its case `2200` is expected to fail.

**Cost:** Deleting a file's last rows by their keys no longer lets a corrected file in. The old file must be deleted whole. A grown file without a claim costs a second scan. It is refused needlessly if
another file's row with just that number was updated or has lost the row before it, or if one partition has about 50,000 rows with that number.
A file of several pieces costs up to 33 more small requests. For 52 MiB in ten columns, `load` took 1.3 to 1.5 s of CPU in place of 1.3, in two runs on a busy machine.
