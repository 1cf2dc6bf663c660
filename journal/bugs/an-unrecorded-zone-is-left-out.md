# A zone that no record keeps doubles rows if it is left out

**Status:** Open

**Found by:** the reviewer of the Kafka fixes, at 119b36a8.

**How it showed:** 0.7.0 followed a topic with date keys in `--timezone=Europe/Berlin`. The first command after the upgrade left that out, and an update added a second row.

**Cause:** 0.7.0 kept no options, and `source forget` erases them. Stored keys are sampled only if a zone is given.

**Fix:** None has been tried. Keys that are no midnights in UTC may as well have come with offsets of their own, so a sample could only guess.

**Test:** `test_a_zone_that_no_record_keeps_doubles_no_row`, which is expected to fail.
