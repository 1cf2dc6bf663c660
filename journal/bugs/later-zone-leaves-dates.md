# A follower that gains `--timezone` keeps dates at midnight UTC

**Status:** Open.

**Found by:** the reviewer of the project's admitted faults.

**How it showed:** By reading: a new copy has them at midnight in the zone.

**Cause:** Stored keys must not move, and no record says whether a date was stored.

**Fix:** None yet. Refusing the option for every table with times would stop each follower that is told to add it.

**Test:** `test_a_later_zone_moves_dates_or_is_refused`, expected to fail.
