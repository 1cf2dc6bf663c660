# A zone that no record keeps doubles rows if it is left out

**Status:** Fixed

**Found by:** the reviewer of the Kafka fixes, at 119b36a8.

**How it showed:** 0.7.0 followed a topic with date keys in `--timezone=Europe/Berlin`. The first command after the upgrade left that out, and an update added a second row.

**Cause:** 0.7.0 kept no options, and `source forget` erases them. Stored keys are sampled only if a zone is given.

**Fix:** A sample cannot name the zone, but it can raise the doubt. A source that has neither a zone nor kept options samples the stored keys and versions. If one may be a midnight elsewhere, its record says so, and a bare date in such a column stops the follower until `--timezone` is given. Times with offsets never do.

**Test:** `test_a_zone_that_no_record_keeps_doubles_no_row`, which now expects that stop.

**Cost:** One sample at the first start. A token that may not read cannot take it.
