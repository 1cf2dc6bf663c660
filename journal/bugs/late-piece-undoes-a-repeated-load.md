# A late piece of a killed load undid its repeat, and a deletion did not stop a load of rows with keys

**Status:** Fixed in 0.9.0. [A table has one counter of turns](../a-name-is-one-file.md#turns), and a begun deletion keeps loads out. See `tests/loading/test_late_pieces.py`. The rest of this page describes 305858cc.

**Found by:** the connectors' tester.

**How it showed:** A node was paused during `load --on-conflict=replace`, which was killed and run again through another node. When the first
node went on, 100,000 rows went back to earlier values. Also, `table delete --rows` ran during a load of the same file. Both succeeded, and
the table kept most of the file without a record.

**Cause:** Only a piece with a `place` had a ticket, and most pieces of a file with keys have none. Where they do, the partitions know the
file by its generation, so a new generation fenced nothing there.

**Fix:** Each command takes a `FileTurn` in the file's record, and its pieces carry that. A partition refuses a turn below the latest that it
has seen. That needs no further round, as two commands can only conflict in a partition that both write to.
A pipe has no record, so its pieces take the time as their turn, under an id that follows from its first key. A loader that is alive sends a refused piece again without a turn. So only a killed one is shut out, and neither a wrong clock nor a second pipe stops a load.

**Test:** `tests/loading/test_late_pieces.py`.

**Cost:** New fields of level 2 in the record and in three kinds of log entry. Of two loads of one source that replace or update rows at the
same time, the earlier now fails. A file that is sent again or deleted leaves a note in each of its partitions for 30 days.

**What failed:** Giving every piece a `place` was weighed. The partitions would then pass over rows that a repeat must replace, and the entry
of an update has no span. At level 1 a node refuses any new option of a piece, and a record has no room for an id, so the fence waits for
level 2.

**What is left:** A late piece of a pipe is not fenced by a load with another first key, or from a machine whose clock is behind.
And a load that starts during a deletion is not refused: the deletion then fails by name, or succeeds if it had sent all its pieces, and the load's rows stay, whole and with their record
(`test_a_load_that_starts_during_a_deletion_ends_it`). The cluster cannot tell a deletion that is under way from one that was killed:
it gets the same requests in `test_a_late_piece_of_a_deletion_spares_the_next_load`, where the load must pass, and in `test_no_load_of_rows_with_keys_starts_during_their_deletion`, which is expected to fail.
