# A dropped expression, or many new labels, stop a follower needlessly

**Status:** Fixed in 0.9.0 by [copying anew on doubt](../postgres-copies.md), which needs no operator. See `test_labels_may_be_renumbered_while_they_are_used` in `tests/follow/test_postgres_backlogs.py`.

**Found by:** the reviewer of the second fixes.

**How it showed:** It asked for `--copy-again` after `DROP EXPRESSION` of an unfollowed column in a backlog, and after 30 labels were added
before the same one.

**Cause:** `check_names` counts the column that the old log lacks. PostgreSQL renumbers labels when their order runs out of precision, which
looks like a renaming.

**Fix:** A column may have stood further back by as many columns as the log lacks. A renumbering writes the same rows of `pg_enum` as two
labels that swap names and swap back, so the changes before the look that finds it take the source's present rows. That is too late for
those that are stored already, and to look before each transaction would load the source without pause.

**Test:** `dropped_expression`, `renumbered_labels` and `labels_swapped_and_back` in `tests/follow/test_postgres_backlogs.py`.
`test_labels_may_be_renumbered_while_they_are_used` in `tests/follow/test_open_postgres_bugs.py` is expected to fail.
