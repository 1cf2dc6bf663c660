# The end of a feed could miss a partition after a rescue

**Status:** Fixed

**Found by:** a reader of the code. It was not shown on a real cluster.

**How it showed:** `--end` and `source forget` would succeed although a partition had not heard of them, so that one could still take a late
batch.

**Cause:** After a rescue, a partition may be ahead of the record and answer `source_fenced`, which those commands take for a success. The
node gave the first partition's error, and dropped the others.

**Fix:** Any other error of the round comes first.

**Test:** `Feeds.AFencedPartitionHidesNoOtherFailure`.

**Cost:** None.
