# Simulations of overload crashed once leases knew their call

**Status:** Fixed in 0.10.0.

**Found by:** the full test run. It came with [the leases of a call](../leases-of-a-call.md), and only the simulator had it.

**How it showed:** Every shard of `sim_test` ended with a segmentation fault or an abort, in a test of overload.

**Cause:** A thread's holder of memory is a thread-local pointer. Simulated threads share one real thread, and are switched in the middle of their work, so one restored a pointer to another's ended scope.

**Fix:** Each switch sets the holder aside, and puts it back.

**Test:** `Bottlenecks/Overload.*`, `Fleet.*` and `ManyDoors.*`.

**Cost:** None.

**What failed:** The sanitizers skip these tests, so they showed nothing.
