# A partition without a majority made the archive stop writes to the others

**Status:** Fixed

**Found by:** the tester of the fixes of the standby. [The pacing of writes](small-writes-outrun-the-archive.md) had caused it.

**How it showed:** With two nodes of five dead, writes of 3 KB to healthy partitions stood still until those were back.

**Cause:** The archive could not take that partition's last entries, which held back the node's whole log. That counted as a backlog.

**Fix:** A group of which the archive takes nothing that it is offered, while it takes from others, does not count for the pace.

**Test:** `ReadLogs.AGroupThatTheArchiveCannotTakeHoldsUpNoWriteToAnother`.

**Cost:** Such an outage leaves a gap once the log has reached its bound, as before.

**What failed:** Nothing.
