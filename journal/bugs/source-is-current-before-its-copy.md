# A new source of PostgreSQL counted as current before its copy began

**Status:** Fixed.

**Found by:** a test of following, which compares the tables as soon as the lag says that they are equal.

**How it showed:** While the slot was being made, `status` said that the empty table follows its source.

**Cause:** The record's first save came before the copy set `copying`.

**Fix:** It is set from the first save on, as for a folder.

**Test:** `test_a_source_that_waits_for_its_slot_is_copying` in `tests/follow/test_postgres_gaps.py`.

**Cost:** None.
