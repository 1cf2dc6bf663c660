# A rescue to before a swap lost the new rows

**Status:** Fixed

**Found by:** the check of the promises.

**How it showed:** The catalog went on from a copy that was older than a table's replacement. Calls of that table got `500 table_missing`, and the next new table or purge erased its rows, with all writes since the swap.

**Cause:** The partitions had dropped the id that the catalog listed, and kept the rows under one that it did not know.

**Fix:** The drop of a swap names the successor, and the catalog [takes the swap back](../staging.md#rescues) from the partitions.

**Test:** `test_a_swap_that_only_the_partitions_know_is_recalled` and `test_a_swap_is_recalled_without_a_lost_disk`.

**Cost:** One more id for a replaced table in each partition's checkpoint.
