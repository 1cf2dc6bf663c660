# A top that fits its cap on keys got a final `422` from its rounds while a node was away

**Status:** Fixed.

**Found by:** the `record` tester, at d7bdfce.

**How it showed:** With a cap of 16,000 keys and 20,000 merchants, four hosts answered a top, and three refused it for good.

**Cause:** A round was sized by bytes alone. Three hosts repeat fewer keys than four, so the coordinator asked them for everything, and its own tally passed the cap.

**Fix:** Rounds ask for no more new keys than there is room for under the cap. A top that cannot be proved so is shuffled.

**Test:** `TopK.RoundsStayWithinTheCapOnKeysHoweverTheHostsShareThem`, and `tests/calls/test_rounds_pass_the_cap_on_keys.py`.

**Cost:** Under a low cap, some tops take a shuffle in place of a round. The default cap is far above what a round brings. Not measured.
