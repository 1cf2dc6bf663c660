# Statements that wait for a lost partition take all of a node's connections

**Status:** Fixed in 0.10.0.

**Found by:** the checker of the promises. It came with [the fix of their admission](lost-partition-holds-up-statements.md), and was in no release.

**How it showed:** With 300 connections and 35 statements a second, `/healthz` and healthy writes got `503` after 18 s.

**Cause:** A call that had given its room back was in no line, and only those in a line are shed.

**Fix:** Once calls hold half of the connections, one that finds no leader is refused in place of being set aside.

**Test:** `LostPartition.StatementsThatWaitForItTakeHalfOfTheConnectionsAtMost`.

**Cost:** None.

**What failed:** Nothing.
