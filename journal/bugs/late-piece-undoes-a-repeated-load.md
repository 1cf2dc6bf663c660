# A late piece of a killed load undid its repeat, and a deletion did not stop a load of rows with keys

**Status:** Fixed in part: from level 2 on, and for input with a name.

**Found by:** the connectors' tester.

**How it showed:** A node was paused during `load --on-conflict=replace`, which was killed and run again through another node. When the first
node went on, 100,000 rows went back to earlier values. Also, `table delete --rows` ran during a load of the same file. Both succeeded, and
the table kept most of the file without a record.

**Cause:** Only a piece with a `place` had a ticket, and most pieces of a file with keys have none. Where they do, the partitions know the
file by its generation, so a new generation fenced nothing there.

**Fix:** Each command takes a `FileTurn` in the file's record, and its pieces carry that. A partition refuses a turn below the latest that it
has seen. That needs no further round, as two commands can only conflict in a partition that both write to.

**Test:** `tests/loading/test_late_pieces.py`.

**Cost:** New fields of level 2 in the record and in three kinds of log entry. Of two loads of one source that replace or update rows at the
same time, the earlier now fails. A file that is sent again or deleted leaves a note in each of its partitions for 30 days.

**What failed:** Giving every piece a `place` was weighed. The partitions would then pass over rows that a repeat must replace, and the entry
of an update has no span. At level 1 a node refuses any new option of a piece, and a record has no room for an id, so the fence waits for
level 2.

**What is left:** Input without a name has no record, and so no turn. And a load that starts during a deletion is not refused: the deletion then
fails, or succeeds if it had sent all its pieces, and the load's rows stay. No fix has been tried for either.
`test_a_late_piece_of_a_pipe_does_not_undo_the_next_load` and `test_no_load_of_rows_with_keys_starts_during_their_deletion` are expected to fail.
