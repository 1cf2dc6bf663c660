# A copy of a result group needs a descriptor for each file

**Status:** Open.

**Found by:** the core tester.

**How it showed:** With 1,024 descriptors, a replaced disk was never rebuilt.

**Cause:** A lender opens every file of an offer at once.

**Test:** `test_a_copy_of_many_files_needs_few_descriptors`, expected to fail.
