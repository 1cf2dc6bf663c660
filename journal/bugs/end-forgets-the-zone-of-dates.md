# A topic that is read anew doubles rows whose key has a date

**Status:** Open.

**Found by:** the tester of connectors.

**How it showed:** After `--timezone` was added, `--end` and a new start stored each row again.

**Cause:** `--end` removes the record that kept dates in UTC.

**Fix:** Not tried. A topic needs a way to its start that keeps its options.

**Test:** `test_a_topic_that_is_read_anew_keeps_the_keys_of_its_dates`, expected to fail.
