# Tallies of calls that had ended shut out other tops until their deadlines

**Status:** Fixed

**Found by:** the `record` tester, at c1e4fcb.

**How it showed:** After a burst of tops with a deadline of a minute, or 30 that failed on one host, an idle cluster refused such calls for most of that minute.

**Cause:** A host frees a kept tally on a release or at the deadline. None was sent for a report that came late, failed its witnesses, was dropped by the gate or met a relay's error, nor by a coordinator that had died.

**Fix:** Whoever drops a report releases its tallies. A host also frees those of a node whose connection breaks.

**Test:** `tests/calls/test_orphan_tallies.py`.

**Cost:** A top whose connection to a host breaks between two rounds orders that host's partitions again.
