# Going back to 0.7.0's follower lost rows that had been read ahead

**Status:** Fixed

**Found by:** the connectors' tester.

**How it showed:** The new follower was stopped between two moves of 20 rows with long texts. 0.7.0's then printed `The row stays absent` for each, and went on.

**Cause:** The new follower stores nothing for a row that has moved on, and reads the source at its next move. 0.7.0 takes the texts from the stored row.

**Fix:** At level 1, a remark stands before the publication's name in the note until the log has caught up with what was read. 0.7.0 finds no such
publication, and stops with that remark. A new field would make it drop the slot, and a `table` of 0 could not be told from a break.

**Test:** `test_0_7_0_finds_no_publication_while_rows_are_ahead` in `tests/upgrades/test_followers_of_two_releases.py`.

**Cost:** If a source keeps the follower reading ahead, going back needs a pause in its updates, or `--copy-again`.
