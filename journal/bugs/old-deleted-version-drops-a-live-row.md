# After `version_by` is taken off and put back, an old deleted version drops a live row

**Status:** Fixed in 0.10.0, if it is put back after `upgrade finish`.

**Found by:** the tester of clients and connectors.

**How it showed:** A row was deleted at version 5, and came back at version 1 while the table had no `version_by`. Once it had that column again, a refill or a mirror's copy left the row out as stale.

**Cause:** Deleted versions were kept under a hash of the column's id, so they held again, although rows had been written past them.

**Fix:** The hash also covers the version of the table that last chose a `version_by`. A mirror's erasures do not rest on that, and stay.

**Test:** `test_a_row_that_came_back_without_versions_outlasts_their_return`.

**Cost:** One field of a schema. Deletes from before such a pause no longer keep a late write out, as they did not during it.
