# With `--rejects`, messages that use a column just added are set aside

**Status:** Fixed.

**Found by:** the connectors' tester.

**How it showed:** For up to a second after the table gained the column, good messages were rejected and never stored.

**Cause:** A batch of only rejects took its positions as stored before the node refused it for the old definition.

**Fix:** Before it writes any reject, the follower saves its old state, which fails if the table has changed. It then reads the records
again.

**Test:** `test_a_column_that_the_table_has_just_gained_rejects_nothing` in `tests/follow/test_followed_values.py`.

**Cost:** One more request for each batch with rejects.
