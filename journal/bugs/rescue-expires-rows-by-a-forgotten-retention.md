# After a rescue, rows expire by a retention that had been taken away

**Status:** Fixed in 0.10.0.

**Found by:** the tester of the operator's tools.

**How it showed:** The surviving disk had missed `retention_s: 0`. Its 100 rows outlasted the rescue, and were erased by the next round of expiry.

**Cause:** Only a restore and a promotion held expiry back.

**Fix:** A rescue holds it too, until `table put` or `accept-time`. No node begins a round of expiry while it knows of a declaration that the catalog has yet to record.

**Test:** `test_no_row_expires_by_a_retention_that_a_rescue_may_have_brought_back`.

**Cost:** One more step after a rescue. The entry has a new field, from level 4 on.

**What failed:** Nothing.
