# A host that borrowed a leader became the last

**Status:** Fixed for a borrower. A lender still starts again.

**Found by:** [the run on 300 machines](../month-on-300.md).

**How it showed:** Well hosts with borrowed leaders queued for 200-430 ms, and were last in 31% of the slowest calls.

**Cause:** Kept windows are of one set of partitions.

**Fix:** [A window of the others is widened](../widened-windows.md).

**Test:** `SumRunner.AHostThatBorrowsAPartitionAddsUpOnlyThatOne` and `WidenedWindowsAgreeWithAScan…`.

**Cost:** A subrequest without a kept window looks at up to 32 sets of partitions. A borrower holds its windows twice, within the same bound.
