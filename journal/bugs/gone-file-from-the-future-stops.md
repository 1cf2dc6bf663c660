# A gone file with a time in the future stopped the follower at every new one

**Status:** Fixed before any release had it.

**Found by:** the tester of the fixes of loads.

**How it showed:** A file that was 9 hours ahead was loaded and moved away. `touch` did not help the next.

**Cause:** Its record had that time.

**Fix:** A record has no time after its load's. The future times in older records are passed over.

**Test:** `test_a_gone_file_from_the_future_stops_no_new_one`.

**Cost:** None.
