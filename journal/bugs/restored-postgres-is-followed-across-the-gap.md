# A restored PostgreSQL was followed once its new log was long enough

**Status:** Fixed.

**Found by:** the follow tester.

**How it showed:** After a snapshot of its folder was put back, the table lacked 750 rows and had 1,000 that no longer existed.

**Cause:** Only the length of the log was compared, and no refusal was saved.

**Fix:** The note has the last commit that changed the table. The log must bring it again, and no other change before the table's position.
A break is saved until `--copy-again`.

**Test:** `test_a_restored_server_is_refused_however_long_its_log` in `tests/follow/test_postgres_gaps.py`.

**Cost:** A start reads the log again from that commit, or from the slot's position if that is later.
