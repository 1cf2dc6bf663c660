# A file passes for a grown one if the stored row at which it parts from another was updated or deleted

**Status:** Fixed in part

**Found by:** the author of [the check of sources](../sources-of-rows.md)

**How it showed:** After an update of one file's third row, another file with the same first two rows adds only its third.

**Cause:** Only a row's own values link its digest to that of the row before.

**Fix:** A [claim](../sources-of-rows.md#claims) beside the first row names the file's end, and no update changes it. Files of earlier releases have none, and
neither has one whose first row is gone. For those, refusing whenever some row at that number has no known predecessor would refuse grown files in any table with keyed
bodies, updates or expiry, and the advised `source` would double them.

**Test:** `tests/test_sources.py`, `test_a_fork_is_seen_after_its_row_was_updated`; `tests/test_source_claims.py`, `test_a_changed_row_lets_no_other_file_add_or_delete`
and `test_the_first_piece_speaks_for_the_whole_file`. `test_a_fork_at_an_updated_row_is_seen_without_a_claim` is expected to fail.

**Cost:** Deleting a file's last rows by their keys no longer lets a corrected file in. The old file must be deleted whole.
