# A copy of a result group needs a descriptor for each file

**Status:** Fixed.

**Found by:** the core tester.

**How it showed:** With 1,024 descriptors, a replaced disk was never rebuilt.

**Cause:** A lender opens every file of an offer at once.

**Fix:** A dump of more than four files, or a partition of more than 32, keeps their names for as long as it is lent, and each read opens one.

**Test:** `test_a_copy_of_many_files_needs_few_descriptors` and `test_a_copy_of_many_blocks_needs_few_descriptors`.

**Cost:** A purge waits for such a copy to end, and the copy starts again if its lender restores or leaves.
