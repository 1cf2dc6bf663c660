# Compactions that kept failing blocked all storage threads of a node

**Status:** Fixed.

**Found by:** the core tester.

**How it showed:** On one node, 30% of the creations of result files failed with `ENOSPC`. After a minute or two, reads of keys got 503 beside a sound majority. Once, the store still hung after the fault.

**Cause:** A compaction writes many files, so nearly all failed, and level 0 grew until RocksDB held up every flush. In the lasting hang, RocksDB's own recovery from a lack of room ran beside `Resume()`, which [must run alone](resume-waits-for-a-lost-flush.md).

**Fix:** After a failed compaction `RocksStalls` lifts the limits on level 0, until that is small again, and compactions rest for 5 s. RocksDB no longer recovers by itself, and a `Resume()` that finds no room is not repeated for 2 s.

**Test:** `RocksAfterAFault.FlushesGoOnWhileEveryCompactionFails`. The rest of compactions has no test of its own: with it, the first case passed 5 of 5 runs. The lasting hang was seen once, and has no test: its cause is inferred from the stacks.

**Cost:** While compactions fail, level 0 grows without a bound, and look-ups of results on that node slow down.

**What failed:** Lifting the limits alone still blocked the threads in 6 of 7 runs, as `Resume()` waits until no compaction is left, and a failed one is repeated without end. Without the rest between two `Resume()`s, writes to a full disk waited for RocksDB's sleep after a failed flush, and `C2_AFullDiskIsAnErrorThatPassesAndLosesNothing` did not end in 90 s.
