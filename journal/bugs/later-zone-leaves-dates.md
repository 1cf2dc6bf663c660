# A follower that gains `--timezone` keeps dates at midnight UTC

**Status:** Fixed in 0.10.0 for mirrors. For other tables it is a limit.

**Found by:** the reviewer of the project's admitted faults.

**How it showed:** By reading: a new copy has them at midnight in the zone.

**Cause:** Stored keys must not move, and no record says whether a date was stored.

**Fix:** A feed's record says that it has stored no bare date, until just before the first batch with one. While it does, a new zone counts for dates too. Afterwards a mirror needs `--copy-again` for it. The entry names the follower's generation, so an earlier release that takes over voids it.

**Test:** `test_a_later_zone_moves_dates_or_is_refused`, `test_a_later_zone_counts_for_dates_if_none_is_stored`. Two tests had a mirror keep its dates in UTC without a word. `test_a_later_zone_moves_no_key` and `test_a_later_zone_doubles_no_row_with_a_date_in_its_key` now expect the refusal, take its way on, and check the rows as before.

**Cost:** Two requests at a feed's first date. A mirror with times that an earlier release began without a zone counts as having dates.

**What failed:** Refusing the option for every table with times would stop each follower that is told to add it. A search of the table for midnights would find one in any large table.

**What is left:** A topic's table with `version_by`, without a key, or with kept rows cannot be copied anew, and its keys must not move. Its dates all stay in UTC.
