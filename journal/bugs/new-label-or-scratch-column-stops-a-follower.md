# A new label or a scratch column stops a follower needlessly

**Status:** Open.

**Found by:** a reviewer of earlier fixes.

**How it showed:** It asked for `--copy-again` after a transaction used one of two labels that were added while it ran. So it did after a
backlog in which a column was added, filled and dropped before a followed one was added.

**Cause:** `keeps_its_labels` orders by transaction id, not by commit. `find_misread` takes the dropped column for the followed one.

**Fix:** None has been tried. Without those checks, a renaming gives wrong rows silently.

**Test:** `test_an_older_transaction_may_use_a_new_label` and `scratch_column` in `tests/follow/test_open_postgres_bugs.py`, expected to
fail.

**Cost:** None.
