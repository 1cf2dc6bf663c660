# A rotation by copy and truncation took rows back

**Status:** Fixed

**Found by:** the follow tester

**How it showed:** Old values returned, or the follower stopped at each start.

**Cause:** A copy had to have all rows of its source.

**Fix:** The copy's CRC, extended by the bytes that it lacks, must be the source's. The follower keeps the ends of its texts in memory.

**Test:** `test_a_copy_that_lacks_the_last_rows_needs_no_load`

**Cost:** Up to 64 MiB. A follower that restarts between the truncation and its first look at the copy has no proof.
