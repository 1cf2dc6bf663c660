# Once a new column takes a renamed one's name, old writers fill the new one

**Status:** Open.

**Found by:** a review of the known issues.

**How it showed:** After `total` became `cents` and a new `total` was added, a writer that still sent `total` left `cents` null.

**Cause:** A request does not say which names it knows.

**Fix:** None yet. It is refused only in tables with followers or loaded files.

**Test:** `test_an_old_writer_does_not_fill_the_column_that_took_its_name` in `tests/columns/test_new_schemas.py`, an expected failure.

**What failed:** Nothing was built. A flag on the change would stop migrations that follow the manual of 0.9.0, such as an exchange of two names. Refusing rows that have the reused name but not the renamed column would stop new writers that leave out their nulls.
