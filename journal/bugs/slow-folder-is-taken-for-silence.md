# A slow folder is taken for a silent one

**Status:** Fixed

**Found by:** the tester of the fixes of the standby.

**How it showed:** At 1 MB/s a promotion without the archive gave up with 0 of 14,000 rows, and at 4 Mbit/s a standby never got past a load.

**Cause:** Only S3 counted its bytes, so a folder's silence was the age of a whole reading.

**Fix:** A folder is read in pieces of 256 KiB, which count. They do not while a put runs, so that they hide none that hangs.

**Test:** `test_a_slow_folder_is_not_taken_for_a_silent_one` in `tests/archive/test_bad_links.py`.

**Cost:** One system call for each piece.

**What failed:** Nothing.
