# Small writes outrun an archive, and leave times that cannot be restored

**Status:** Fixed

**Found by:** the review of the known faults. It is what [the fix for loads](load-outruns-the-archive.md) left.

**How it showed:** Entries under 2 KiB that kept coming faster than the archive took them ended in a gap. So did a load beside a store that stalled or failed for 10 s.

**Cause:** Only large entries gave way, and only by the bytes of the backlog, not by its entries. The nodes dropped the backlog 10 s after the last read.

**Fix:** From three quarters of either bound on, a leader takes small writes only against a credit of half of what the archive last read from it. The keeper renews its marks for 45 s after its last stored head, whatever the store does, and beyond that only while one unbroken try carries bytes.

**Test:** `SmallWrites.*`, and `test_the_logs_are_kept_through_a_short_outage` in `tests/archive/test_bad_links.py`.

**Cost:** A store that is slower than the live writes now slows them, once some two million wait on one node. One that dies then stops them for about a minute. The log may hold a third more entries in memory. A write costs two comparisons more. Calls never wait, so an archive that cannot even keep up with their results is too small, and gets a gap.

**What failed:** Weighed, not built: to refuse all small writes above the bound. The log is freed by whole segments, so they would have stood still for as long as the archive needs for one.
