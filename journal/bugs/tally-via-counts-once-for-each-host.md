# A `TallyVia` that fitted was refused after a restart, a changed label or added nodes

**Status:** Fixed.

**Found by:** the rankings tester.

**How it showed:** Sums by 120,000 shop names got a final `422` whenever a host lacked its copy of the table, and always on six nodes.

**Cause:** Each host's totals by label counted against `call_bytes`, and so did the borrowed pieces.

**Fix:** The coordinator merges those answers a few at a time, and holds only the totals to the cap.

**Test:** `Relabelling.TotalsCountOnceWhateverTheHostsAndTheirCaches` in `partial/relabelling_test.cc`.

**Cost:** Large answers take more rounds, and labels no longer share a round with a contest. Neither was timed.
