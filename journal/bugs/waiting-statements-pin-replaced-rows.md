# Statements that wait for a lost partition keep replaced rows in memory

**Status:** Fixed in 0.10.0.

**Found by:** the checker of the promises. It came with [pins](../one-version-for-a-call.md), and was in no release.

**How it showed:** Beside a load, five statements of two plans a second took a healthy node of 512 MiB to 978 MiB.

**Cause:** Each pinned another version for its whole minute, and a version keeps its flushed rows alive.

**Fix:** A call that finds a partition without a leader releases its pins. If a later plan then meets another version, it starts over. The pins of running calls are still not counted, and only admission bounds them.

**Test:** `LostPartition.StatementsThatWaitForItKeepNoPins`.

**Cost:** Under writes, a failover in the first plan of such a statement runs it again.

**What failed:** Nothing.
