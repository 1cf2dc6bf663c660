# A topic that lags behind the table erases rows that were made again

**Status:** Open.

**Found by:** reading the fix of [a topic that is read anew](topic-read-anew-loses-reborn-rows.md).

**How it showed:** A table has version 2 of a row. A new source catches up with a topic, which only then gets version 1, a tombstone and
version 2. The row is lost. At level 1, so is one whose tombstone has no earlier message, if the follower restarts within its first reading.

**Cause:** Tombstones are dated by the topic only until the source has caught up.

**Test:** `test_a_mirror_that_lags_keeps_rows_that_were_made_again`, which is expected to fail.

**What failed:** To date them for ever was weighed, and not built. The follower's memory of keys has a bound, beyond which a repeated
message would bring a deleted row back.
