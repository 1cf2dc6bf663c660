# A standby on a slow link reads the same segments for ever, and a fast one passes its memory

**Status:** Fixed

**Found by:** the tester of the operator's tools.

**How it showed:** At 8 Mbit/s it read 148 MB and stored no row. From a fast S3, a node of 1,024 MiB took 1,575.

**Cause:** Each cut waited for 16 whole segments that it threw away, and a call of 60 s counted as silence.

**Fix:** Silence is a time without a byte. A reading takes all that it has asked for, and S3 reads only 3 MiB of each object ahead. The same cases took 80 MB and 615 MiB.

**Test:** `test_a_backlog_is_fetched_once_…` in `test_promotion.py`.

**Cost:** The rest of a larger segment comes in a second request, one at a time, also in a restore.

**What failed:** Nothing.
