# Frequent deletes keep a replacement from ever ending

**Status:** Open.

**Found by:** a review of the known issues.

**How it showed:** Each delete cancels a replacement of its table.

**Cause:** The stage is filled from files or a snapshot that may still have the deleted rows.

**Fix:** None yet. Only the repeat of a delete no longer cancels it.

**Test:** `test_a_replacement_outlasts_a_delete` in `tests/writes/test_writes_beside_a_stage.py`, an expected failure.

**What failed:** Nothing was built. To apply the delete to the stage too is not enough, as its rows may reach the stage later. Each partition would have to bar the deleted primary keys and partition keys from the stage until the swap.
