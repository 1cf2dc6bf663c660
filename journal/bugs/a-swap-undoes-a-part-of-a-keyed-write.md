# A keyed write that is first acknowledged after a swap lacks the rows that an earlier try had stored

**Status:** Fixed.

**Found by:** the tester of fences.

**How it showed:** An insert of 48 rows got `503`, the table was replaced, and the repeat got `200` with 48 inserted. The table had 12.

**Cause:** A key has the same id in every generation, so the partitions of the first try repeated their counts from the old table.

**Fix:** The claim notes the generation. Under another one a repeat only asks for its shares. If all are there it gets the first counts. Otherwise it starts again under a key that is derived from its own and that generation, so later repeats follow the same chain.

**Test:** `test_a_write_that_a_swap_finds_stored_in_part_is_stored_whole_by_its_repeat` in `tests/writes/test_writes_beside_a_stage.py`, and `tests/columns/test_schemas_at_random.py`.

**Cost:** A field of level 4 in each claim. A key that was first used before the upgrade was finished behaves as it did.

**What failed:** `422 earlier_table` would have been simpler, but would also meet a write that was claimed, stored nothing, and was told to come again after the replacement.
