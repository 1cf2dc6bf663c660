# Calls missed 17 s or more after a burst, as paused nodes took their partitions back

**Status:** Fixed.

**Found by:** `bench/bursts` at 9301c1c, and traces of each node's leaderships in it, at d7bdfce.

**How it showed:** The cluster had recovered, and then missed calls for one to three seconds. That came about 8 s after the second burst of a run, and about 19 s after the third.

**Cause:** A node's wait before it leads again doubled with each mishap within two minutes of the last, so the three pauses of a run, a minute apart, brought waits of 5, 10 and 20 s. A hand-back meets stale table copies on
both sides, which costs calls on busy hosts. The longer waits could spare no failover, since even the longest ends before the next such pause.

**Fix:** The wait starts again at `steady_after` for a node that has led for longer than the longest wait, which is eight times that.

**Test:** `Failover.ANodeWaitsLongerToLeadAgainOnlyIfItHasLatelyFailedBefore`.

**Cost:** A node that fails every 45 s to two minutes leads for up to 35 s more of each period. The hand-back itself still costs calls; see [bursts](../bursts.md).
