# A receipt named the largest partition as the slowest

**Status:** Fixed.

**Found by:** the console tester.

**How it showed:** In 7 of 8 receipts, a partition that read no row came first.

**Cause:** A host that answers from slices divided its time by stored rows.

**Fix:** With a receipt it knows the rows that it read in each partition, and goes by those. Without one it does not, so the console calls its figure an estimate.

**Test:** `test_the_slowest_partition_of_a_receipt_is_not_merely_the_largest`.

**Cost:** None.
