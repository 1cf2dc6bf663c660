# After a topic had gained a partition, rows got their newest version with an old long text

**Status:** Fixed

**Found by:** the connectors tester, at 6e2f1215.

**How it showed:** An update with a placeholder was read before the one that set the text, which was then dropped as stale. 9 of 60 rows were wrong in silence.

**Cause:** `RowOrder` was asked only about deletes without a version.

**Fix:** It is asked about patches too, so the second of two such messages to be read is a bad record.

**Test:** `test_a_placeholder_without_an_order_stops_it`.

**Cost:** A follower that is behind while such a topic gains partitions stops.

If the patch is read first, it is stored before the stop.
