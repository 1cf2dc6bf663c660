# An answer to a replica in doubt can be older than a commit that its lost acknowledgement made

**Status:** Fixed

**Found by:** the `consensus` tester, at b4b186c.

**How it showed:** One old disk and a plain crash lost a write, in the replica tests.

**Cause:** A leader counts a lost acknowledgement until it hears the question, yet answers from before that were kept.

**Fix:** Doubt asks twice: rule 4 of [the design](../doubt-and-swaps.md).

**Test:** `Schedules.AnOldDiskLosesNothingThatTheLeaderCommittedBeforeItsOwnSync` and `Schedules.TwoOldDisksOfFiveLoseNothing`.

**Cost:** One more round trip after a reboot; not measured.
