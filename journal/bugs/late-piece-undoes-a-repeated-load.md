# A late piece of a killed load undid its repeat, and a deletion did not stop a load of rows with keys

**Status:** Fixed from level 2 on.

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
level 2. Input without a name has no record, and so no turn.
