# A zone that is added at level 1 doubles rows after going back

**Status:** Fixed

**Found by:** the tester of the connections' fixes.

**How it showed:** A source with a date in its key began without `--timezone` and got one later. Under 0.7.0, the same command then added a row for an update, and missed a delete.

**Cause:** The dates of such a source stay in UTC, but 0.7.0 reads them in the zone.

**Fix:** Until the finish, a new source refuses an added zone other than `UTC` if its key or version has a timestamp. The zone is not recorded, so the earlier command still works.

**Test:** `test_a_zone_that_is_added_over_date_keys_waits_for_the_finish`.

**Cost:** The zone also waits if that column has never had a date, as no record tells. A source that 0.7.0 began is not refused: there, a new zone moves dates under 0.7.0 as it always did.
