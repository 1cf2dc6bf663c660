# A follower's publication stops the updates of a table with a virtual column

**Status:** Open for a column that is added later. Fixed for one that is there at the start.

**Found by:** the reviewer of the PostgreSQL fixes.

**How it showed:** PostgreSQL 18 refused `UPDATE` and `DELETE` in a followed table with `REPLICA IDENTITY FULL` and a virtual generated
column.

**Cause:** The identity includes the column, and no publication can.

**Fix:** The follower refuses to publish such a table. It cannot act in a transaction that adds the column later.

**Test:** `test_a_virtual_column_in_the_identity_is_refused_unpublished`, and `test_a_table_that_gets_a_virtual_column_can_be_updated`,
which is expected to fail. Both need PostgreSQL 18.
