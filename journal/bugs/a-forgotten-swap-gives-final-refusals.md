# After a rescue that forgot a swap, calls get `500` and writes `404` until it is recalled

**Status:** Fixed.

**Found by:** a review of the known issues.

**How it showed:** For a second or two, the partitions had dropped a table that the catalog still listed.

**Cause:** A node took that for a forgotten drop, which lasts.

**Fix:** It gives `503` for five sweeps after it first meets such a table. The partition's leader recalls a swap at its next.

**Test:** `AForgottenSwapGivesNoFinalRefusalUntilItIsRecalled` in `src/sim/swap_test.cc`.

**Cost:** A table whose drop was forgotten gives `503` for 5 s of every 50 in which it is asked.

**What failed:** On real processes the window was too short to be met at will, so the test puts the partitions into that state itself.
