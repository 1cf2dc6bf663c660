# Expired results stay on a full disk if a flush had fallen behind

**Status:** Fixed in 0.10.0.

**Found by:** a test of the result store, in one run of about 600; a reviewer of the known faults named it as a bug.

**How it showed:** A file of several joined write buffers was too large to rewrite in the room that was left.

**Cause:** Eight buffers made half of the reserve, and a rewrite needs an eighth more. Results leave only half.

**Fix:** A buffer has a 24th of the reserve in place of a 16th.

**Test:** `C2_AFileOfJoinedBuffersIsRewrittenInHalfOfTheReserve`, which holds the flushing thread.

**Cost:** By default a buffer has 11 MiB in place of 16. That was not timed.

**What failed:** The test that first showed it had been changed to flush in step, which hid it.
