# A large answer is spliced from two runs of its statement

**Status:** Fixed in 0.10.0.

**Found by:** the tester of the fixes of SQL. It came with [the fix of large listings](large-listing-runs-again.md), and was in no release.

**How it showed:** A coordinator paused while its answer was read in pieces, and later led again. A value of a table with one row was 2 in 28,415 rows of the answer, and 1 in the other 71,585.

**Cause:** The call had run again elsewhere meanwhile. A request for a piece named only the call's forwarding, which both runs had, and went to whoever led.

**Fix:** A piece from another node than the head counts as a lost answer, so the reading starts anew.

**Test:** `Listing.WhoseCoordinatorLeadsAgainIsNotSplicedFromTwoRuns`.

**Cost:** None.

**What failed:** Comparing the call's id. The result group gives a second run of one forwarding the first run's id. A first test passed without any fix, as the door never changed its way; the tester's script showed both mistakes.
