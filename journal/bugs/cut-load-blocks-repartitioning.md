# An abandoned load blocked a change of the number of partitions

**Status:** Fixed

**Found by:** the known-issues tester, at 3032c238.

**How it showed:** The refusal named no way on that worked.

**Cause:** The ranges of an unfinished load never age.

**Fix:** The refusal is right, since the load may still be taken up and its ranges mean nothing in other partitions. It now names `source forget`, as the manual does, after which the restore keeps every row.

**Test:** `test_a_load_that_was_under_way_is_refused_before_anything_changes` in `tests/backups/test_other_partitions.py`.

**Cost:** None.
