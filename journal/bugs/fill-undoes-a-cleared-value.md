# A fill puts an old value into a column that a later version has cleared

**Status:** Fixed in 0.10.0.

**Found by:** the reviewer of the project's admitted faults.

**How it showed:** A row had `fraud` at version 2, which the source never had.

**Cause:** A fill ignores its row's version.

**Fix:** A row of a fill with a lower version than the stored one is stale. One without a version still fills any row. A field of `UpdateRows` says so, and older entries keep their outcome.

**Test:** `test_a_fill_from_an_older_version_undoes_no_clearing`, and the partition's model test.

**Cost:** Level 4. A backfill from an old snapshot that names versions now leaves out the rows that have changed since, and counts them as `stale`.
