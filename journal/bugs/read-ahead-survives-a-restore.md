# A table keeps values that a restore of PostgreSQL has undone

**Status:** Fixed in 0.9.0: [nothing is read ahead](../postgres-copies.md). See `test_a_row_keeps_nothing_that_a_restore_undoes` in `tests/follow/test_postgres_long_texts.py`.

**Found by:** the tester of the PostgreSQL fixes.

**How it showed:** A follower that was behind read the present row for a move with a long text. PostgreSQL was then restored to between the
move and that row's last update. The table was called current with the lost value.

**Cause:** The witness covers only the commits that the log has brought, and the row came from a later one.

**Fix:** The proof keeps the server's start time. If that changes while rows are ahead, the follower scans the source and stores those rows
again before the table counts as current. To stop instead would ask for a new copy after a plain restart, and to compare the end of the log
would miss a busy server.

At first the scan ran at once, and so doubled rows whose move was still in the backlog
(`test_a_restart_doubles_no_row_whose_move_is_to_come`). It now waits for the backlog, and leaves out rows that were written after the
follower connected. A move can still show twice until the log has caught up if it was in an open subtransaction then, the table is rewritten
meanwhile, or the role may read only some columns. Only then can a second restore leave a row that the scan has brought.

A row whose next change was rejected kept its lost value, as the source no longer has its last good ones. The follower now stops for
`--copy-again` if a row that may have been read ahead is stored here and bad there.

**Test:** `test_a_row_that_is_read_ahead_keeps_nothing_that_a_restore_undoes` in `tests/follow/test_postgres_long_texts.py`, and there
`test_a_rejected_row_keeps_nothing_that_a_restore_undoes`.

**Cost:** Two scans after such a restart, and with such a bad row a new copy, even if nothing was lost.
The keys are in a Bloom filter, so after some hundreds of them other rows are stored again too, up
to all. The proof has new fields.
