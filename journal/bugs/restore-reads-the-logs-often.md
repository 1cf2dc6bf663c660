# A restore reads an archive's logs up to twelve times

**Status:** Open

**Found by:** reading the code.

**How it showed:** Each segment is fetched for the catalog, for the check, and by each of the four threads that send the groups.

**Cause:** The passes and threads share no reader.

**Fix:** None has been tried. A file without a name could keep the segments, at the price of their room on the machine that restores.

**Test:** `test_a_restore_fetches_no_segment_more_than_twice` is expected to fail.
