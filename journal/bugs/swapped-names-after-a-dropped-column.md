# A follower misjudges where a column stands in the log

**Status:** Open for a drop and a swap between the same two looks. Otherwise fixed.

**Found by:** the reviewer of the PostgreSQL fixes.

**How it showed:** After a column had been dropped, two others swapped names for one update, and the wrong value was stored. The fix also
showed that a generated column before a followed one stopped the follower at its first change.

**Cause:** Any place between the present one and the column's number passed. The present one counted generated columns, which the log may
lack.

**Fix:** The fingerprint has each column's place, and since when. The lower bound leaves out generated columns. A swap in the same backlog
as the drop still passes.

**Test:** The cases `swapped_after_a_drop` and `generated_column_first` in `tests/follow/test_postgres_migrations.py`. What is open is a
case of `test_a_change_between_two_looks_stops_it`, expected to fail.

**Cost:** 16 bytes of the note for each column.
