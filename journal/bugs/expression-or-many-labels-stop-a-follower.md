# A dropped expression, or many new labels, stop a follower needlessly

**Status:** Open.

**Found by:** the reviewer of the second fixes.

**How it showed:** It asked for `--copy-again` after `DROP EXPRESSION` of an unfollowed column in a backlog, and after 30 labels were added
before the same one.

**Cause:** `check_names` counts the column that the old log lacks. PostgreSQL renumbers labels when their order runs out of precision, which
looks like a renaming.

**Fix:** None yet.

**Test:** `dropped_expression` and `renumbered_labels` in `tests/follow/test_open_postgres_bugs.py`, expected to fail.
