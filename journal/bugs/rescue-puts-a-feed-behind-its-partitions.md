# After a rescue, a feed could be neither ended nor copied again

**Status:** Fixed

**Found by:** a reviewer of earlier fixes, by reading.

**How it showed:** A partition went back to the middle of a new copy. After `source forget` the table gave `503` for good, and `--end` said that another follower had taken over. After `--copy-again`, a table counted as current and differed from its source.

**Cause:** Those commands ended a copy only if the feed's record had one open. And a record that had gone back counted its generation and its era on from numbers that other partitions had passed. Under an era that they knew, they skipped a new copy's rows.

**Fix:** In a cluster that has been rescued, giving a feed up always ends its copy, and both numbers go on from the time of day.

**Test:** `test_a_copy_that_a_rescue_has_opened_again_has_a_way_out`.

**Cost:** The generation leaps only from level 2 on; before that, each repeat of the command raises it by one. After a second rescue, a follower whose clock is behind its predecessor's is refused until it has caught up.
