# While a correction was cut, other commands did not know of its old rows

**Status:** Fixed in 0.9.0. [A name is one file](../a-name-is-one-file.md), and no correction begins any more. While one of 0.8.0 is unfinished, new files are refused. See `test_a_cut_correction_is_finished_before_anything_else`. The rest of this page describes 305858cc.

**Found by:** the tester of the loading fixes.

**How it showed:** After `source forget` and a load, the table had both versions. A copy of the old version was loaded beside it without a refusal.

**Cause:** Since [a correction is one step](half-corrected-file-is-counted.md), the record changes before the old rows go, and keeps only their id.

**Fix:** `source forget` refuses such a record. While there is one, a new file is refused if its first row is stored as the first of that id.

**Test:** `test_a_source_is_not_forgotten_during_its_correction` and `test_a_copy_of_the_old_version_is_known_until_that_has_gone`.

**Cost:** A new file scans the table while a correction is unfinished.

**What is left:** A follower lists all records once, so it misses a correction that is cut later. It then stores the copy, and the old rows stay beside it until the correction ends. That has no test.
