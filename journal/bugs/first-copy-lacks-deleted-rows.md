# A new mirror of PostgreSQL stayed empty

**Status:** Fixed before any release had it.

**Found by:** the tester of the fixes of loads.

**How it showed:** A table with `version_by` was tried with a dump, emptied, and then followed. It got 0 of 100 rows, also with `--copy-again`.

**Cause:** Every copy went by the deleted versions.

**Fix:** The first copy into an empty table takes all rows and forgets those deletes.

**Test:** `test_a_first_copy_has_the_rows_that_were_deleted_before`.

**Cost:** None.

**What failed:** At first every `--copy-again` did so too, which broke the promise that deleted versions outlast a swap. `test_a_copy_that_is_asked_for_needs_a_greater_version` checks that.
