# A follower misses the renaming of a label that it never saw

**Status:** Open for arrays, ranges and swapped new labels. Otherwise fixed.

**Found by:** the reviewer of the PostgreSQL fixes.

**How it showed:** A label was added, used and renamed while no follower ran. The table kept the old name.

**Cause:** The fingerprint covers only the labels of the last look.

**Fix:** Each value of an enum in the log must be one of its present labels. Labels within arrays and ranges are not checked, and two new
labels may swap names.

**Test:** `test_a_new_label_that_was_renamed_stops_it` in `tests/follow/test_postgres_migrations.py`. A range is a case of
`test_a_change_between_two_looks_stops_it`, expected to fail.

**Cost:** A query in each look for each column of an enum.
