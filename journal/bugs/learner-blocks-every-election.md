# A learner with the best log stops a group for good

**Status:** Fixed

**Found by:** the `consensus` tester, at b4b186c.

**How it showed:** After two failovers within one move, three sound members of four never elected a leader.

**Cause:** A learner held uncommitted entries and voted by them, but never stood.

**Fix:** A learner gets only committed entries.

**Test:** `Schedules.AGroupOutlivesALeaderWhoseFirstEntryReachedOnlyALearner` and the explorer.

**Cost:** A learner lags by one round trip more; not measured.
