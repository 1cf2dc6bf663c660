# Deletes keep their version

In a table with `version_by`, a late event lost against the stored row. Once that row was deleted there was nothing to lose against, so an insert that a feed delivered again brought the row back, and every total with it was wrong.
A tester found it by replaying a feed of changes as Kafka does after a consumer's restart.

## Where the versions lie

The options were compared by reading, not by measuring.

| Option | Verdict |
|---|---|
| Keep the row, marked as deleted | Its values would stay on disk, and erasure promises that they go |
| Put the versions among the remembered ids of writes | That table already expires and replicates, but its rows are outcomes of writes, and have another lifetime |
| A side table for each table | Each table with rows costs a replica about 4 KB, and every path that lists tables (snapshots, backups, drops, purges) would need to pair them |
| **One hidden table for each partition** | It is stored in blocks like any other, so it needs no memory of its own, and copies and backups carry it. A partition that has never had a versioned delete skips the check |

A row of it has a hash of the primary key, the version, and the time until which it lasts. The hash is keyed by the table's id, so a table that is made again under the same name starts clean.
That time is on the clock of the log, so all replicas forget a version at the same entry.

## What it costs users

- A row that is made again needs a greater version. A feed that restarts its versions at 1 must use its position in the log instead.
- Someone with a node's files who guesses a whole primary key can tell that it was deleted. No purge removes that, or a purge would reopen the hole.
- After `deleted_version_retention` an old event gets through again. The default of 30 days is four times the week for which a Kafka topic keeps events.
