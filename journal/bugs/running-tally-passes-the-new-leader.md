# After a hand-over a call showed a write, and a later call lacked it

**Status:** Fixed.

**Found by:** the core tester, at 13bb2623.

**How it showed:** A partition's leader was stopped during a ranking of some seconds, and its successor applied slowly. The ranking counted a write that a later query did not.

**Cause:** An order that had waited moved to its timeline's latest moment, with what the old leader had since applied as a follower. The new leader's fence waits only for what that leader has applied.

**Fix:** No order moves to a version that its timeline took while the node did not lead. A fence that ends after a hand-over likewise gives no version beyond the fenced one.

**Test:** `LaterVersions.AnOrderThatHasWaitedCountsNothingThatItsNodeHasAppliedAsAFollower`. The second rule comes from reading, and has no test.

**Cost:** Such an order scans, or is asked of the new leader.

**What failed:** To end the timeline at a hand-over would lose its tallies whenever a leader is lent for a moment.
