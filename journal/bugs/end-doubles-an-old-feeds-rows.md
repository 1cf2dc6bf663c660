# After its end, a topic that 0.7.0 began doubles its rows

**Status:** Open.

**Found by:** the reviewer of the second fixes.

**How it showed:** A count of time was in the primary key, with `--timezone=Europe/Berlin`. After an upgrade, `--end` and the same command,
each row was there twice, an hour apart.

**Cause:** The mark of an ended source keeps its options, but not that an old release began it, which read such keys in UTC.

**Fix:** None yet. The mark should keep that for as long as the table keeps those rows, which nothing tracks.

**Test:** `tests/upgrades/test_old_feeds.py`, expected to fail.
