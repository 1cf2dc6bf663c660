# A rescue repeats a swap in partitions that have lost the new rows

**Status:** Open.

**Found by:** the tester that checks records, in 2 of 14 rescues beside swaps.

**How it showed:** The table had half of a new generation and none of the old, and calls got `200`. It repeats at will: one replica is down during `load --replace`, the two others are lost, and the catalog survives.

**Cause:** The new rows of that partition were only on the lost disks. The catalog has the swap, so it has the old generation dropped there too, as it repeats any drop after a rescue.

**Fix:** None. The rescue closes the table, so `status` asks for a refill.

**Test:** `test_a_partition_that_missed_a_replacement_keeps_its_old_rows` is expected to fail.

**What failed:** Weighed, not built. Neither generation is whole, so no rule brings the table back.

| Option | Why not |
|---|---|
| A swap waits for every replica | No table could be replaced while a node is down |
| The partition serves its old rows | Answers would mix two generations |
| The old rows are listed as `recovered_ID` | This is the fix to try. But the other partitions have dropped that id for good, and would take its successor for a forgotten swap. So a partition needs a new command that gives rows another table's id, and all three ways of repeating a drop must ask first |
