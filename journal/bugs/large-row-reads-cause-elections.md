# Many large reads of rows caused elections

**Status:** Fixed

**Found by:** the `record` tester, at c1e4fcb

**How it showed:** 200 reads of 12 MB at once, on three busy nodes, caused 92 elections.

**Cause:** A leader served sixteen at a time. Most likely its loop, which copies each reply, then missed its heartbeats; that was not traced.

**Fix:** It serves two at a time whose `limit` is above 10,000. With two at a time, one run of the same load had no election.

**Test:** `RowReads.ALeaderServesTwoLargeOnesAtATime`

**Cost:** That load took 25 s in place of 21. A read with a lower limit can still be large if its rows are.
