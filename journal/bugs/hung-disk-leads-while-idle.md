# A host whose disk hangs goes on leading while nobody writes

**Status:** Open.

**Found by:** the core tester.

**How it showed:** Calls got `504 slow_partitions` until a write came.

**Cause:** The disk is judged only by syncs that are under way.

**Test:** None yet.
