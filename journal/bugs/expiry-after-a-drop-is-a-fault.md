# An expiry that followed a drop counted as a fault of the replica

**Status:** Fixed.

**Found by:** the fuzzer of commands, in CI at f7a5004. db20d44 caused it, and no release has it.

**How it showed:** Applying `ExpireRows` for a table that the partition lacks gave a local error, where the proposer should be told.

**Cause:** `unknown_table` had come to return a bare error, which a `Result<Outcome>` takes for its own.

**Fix:** It returns an `Outcome` again.

**Test:** `PartitionTest.AnExpiryThatFollowsADropIsNoFaultOfTheReplica`.

**Cost:** None.
