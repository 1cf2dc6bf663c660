# Changing columns

## The problem

A table could only gain nullable columns. Any other change took a new table, a reload and new deploys, and a follower of PostgreSQL could not copy into a table of another shape. The aim was to rename, widen and drop columns and to allow nulls
while the table serves, without a rewrite, and without a live service ever reading the wrong column or a cut value.

Storage made this cheap. Blocks and log entries know columns by position, and store an `int32`, an `int64` and a decimal in the same frames. Plans and stored sums know them by id. So the work lay in all that knows a column by its *name* or its *width*.

## The decision

The schema remembers each column's past, with the last version of the table that had each form. Whatever was made at some version is read as of that one: a service's deploy, a keyed write's first try, an export. The past is in the schema, so it reaches partitions, backups, the archive, a standby and a rescued catalog with no code of its own.

| Question | Chosen | Others, and why not |
|---|---|---|
| What a service's names mean | The columns of its deploy. A rollback inherits that | Former names as aliases, with a refusal to reuse one that a live service has. That guards only the live version: a rollback after two names were swapped would read the other column without a word |
| How a host knows the width that a function reads | The plan lists the columns that it takes as widened. All others are given as they began | Look into the manifest on the host: six places bind a scan, and menu items on disk have no manifest. A flag in the column's id survives every copy of a plan, but breaks each comparison of ids |
| A value that a narrow reader cannot hold | `422 overflow` for the call that meets it | Refuse the widening while such a service is live. But a deploy must match the table's type, so neither could go first |
| Nulls under a service that expects none | The change is refused | A refusal at the first null, as for widths. A service can declare `std::optional` beforehand, so nothing forces that |
| Writers and a former name | It finds its column until another takes it | Refuse it, as PostgreSQL does. Then no rename is possible under streaming writes without an outage, old files could not be read again, and `unknown_columns=ignore` would lose the values silently |
| A dropped column in input | An unknown column | Throw its values away unasked, which keeps followers and files' records whole. But a write is then acknowledged and partly lost, and sweeps that hash stored rows would no longer find a file's |
| When dropped values leave the disk | With a purge, or any merge | The scrub too, as for deleted rows. That rewrites the whole table and makes all its sums again, unasked |
| Who checks that nothing breaks | The node that takes the request, under a hash of what it saw | The catalog, which would have to store every manifest |
| Ids in a replacement's new schema | A column with the same name and values keeps its id and its past | Count from 1. Then live services lose their renamed columns, and inherited sums would read one type as another |

## What went wrong

- **A wrong sum, found by the second seed of the model test.** I had reasoned that a partition hears of a change before any plan can, so a plan is never wider than its partition. That holds for leaders. A follower applies up to 400 ms late, gets the menu at once, and so made sums for a 64-bit function from 32-bit chunks. They were served when it became the leader.
  With a counter in place, that case came up in at least 8 of 12 seeds, always while sums were made. The width now comes from the plan alone (`rows::type_for`).
- **A query can rest on a column that it does not read.** `count(fee)` is planned as `count(*)` if `fee` has no nulls. So a check of the columns that a scan reads is not enough, and a host refuses any query that is older than a change which allows nulls. Queries are planned for the coming schema as soon as its job is queued, so that this costs only those in flight a restart.
- **Replicas would have disagreed after a drop.** One that has merged a block has nulls where another still has values, and a write compares with the stored row to tell a duplicate. A hole is now null to every reader of stored rows.
- **The timeline's change log copies the table's types,** and would have cut a widened value to 32 bits. A change of columns now starts a new journal.
- **The advice after a drop brought a deleted row back.** A model that had not written this loaded a file, deleted a key and dropped a column. The next load asked for `--unknown-columns=ignore`, which counted as another reading, so the file was sent whole. That option no longer counts.
- **One unknown column fails a whole pass over a block.** A stage inherits the old table's menu, so an item that filtered by a column which the new schema lacks would have left it without any sums. Such items are no longer inherited.

## Figures

Three nodes with 120 partitions and 3 million rows, one run on a machine with a load of 200: a write to every partition took 16 ms, a rename 48, a widening 40 and 61, allowing nulls 54 and a drop 26. The purge after it took 1.5 s.
A change is two rounds to every partition, whatever the table's size. Not measured: a fleet, and the scan of a widened column by a 32-bit function, which checks each value without vector code. The running tallies of a changed table are made anew; its stored sums stay.

## Left

- The check of files' records is not atomic with the change. A file without a key whose first load begins in that moment is afterwards refused as changed.
- A keyed write that was stored in part when another column took one of its names gets `409 names_moved`, since neither reading suits all its partitions.
- The simulator draws no changes of columns. `tests/columns/test_columns_at_random.py` does, on real processes.
