# A delete that a swap interrupts counts too few rows

**Status:** Open. It came with [deletes that leave a replacement running](deletes-keep-a-replacement-from-ending.md). All the rows are gone.

**Found by:** the tester of that fix, in 6 of 413 swaps beside deletes.

**How it showed:** A delete of four rows answered `{"deleted": 1}`.

**Cause:** Some partitions took its rows out of both tables, and the others had dropped the old one. It is then sent anew to the new table, where the first ones find nothing.

**Test:** `test_a_delete_across_a_swap_counts_all_its_rows` is an expected failure.

**What failed:** Weighed, not built. Adding the first counts would count twice the rows of a share that was stored before the stage began. So each outcome would have to name the stage that it has acted on.
