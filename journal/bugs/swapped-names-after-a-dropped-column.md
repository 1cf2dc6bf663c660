# A follower misjudges where a column stands in the log

**Status:** Fixed.

**Found by:** the reviewer of the PostgreSQL fixes.

**How it showed:** After a column had been dropped, two others swapped names for one update, and the wrong value was stored. The fix also
showed that a generated column before a followed one stopped the follower at its first change.

**Cause:** Any place between the present one and the column's number passed. The present one counted generated columns, which the log may
lack.

**Fix:** The fingerprint has each column's place, and since when. It also has the last column of a look that the log has been read up to. A
followed column may have stood elsewhere only if that leaves room for all that were surely there.
A column that is added can hide that an earlier one was dropped. If the followed column was altered in such a backlog, its changes take the
source's present row. If it is in the key, the follower stops.

**Test:** `swapped_after_a_drop` and `generated_column_first` in `tests/follow/test_postgres_migrations.py`, and `drop_and_swap` and
`*swapped_beside_a_scratch_column` in `tests/follow/test_postgres_backlogs.py`.

**Cost:** About 20 bytes of the note for each column. A needless stop if, between two looks, a column of the key is altered, one before it
is dropped and a third is added.
