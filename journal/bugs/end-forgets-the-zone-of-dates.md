# A topic that is read anew doubles rows whose key has a date

**Status:** Fixed in 0.10.0.

**Found by:** the tester of connectors.

**How it showed:** After `--timezone` was added, `--end` and a new start stored each row again.

**Cause:** `--end` removes the record that kept dates in UTC.

**Fix:** If the feed may have stored a date in UTC, `--end` leaves a record that says so. A new feed of that name goes on with it while the table has rows, unless it makes a copy.

**Test:** `test_a_topic_that_is_read_anew_keeps_the_keys_of_its_dates`.

**Cost:** `source list` shows that record, `ended:NAME`, until a replacement or `source forget`.
