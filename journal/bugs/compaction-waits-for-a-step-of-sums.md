# Compaction waited for a thread of the lowest priority

**Status:** Fixed.

**Found by:** a benchmark, in which the replacing of one block took 2.2 s.

**How it showed:** A merge makes its block's sums before the block enters the table. For that it waited until a step of the keeper had ended, which on a full core gets hardly any time. We did not find a way in which a write waits for a merge, so this may not be why writes' p99 rose from 100 to 154 ms.

**Cause:** One lock guards all making for a table of a replica.

**Fix:** If the lock is taken, the merge makes the sums without it and puts them into the index from memory. The next step stores them.

**Test:** `SumRunner.AMergeDoesNotWaitForAStepAndItsBlockHasSumsAtOnce`.

**Cost:** The sums of up to eight blocks of a replica wait in memory. Beyond that a merge waits as before.

**Not chosen:** To skip the block, or leave its sums unpublished until the step has ended. Every call would scan it meanwhile.
