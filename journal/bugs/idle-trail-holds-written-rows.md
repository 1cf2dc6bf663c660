# One call made a host hold the next 16,384 written rows of each partition

**Status:** Fixed. It came with [kept windows](../kept-windows.md), and was in no release.

**Found by:** a tester, half an hour after the change landed.

**How it showed:** A node of 1 GiB with 12 partitions answered three sums, and then took 196,000 rows with two strings of 4 KB. It grew to 5.5 GiB and stayed there. Without the calls its peak was 162 MiB.
With 48 partitions and a sliding window that filtered by such a string, it reached 1.6 GiB although the trails kept up.

**Cause:** A trail reads its table's journal only when a window moves. The journal was made for readers that come every second, so it bounds what it holds for them in rows, and nothing counted those bytes.
The trail's own log was bounded in rows too, and no trail went while calls came.

**Fix:** A reader that may stay away names a number of bytes, 640 KiB by default, and beyond that the journal drops its oldest changes. The windows are then read from stored sums once more.
What the journal holds counts in the node's account, the trail's own log is bounded in bytes as well, and all trails go if together they outgrow the windows' share.

**Test:** `SumRunner.ATrailThatNobodyFollowsHoldsFewWrittenRows` and `ATrailOfLongStringsKeepsToItsMemory`.

**Cost:** While a memory table is larger than that bound, each write to it costs the partition's kept windows. Not timed.

**Not chosen:** To advance every trail each second. That would still hold a second of a bulk load, and would work for windows that nobody asks for.
