# A follower that stopped within a large transaction left calls at 503

**Status:** Fixed in 0.10.0.

**Found by:** the tester of sources.

**How it showed:** A bad record late in a transaction of 150,000 rows stopped the follower after its first batches, whose partitions then refused every read.

**Cause:** Batches were sent before the rest of their transaction had been read.

**Fix:** They wait in an unlinked file until the commit. If that cannot be written, they are sent at once as before.

**Test:** `test_a_bad_record_late_in_a_large_transaction_stops_no_call`, `test_a_large_transaction_needs_no_temporary_file`.

**Cost:** Such a transaction takes its size in `TMPDIR`, and its reading no longer overlaps its storing.

**What failed:** To read it twice needs no disk, but PostgreSQL would decode from the slot's start for each one. It was not built.
