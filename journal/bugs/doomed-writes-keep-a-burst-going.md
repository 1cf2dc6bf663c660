# After a burst, a slow cluster worked only on writes that would time out

**Status:** Fixed.

**Found by:** `bench/bursts` on five cores of a busy machine, at d7bdfce.

**How it showed:** In two runs of two, hardly a write was stored in the last 10 s of the 30 after a burst, while the nodes logged five to ten times their usual bytes and kept losing leaderships.

**Cause:** A node counted only the shares that were still open. A write ends with its slowest share, so while one host or a few partitions were behind, each write counted for a fraction of its work.
Nodes took five times the usual load in writes whose clients gave up before they ended, and that work kept the slow host behind.

**Fix:** A node also counts all the shares of its unfinished writes. From 24,000 on, it refuses a write that touches a partition whose shares have waited for `suspect_after`, or longer for a large write.

**Test:** `tests/overload/test_writes_behind_a_slow_partition.py`.

**Cost:** While a partition has no leader, a busy node refuses writes to it sooner, with `503`. Writes to other partitions are taken as before.
