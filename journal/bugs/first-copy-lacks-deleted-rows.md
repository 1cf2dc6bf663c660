# A new mirror of PostgreSQL stayed empty

**Status:** Fixed before any release had it.

**Found by:** the tester of the fixes of loads.

**How it showed:** A table with `version_by` was tried with a dump, emptied, and then followed. It got 0 of 100 rows, also with `--copy-again`.

**Cause:** Every copy went by the deleted versions.

**Fix:** Only a copy that nobody asked for does. The others take all rows and forget those deletes.

**Test:** `test_a_first_copy_has_the_rows_that_were_deleted_before`.

**Cost:** None.
