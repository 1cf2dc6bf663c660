# Replicas with different histories are merged in silence

**Status:** Fixed

**Found by:** the `consensus` tester, at b4b186c.

**How it showed:** After an old copy had elected itself, replicas gave different rows for good, under "All is well".

**Cause:** A follower skipped entries up to its commit index without comparing their terms.

**Fix:** A replica that a leader contradicts is set aside with its files, and is reported. A snapshot or a notice of removal that contradicts it is refused. [The design](../doubt-and-swaps.md) says which forks cannot be seen.

**Test:** `Survivors.AreSetAsideWithTheirFilesIfALeaderContradictsThem`.

**Cost:** One comparison for each append. Such a replica waits for the operator.
