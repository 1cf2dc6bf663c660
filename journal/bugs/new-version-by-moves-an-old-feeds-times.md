# A new `version_by` drops updates of a source that 0.7.0 began

**Status:** Fixed

**Found by:** the reviewer of the Kafka fixes, at 119b36a8.

**How it showed:** After a Debezium timestamp became the `version_by`, an update of an hour later was dropped as stale.

**Cause:** Such a source read its table's present version column in UTC, and other columns in `--timezone`.

**Fix:** The record keeps which column was the version when the options were first kept, and that one stays in UTC.

**Test:** `FeedOptions.AnotherVersionByMovesNoTimeOfAnOldFeed`.

**Cost:** One more entry among the record's options. Times that 0.7.0 itself stored stay off by the zone's offset.
