# A partition that fails during a swap holds up its whole table

**Status:** Open. The swap first asks every partition, so one must fail within milliseconds of it.

**Found by:** its author, in the [design](../staging.md#calls-across-a-swap).

**How it showed:** Writes and reads of all partitions get `503` until that one has a leader again.

**Cause:** Until it has dropped the old rows, a node that has missed the swap could read them after another has shown the new ones.

**Test:** `Swapping.OnePartitionThatMissesTheDropStillHoldsUpTheOthers`.

**What failed:** Weighed, not built. Once `token_lease` has passed, no node serves by a catalog from before the swap, so the wait could end after 45 s. That shortens only long outages, and makes the order of reads rest on clocks.
