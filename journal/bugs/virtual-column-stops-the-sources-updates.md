# A follower's publication stops the updates of a table with a virtual column

**Status:** A limit, which stays, for a column that is added later. Fixed for one that is there at the start.

**Found by:** the reviewer of the PostgreSQL fixes.

**How it showed:** PostgreSQL 18 refused `UPDATE` and `DELETE` in a followed table with `REPLICA IDENTITY FULL` and a virtual generated
column.

**Cause:** The identity includes the column, and no publication can.

**Fix:** The follower refuses to publish such a table. It cannot act in a transaction that adds the column later.

Every form of publication was tried on version 18: by name, of all tables, and with a list of columns. Each that has updates stops them.
Only a plugin that needs no publication, such as `test_decoding`, avoids that, and it sends the changes of the whole database.

**Test:** `test_a_virtual_column_in_the_identity_is_refused_unpublished`, and `test_a_table_that_gets_a_virtual_column_can_be_updated`,
which is expected to fail. Both need PostgreSQL 18.
