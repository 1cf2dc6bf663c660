# One failed listing made `load` store the deleted rows of a Delta table

**Status:** Fixed

**Found by:** the contracts tester

**How it showed:** A broken connection to S3 let the load end with 0.

**Cause:** `check_remote` took any error for a plain folder.

**Fix:** Only a `403` passes for one. Any other error refuses the load.

**Test:** `test_only_a_forbidden_listing_passes_for_that_of_a_plain_folder`

**Cost:** The first request of each client is not repeated, so one broken connection still ends a load, which can be run again.
