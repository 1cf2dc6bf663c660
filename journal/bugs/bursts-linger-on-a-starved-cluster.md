# A cluster with little CPU to spare misses calls for half a minute after a burst of writes

**Status:** Open.

**Found by:** `bench/bursts` on five cores of a busy machine, after the two other fixes in [bursts](../bursts.md).

**How it showed:** In three runs, a burst of writes was over after 26 s, 22 s and not within 30 s, and one of writes and calls after 14, 29 and 23 s. The target is 15 s. On a quiet machine the burst of writes took 15, 21 and 19 s, and the others met it.

**Cause:** There are two. After a deploy, each host runs wide calls plainly until it has used up its allowance of checks, and the checks compete with those calls. That took 45 s or more, and the first burst falls within it.
And nodes that catch up after a pause run turns longer than `suspect_after`, so they lose leaderships and take them back later, and each change meets stale table copies.

**Fix:** None was tried. A smaller allowance would let more wrong marks through. A hand-back could give notice as a planned change does, so that both sides make their copies first.

**Test:** Only `bench/bursts`, which takes four minutes. No quick test shows it, since it rests on a shortage of CPU.

**Cost:** None.
