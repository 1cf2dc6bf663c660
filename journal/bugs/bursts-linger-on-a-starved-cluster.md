# A cluster with little CPU to spare misses calls for half a minute after a burst of writes

**Status:** Fixed in part. A quiet machine met the target for writes in three runs of three, and missed it twice for writes and calls at once. Calls still miss while the checks last, and a late hand-back can still prolong a burst.

**Found by:** `bench/bursts` on five cores of a busy machine, after the two other fixes in [bursts](../bursts.md).

**How it showed:** In three runs, a burst of writes was over after 26 s, 22 s and not within 30 s, and one of writes and calls after 14, 29 and 23 s. The target is 15 s. On a quiet machine the burst of writes took 15, 21 and 19 s, and the others met it.

**Cause:** There are two. After a deploy, each host runs wide calls plainly until it has used up its allowance of checks, and the first burst falls within that time. In traces of each second, the misses ended when the last host's checks did.

- The five hosts' 960 checks took about 40 s of CPU, and got under one core beside the plain runs. A quarter of that went into sorting the keys of equal tallies in order to compare them.
- A wish for a check was dropped if another was running. So each check had to wait for one more plain run to end, and a host without orders made none. A paused node that came back to no leaderships thus had the rest of its checks still to make when it led again.

The second cause is that nodes which catch up after a pause run turns longer than `suspect_after`. They lose leaderships and take them back later, and each change meets stale table copies.

**Fix:** Tallies with the same keys and values in the same order agree without a sort. Keys are numbered as they first appear, so that is the usual case. A host also keeps the latest 64 wishes of each stage, unless they are dear, and checks one after the other.
The rows that are checked, the verdicts and the allowance are as before. Nothing was tried for the second cause. A hand-back could give notice as a planned change does, so that both sides make their copies first.

**Test:** `WholeAudit.AHostGetsThroughItsAllowanceWithoutFurtherOrders` and `WholeCheck.ARightMarkPassesWithoutASortOfItsKeys`. [The runs of `bench/bursts`](../bursts.md#shorter-checks-after-a-deploy) show the whole. No quick test shows what is left, since it rests on a shortage of CPU.

**Cost:** A wish that waits keeps its versions of the partitions in memory. A flurry of new questions now brings up to 64 checks of a stage at once, which used to come with later calls or not at all.

**What failed:** A flow of the scheduler for each stage's checks gave them hardly more of the CPU, and could take every scan thread from calls. A smaller allowance was not tried, as it would let more wrong marks through.

**Since:** Tests named here were removed in 018066d2, when the audits were deleted.

[The door that stayed shut](door-stays-shut-for-batches.md) is unlikely to be the cause of the rest. It needs batches with gaps of over 0.1 s, and `bench/bursts` offers a steady 300 calls a second to five nodes. `AdmissionTest.AThinSteadyFlowIsServedAgainAfterAnOutage` has one node's share of that, and passes with and without that fix. The benchmark was not run again. The second cause is still untried, and has no expected failure.
