# A follower misses the renaming of a label that it never saw

**Status:** Fixed.

**Found by:** the reviewer of the PostgreSQL fixes.

**How it showed:** A label was added, used and renamed while no follower ran. The table kept the old name.

**Cause:** The fingerprint covers only the labels of the last look.

**Fix:** Each label in the log, also within arrays and ranges, must be a present one. It and another must not both have been written by
later transactions, as a name may then have passed between them. That goes by transaction ids, so it misses such an exchange by a
transaction that began to write first.

**Test:** `test_a_new_label_that_was_renamed_stops_it` in `tests/follow/test_postgres_migrations.py`, and the cases with labels in
`tests/follow/test_postgres_backlogs.py`.

**Cost:** A query in each look for each column of an enum. A needless stop if two labels are added after a transaction has begun to write,
and that uses one.
