# A call or an export misses or doubles a row that moves between partitions

**Status:** A limit, which stays: partitions share no timestamp. Asking again was tried, and does not work.

**Found by:** a tester of the known issues, at 3032c238.

**How it showed:** PostgreSQL kept changing the partition key of some of 200 followed rows. `count(*)` was often not 200, and exports lacked rows or had them twice.

**Cause:** A move is two writes to two Raft groups: a delete, and then an insert. Between them the table really lacks the row. A call also reads each
partition at its own moment, so it can come before the delete in one and after the insert in the other.

**What failed:** A client asked twice in a row with full receipts, on three nodes with 12 partitions, for 15 s at each pace on a busy machine. Each transaction moved about four rows.

| Pause between transactions | Pairs of calls | First count wrong | Both counts equal | of those, wrong | All log indexes equal | of those, wrong |
|---|---|---|---|---|---|---|
| 20 ms | 413 | 142 | 194 | 7 | 27 | 0 |
| 2 ms | 360 | 183 | 85 | 3 | 7 | 0 |

To publish when two answers agree still publishes wrong ones. To publish when no partition has changed refuses 93 to 98% of the tries at this small load, and would do so under any steady writes,
moves or not. Nor is it sound: while a follower is down between the two writes, nothing changes and the row is missing. Inserting first only turns that into a doubled row.

**What a fix takes:** A commit across partitions and a read at one instant of all of them, which means a common order of writes and kept versions. Writes are atomic within one partition by design.

**Test:** `test_each_row_is_there_once_when_its_move_has_ended` checks what does hold. No test covers the export.
