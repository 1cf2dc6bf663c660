# A load does not yield to an archive whose round takes over 10 s

**Status:** Fixed. A put to a folder shows no progress, so it counts as [a stall](small-writes-outrun-the-archive.md) after 45 s.

**Found by:** the tester of the fixes of the standby.

**How it showed:** At 4 Mbit/s a load of 120 MB left a gap, with 50 GiB free.

**Cause:** The nodes took a reader for idle 10 s after its last read.

**Fix:** Once a round has moved 256 KiB, the keeper renews its marks every 2 s, by a read that asks for nothing.

**Test:** `test_the_logs_are_kept_through_a_round_that_takes_long` in `tests/archive/test_bad_links.py`.

**Cost:** An archive that stalls within a large put holds the logs for up to a minute longer.

**What failed:** Nothing.
