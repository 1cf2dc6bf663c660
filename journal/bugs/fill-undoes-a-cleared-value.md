# A fill puts an old value into a column that a later version has cleared

**Status:** Open.

**Found by:** the reviewer of the project's admitted faults.

**How it showed:** A row had `fraud` at version 2, which the source never had.

**Cause:** A fill ignores its row's version.

**Fix:** None yet. A row with a lower version should be stale, by a new field of `UpdateRows`.

**Test:** `test_a_fill_from_an_older_version_undoes_no_clearing`, expected to fail.
