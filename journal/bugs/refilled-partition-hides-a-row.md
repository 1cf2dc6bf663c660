# Other rows hid the loss of a row in a new partition

**Status:** Fixed in 0.10.0.

**Found by:** the reviewer of the project's admitted faults.

**How it showed:** A new partition was detached, truncated, refilled and attached, and a logged row was never stored.

**Cause:** Only the numbers of rows were compared.

**Fix:** In a new partition with a later file, each logged key must be in the copy.

**Test:** `test_other_rows_make_up_for_none_that_a_new_partition_has_lost`.

**Cost:** 8 bytes for each row of such a partition, during that copy.
