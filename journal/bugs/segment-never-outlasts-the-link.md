# A standby stayed behind a segment that its link never carried whole

**Status:** Fixed

**Found by:** the tester of the fixes of the standby. It is what [the fix for broken links](broken-link-costs-the-backlog.md) left.

**How it showed:** With a link that broke every 5 MB, a write of 12 MB never arrived.

**Cause:** A broken request for a segment began again at its start, or at its fourth megabyte.

**Fix:** The bytes of a broken range count, and the next request goes on from them under the same ETag. The store keeps them through a failed reading.

**Test:** `test_a_segment_arrives_though_the_link_never_carries_it_whole` in `tests/archive/test_bad_links.py`.

**Cost:** A part of one segment stays in memory during an outage.

**What failed:** Nothing.
