# A new label or a scratch column stops a follower needlessly

**Status:** Fixed, as is the case of [a label in the primary key](new-label-renamed-is-missed.md).

**Found by:** a reviewer of earlier fixes.

**How it showed:** It asked for `--copy-again` after a transaction used one of two labels that were added while it ran. So it did after a
backlog in which a column was added, filled and dropped before a followed one was added.

**Cause:** Labels were ordered by transaction id, not by commit. The dropped column was taken for the followed one under another name.

**Fix:** Neither the log nor the catalog can tell these from a renaming, so such a change takes the source's present row, which is right in
both cases. A column that is added, filled and then renamed to a followed name therefore stops nothing either.

**Test:** `test_an_older_transaction_may_use_a_new_label` and `test_a_doubtful_change_takes_the_row_of_the_source` in
`tests/follow/test_postgres_backlogs.py`.

**Cost:** A query for each such change, whose row is ahead until the log has caught up. The proof has new fields.
