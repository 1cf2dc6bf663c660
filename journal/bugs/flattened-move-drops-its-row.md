# A flattened row with a placeholder is dropped if its key has changed

**Status:** Fixed

**Found by:** the review tester, trying to break [the fix for placeholders](debezium-placeholder-overwrites-bytes.md).

**How it showed:** A tombstone was followed by a plain row with a new key and the placeholder. The row ended under neither key. The follower printed one line and went on, even without `--rejects`.

**Cause:** Such a row is now a patch, and `ChangeSink` does not stop at a patch that finds no row. Before, the placeholder was stored in silence, and so it was over the value at every flattened update. That was worse, so the fix stays.

**Fix:** The messages do not say from which row the value could be taken. So the follower stops, as at any bad record. From level 2 on its note keeps the stop until `--skip-lost`, since later changes of that batch are stored already.

**Test:** `test_a_flattened_row_that_moves_without_its_long_value_stops_it`.

**Cost:** A repeated flattened update of a deleted row stopped it too, [at first](a-repeated-flattened-log-stops-the-follower.md).

The loss still goes unnoticed if the follower is killed between that batch and the next save.
