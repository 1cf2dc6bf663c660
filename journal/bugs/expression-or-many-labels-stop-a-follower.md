# A dropped expression, or many new labels, stop a follower needlessly

**Status:** Open for the labels. Fixed for the expression.

**Found by:** the reviewer of the second fixes.

**How it showed:** It asked for `--copy-again` after `DROP EXPRESSION` of an unfollowed column in a backlog, and after 30 labels were added
before the same one.

**Cause:** `check_names` counts the column that the old log lacks. PostgreSQL renumbers labels when their order runs out of precision, which
looks like a renaming.

**Fix:** A column may have stood further back by as many columns as the log lacks. A renumbering writes the same rows of `pg_enum` as two
labels that swap names and swap back, so to go by the names would trade a stop for a wrong table.

**Test:** `dropped_expression` in `tests/follow/test_postgres_backlogs.py`. `renumbered_labels` in `tests/follow/test_open_postgres_bugs.py`
is expected to fail.
