# After a stall of its disk, an archive leaves some seconds undated

**Status:** Fixed in 0.10.0.

**Found by:** two tests of `restore --to`, on a machine under heavy load.

**How it showed:** A restore to a time was refused as `undated`, and blamed clocks that all were right.

**Cause:** A node answers a sweep only once it has stored the catalog, and gets 500 ms for that. After a longer stall the leader heard too few clocks, or not even its own, and took that for a doubt about the time. It also took the clocks to have been read at the start of the sweep, which is off by as long as it was held up before.

**Fix:** The leader carries a known time on by its monotonic clock, for as long as no clock that it hears differs. Its own answer tells it when the clocks were read.

**Test:** `Liveness.AStallOfTheDisksLeavesNoTimeInDoubt` and `Liveness.OnlyAClockThatDiffersCastsDoubtOnAKnownTime`. The cause was found by reading and shown in the simulator. The two failures themselves were not repeated.

**Cost:** None.

**What failed:** Nothing.
