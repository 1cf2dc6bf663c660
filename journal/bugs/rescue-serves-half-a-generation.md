# A rescue repeats a swap in partitions that have lost the new rows

**Status:** Fixed in 0.10.0, from `upgrade finish` on.

**Found by:** the tester that checks records, in 2 of 14 rescues beside swaps.

**How it showed:** The table had half of a new generation and none of the old, and calls got `200`. It repeats at will: one replica is down during `load --replace`, the two others are lost, and the catalog survives.

**Cause:** The new rows of that partition were only on the lost disks. The catalog has the swap, so it has the old generation dropped there too, as it repeats any drop after a rescue.

**Fix:** No drop is repeated blindly for an id that may be an earlier generation of a listed table. A partition that still has one reports it, and a job gives its blocks to a new table `recovered_ID` in all partitions (`queue_salvage`).
The table is listed only if some partition had rows for it, so a stale report leaves nothing behind. A swap that is recalled, or still under way at the rescue, waits for the same job.
A restored partition did not know which table a generation belongs to, so a restore now tells it.

Neither generation is whole, so no rule brings the table back. As after any rescue, calls count the rows that are left, and `status` lists the table as closed.

**Test:** `test_a_partition_that_missed_a_replacement_keeps_its_old_rows`, `Staging.ARescueSalvagesTheOldRowsOfASwapUnderWay`, and the rescues of `test_drawn_schemas`.

**Cost:** Two fields of `PutTable` and one of a job. No block is copied. Rows that a replacement was meant to remove can be listed again, until the operator drops that table.

**What failed:** Weighed, not built.

| Option | Why not |
|---|---|
| A swap waits for every replica | No table could be replaced while a node is down |
| The partition serves its old rows | Answers would mix two generations |
| The old id is listed again | The other partitions have dropped it for good, and would take its successor for a forgotten swap |
| Salvage only while the table is closed | It may be opened first, and an empty old generation would leave an empty table |
