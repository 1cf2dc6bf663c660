# A hand-over makes calls late if the hosts' files exceed their memory

**Status:** Open.

**Found by:** [a year of rows on 300 machines](../year-on-300.md).

**How it showed:** A hand-over could cost its taker 2-3 s of a full core, at 3,000 to 7,000 reads a second and with a queue of 300-400 ms. The taker then lent leaders itself, and 49-84% of the peak was on time.

**Cause:** A follower keeps neither its sums nor the rows at the ends of windows in the page cache, and has no kept windows. Nothing reads them ahead of a loan.

**Test:** `Fleet.StillMissesCallsAfterAHandOverToAColdFollower` charges a taker 2 s of its core, and fails once no call is missed. A fix that warms the taker has to change that price too.

**What failed:** [Widened windows](../widened-windows.md) spare the taker its own partitions, but the new one's first readings are what waits for the disk. They gained nothing that this run could show.

**Next:** Have the taker add up the lender's busiest windows in its spare time, before the hand-over.
