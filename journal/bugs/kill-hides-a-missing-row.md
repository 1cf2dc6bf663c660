# A kill hides a flattened row that was lost

**Status:** Fixed

**Found by:** the reviewer of the second fixes.

**How it showed:** A tombstone of one key came before another key with a placeholder. The follower was killed within a second, and the next
was current without the row. At level 1 a clean stop hides it too.

**Cause:** By the code, an unmatched patch reaches the note only with the next save, and a repeated batch does not report it again.

**Fix:** From level 2 on, a partition keeps the positions of its unmatched patches until a batch begins beyond them, and reports them again to a repeat. The follower saves its missing rows with the positions that pass them, and not one save later.
That also keeps a kill from losing their lines in `--rejects`.

**Test:** `test_a_kill_hides_no_missing_row`, and `ApplyChanges.ReportsAPatchWithoutARowWheneverItIsRepeated`.

**Cost:** A field in a partition's note of a feed. Level 1 has no place for either.
