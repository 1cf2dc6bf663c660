# A flattened row with a placeholder is dropped if its key has changed

**Status:** Open

**Found by:** the review tester, trying to break [the fix for placeholders](debezium-placeholder-overwrites-bytes.md).

**How it showed:** A tombstone was followed by a plain row with a new key and the placeholder. The row ended under neither key. The follower printed one line and went on, even without `--rejects`.

**Cause:** Such a row is now a patch, and `ChangeSink` does not stop at a patch that finds no row. Before, the placeholder was stored in silence, and so it was over the value at every flattened update. That was worse, so the fix stays.

**Fix:** None has been tried.

**Test:** None yet.
