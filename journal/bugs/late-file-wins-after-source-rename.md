# After `source rename`, a late file replaced newer values

**Status:** Fixed in 0.10.0.

**Found by:** the tester of the fixes of loads.

**How it showed:** Tuesday's file was moved to `done/` and its record renamed. Monday's then came, and won.

**Cause:** The follower knew its gone files by the start of their names.

**Fix:** A renamed record notes the followed folder that it was in.

**Test:** `test_so_it_does_after_the_newer_was_renamed`.

**Cost:** A scan that misses the record of a gone file lists all records.
