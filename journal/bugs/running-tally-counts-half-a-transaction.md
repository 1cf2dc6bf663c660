# A call that a running tally served counted half of a transaction

**Status:** Fixed.

**Found by:** the tester of fences and the tester of sums, at 13bb2623.

**How it showed:** Several clients asked for one slow report on a mirror of PostgreSQL, beside transactions of several batches. Some got `200` with the first batch alone.

**Cause:** A host checked that the fenced versions were whole. An order that had waited then moved to the latest moment of its timeline, which follows whatever the partitions apply. So did its labels, and the copy of recent rows.

**Fix:** `Timelines::reach` is the only way to a later version. It now gives one only if `check_versions` passes it for all tables of the job. Otherwise the order reads its fenced versions.

**Test:** `LaterVersions.AnOrderThatHasWaitedCountsNoPartOfATransaction`.

**Cost:** Such an order scans. Each other one checks the partitions that have changed since its fence.

**What failed:** Keeping such versions out of the timeline would have missed the labels, whose table it does not follow.
