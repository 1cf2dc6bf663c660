# Steady gateways get all data nodes given up when those restart together

**Status:** Fixed

**Found by:** the consensus fix tester.

**How it showed:** With more gateways than data nodes, four short runs of the data nodes got them all marked `dead` for a minute. The fix for [crash loops](crash-loop-is-never-replaced.md) caused it.

**Cause:** Looping nodes are given up only if more nodes are steady, and gateways counted.

**Fix:** Only data nodes count.

**Test:** `Repairs.SteadyGatewaysGetNoDataNodeReplaced`.

**Cost:** None.
