# A new or deposed leader replayed an erased result

**Status:** Fixed.

**Found by:** the `calls` and `fences` testers, at b4b186c.

**How it showed:** After the `200` of 60 erasures and the stop of one node, up to 17 keys got their erased answers back.

**Cause:** A key was looked up without a fence. That is safe for a miss, but a result can also turn into a tombstone.

**Fix:** Whatever that look-up finds is looked up again behind a fence. A retry that had joined such a replay gets a fence of its own.

**Test:** `Erasure.ANewLeaderThatHasNotAppliedItYetDoesNotReplayTheResult`, in the simulator.

**Cost:** A replay takes one more round trip, and needs a majority of its result group. New calls pay nothing. It was not measured.
