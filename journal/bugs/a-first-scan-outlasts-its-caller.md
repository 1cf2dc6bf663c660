# A first scan went on for ten seconds after its caller had gone

**Status:** Fixed.

**Found by:** the fix of [abandoned queries](abandoned-query-runs-on.md), which left it.

**How it showed:** One call that needed a running tally, and passed its deadline, kept its hosts' cores busy for up to 10 s.

**Cause:** The scan was given 10 s whoever waited, since no retry could succeed if each began anew.

**Fix:** It runs while any call waits for it, and half a second longer. It then rests with what it has read, and the next call for that tally wakes it (`shard/running/audience`). It gives up after 10 s of rest, or 10 s of running.

**Test:** `SlowOrders.AFirstScanRestsWhileNobodyWaitsAndRetriesFinishIt`.

**Cost:** A client that retries less often than every second needs more tries. One that asks less often than every 10 s, for a tally whose scan takes half a second longer than its deadline, now needs a longer deadline for its first call. A resting scan holds its memory.

**What failed:** To look only between turns of 131,072 rows. With small blocks and a slow function, one turn took seconds.
