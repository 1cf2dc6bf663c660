# Frequent deletes keep a replacement from ever ending

**Status:** Fixed from `upgrade finish` on. Open for a mirror's copy, a stage with a new schema, for rows without a key, and for purges.

**Found by:** a review of the known issues.

**How it showed:** Each delete cancels a replacement of its table.

**Cause:** The stage is filled from files or a snapshot that may still have the deleted rows.

**Fix:** A delete names the stage, and its entry takes the rows out of both tables. It also bars its primary keys or its partition key from the stage, by hashes among the deleted versions, and writes to a stage look for those.
A row that names a version needs no bar: its deleted version already holds for the stage, and a bar would lose a newer row. A repeat that a partition remembers still acts on the stage, since its first try may have come before that.

The rest still abandons the stage. Under a new schema a key may lie in another partition, and a copy numbers rows without a key anew.

**Test:** `test_a_replacement_outlasts_a_delete` and the two after it, `test_drawn_schemas`, and `SwapsUnderFaults`. `test_a_replacement_without_a_key_outlasts_a_delete` and `test_a_copy_outlasts_a_delete` are expected failures.

**Cost:** A field in each kind of write. A bar takes about 20 bytes for ever, since a copy may take any time. In a partition with a bar, each row that is sent to the stage takes two more hashes (not timed). Other writes pay nothing. A delete that the swap interrupts [counts too few rows](delete-across-a-swap-counts-too-few.md).

**What failed:** The first version barred keys from a mirror's copy too, and the tester of the fix showed that to lose rows: a copy also reads the changes that its source makes after the delete. A copy that was asked for also forgot a delete that named its version.
So a delete cancels a copy as before. The first version also kept the versions of the stage's deleted rows for the table, which made later inserts stale if the stage was given up (`test_an_abandoned_stage_leaves_no_versions`).

Weighed, not built: to keep the deleted keys and apply them at the swap. They would lie on the disk in plain text after an erasure, and hashes would need a scan of the stage while the table waits.
