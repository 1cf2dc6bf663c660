# A zone took its leaders back before its links

**Status:** Fixed in the simulator, and not tried on real machines.

**Found by:** the run on 300 machines.

**How it showed:** After a cut of 20 s, calls were missed until 17 s after the healing.

**Cause:** Probably, links came back one by one. A node led again 5 s after it had reached its peers, though some coordinators could not reach it yet. [The simulator](../fewer-messages.md#a-zone-that-is-cut-off) shows that.

**Fix:** It first waits for an answer from every active coordinator, and a coordinator from every active node, for up to 30 s.

**Test:** `AfterACut.ANodeLeadsAgainOnceItsLastLinkIsBack`.

**Cost:** With one link still cut, its stand-ins lead for 25 s more.

**What failed:** A simulated zone of 30 hosts passed without the fix, so it is no test.
