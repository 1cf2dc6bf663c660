# A follower of PostgreSQL copies anew on doubt

**Problem.** PostgreSQL logs no rows for DDL, and leaves long values out of updates. Release 0.8.0 [worked out](postgres-proofs.md) what each
migration had done: from a census of the rows, the ages of rows and labels, the places of columns, and single rows that it read ahead of the log.
Each better guess had new misses, and where it could not tell, it stopped for `--copy-again`, which emptied
the table and refused calls until the copy was whole.

**Rule.** One query hashes the catalog. A batch is stored only after a look that sees its transactions has found the same hash, or only new
partitions. Any other hash starts a copy into a stage, with a slot of its own, unless that could erase what the source has lost. The verdicts are
pure functions in `pg_verdicts.cc`. Commit 305858cc is the last with the census, the labels, the filters of stale keys and the reading ahead.

| Option | Why, or why not |
|---|---|
| Keep guessing | 2,659 lines went and 1,744 came, unit tests included. The guesses missed renamed labels in keys, and stopped at harmless rewrites |
| Stop at every doubt | Safe and shortest, but `VACUUM FULL` or a new label would need an operator |
| Copy at every doubt | A firm that drops old partitions there would lose its history here, and a restored server would erase the last copy of its lost rows |
| Event triggers | Exact, but they need a superuser and change the source |
| Require `REPLICA IDENTITY FULL` | Partitions do not inherit it, and with a virtual column PostgreSQL 18 then refuses updates. So it is asked for only where a followed value is long |

## Smaller decisions

- **Which partitions are gone.** A note has 8 KiB, so it keeps their number, their greatest id and a sum of hashes. A look sorts its partitions so
  that the known ones come first: by that id, then by the age of their link. The age is unsigned, since a frozen row keeps an `xmin` that looks
  like the future after two billion transactions. If the order is wrong, as when an older table is attached while a known partition is attached
  again, the sum differs and the follower stops, which is the safe side.
- **A restore is a restart.** While the server has the start time that the note has, it has lost nothing, so even a lost slot costs only a copy.
  After a restart a pass of its own reads the log up to the table's position (`pg_history.cc`), before any look can ask for a copy. The stream
  no longer knows of that proof.
- **A truncation is a copy.** That needs no clear in the partitions. That of one partition [stops it](#a-truncated-partition).
- **`--end` first completes what was begun.** The note's witness is saved before its rows, so a position before it means that a batch may be stored in part.
  To refuse instead would hit nearly every `--end` beside a busy follower, whose record is always one batch behind. A follower
  [does the same before a verdict](bugs/stopped-follower-leaves-a-cut-batch.md), unless the columns have changed.
- **A renamed column stays followed** by its number, and a renamed table by its id, since neither erases anything.
- **A look takes no lock** on the table. The old one did, and had to yield it to avoid deadlocks.
- **A new feed's id is a hash of its cluster's id, its table's name and its own.** A random one was lost with its record in a rescue, and its slot then
  held the server's log for ever. A restored cluster has another id, and takes the old one from the record.
- **Copies are paced** by a budget in the note: a burst of 60, then one each 30 s. It is saved before each try, so a crash loop obeys it too.

## A truncated partition

The log has no word of it, and in the catalog it looks like `VACUUM FULL`. At first we copied after both. But firms prune by truncating old partitions, and
0.8.0 promised to stop there, so an upgrade would have erased their history here. Commit 8d58f1c5 still does that.

| Option | Why, or why not |
|---|---|
| Stop at each new file of a partition | `VACUUM FULL`, pg_repack and every new type would need an operator |
| Look for old rows in the partition, as 0.8.0 did | A new type makes all rows young, and an empty partition has none |
| A second publication, not by way of the root | Its log has the truncation, but a role that was given a publication cannot make one |
| Count | Chosen. The note has the number of rows by copy and log. After the next copy the old slot is read up to its snapshot, and the copy must have as many |

The count only refuses. It costs a second reading of the backlog, and a stop comes only after a whole copy. Rows that an attached partition has brought must make up for no loss.

| To count those | Why, or why not |
|---|---|
| By their age, as 8646e1e2 does | One that was updated, deleted or rewritten before the copy hid the loss of another, row for row |
| By their age, and every later update and delete | Safe, but an attached partition beside `VACUUM FULL` would stop any busy table |
| The rows of the new partitions, less the log's inserts and deletes within their bounds | Chosen, and exact but for [the cases below](#tried-by-a-second-reader). The server judges the keys by the partitions' own constraints, 200 at a time, and only if a partition was attached and another rewritten |

### Tried by a second reader

A model that had written none of this ran each backlog below on PostgreSQL 15 while no follower ran, before a2125964. It ran each twice: with `TRUNCATE` of a partition that had one row, which must stop the copy, and with `VACUUM FULL`, which must not.
In most, a new partition brought 500 rows, which were then updated, deleted, moved in both directions and rewritten.

| Backlog | With a loss | Without |
|---|---|---|
| List, range and hash; an old or a new default partition; a new leaf or subtree; columns in another order. Keys of `int`, `varchar`, `char`, an enum, `timestamptz`, and text with quotes, also in LATIN1. One move out of the default partition, as by pg_partman. Sixteen in all | Stops, with the right count | Goes on |
| Hash by a column of a domain | Stops | **Stops.** `UNION` gives the keys the base type, which `satisfies_hash_partition` refuses |
| Two moves out of the default partition, with a write to the first new one between | Stops | **Stops.** The second move's deletes count as the new partitions' |
| A partition is attached, its rows are moved to an old one, and it is dropped | **Erased the row.** a2125964 stops | Went on. Since a2125964 it stops, as at any drop |
| The row is moved to a new partition, and that is truncated | **Erased the row.** a2125964 counts then too | Goes on |
| The same, but the partition was attached, and one of its own rows deleted | **Erases the row** | Goes on |
| A known partition is detached, gets rows, and is attached again | **Erases the row** | Goes on |

The last two were a limit of counting, and [a sum of keys](#a-sum-of-keys) ended them. The reader only read a2125964, which has its own tests.
`TRUNCATE` of a whole table, plain or partitioned, gave equal tables, both under a running follower and twice in a backlog. `--end` ended a running follower, kept the rows, opened the table, and left no slot or publication.

A tester then found three more ways to hide a loss from the count. A new partition with a later file now asks for the count too, and a partition that came and went stops the copy.
The third stayed until the next section: rows that reach a known partition while it is detached are in no log, and offset as many that have gone. Stopping at every such partition beside a rewrite would stop ordinary upkeep.

### A sum of keys

Any row that the log lacks can make up for a truncated one in a count. Such rows come only with an attached partition, new or known.

| Option | Why, or why not |
|---|---|
| Stop if a known partition was attached again and any has a new file | Exact, and ten lines. But the seeded test draws just that as harmless, and it is: a change of bounds and a `VACUUM FULL` in one backlog |
| Leave out the young rows of that partition | The log's own rows are young too, so a busy table would stop |
| Counts in some hundred buckets of keys | Many new rows cover any few lost ones |
| Look up each stored key in the copy | Exact, at the price of reading the whole table here |
| Keep the sum of the keys' hashes beside the count | Chosen. Rows that come cannot make up for it. It costs one hash for each insert and delete |

A key's text changes with its type or its labels, so the sum is asked to match only where the count proves nothing: after a known partition was attached again, beside a new file.
Within the bounds of a new partition the sum says nothing, as we subtract what that has brought. There the keys that the log has put in and not taken out are counted for each partition, and the copy must have as many.
A joint count of all new partitions, as before, let one's own rows hide another's truncation. The four ways to hide a loss are now cases of `test_postgres_backlogs.py`.

## Wrong guesses

- *A look that sees a transaction sees all DDL before it.* Only DDL that locks the table. The renaming of a label or a change of the publication can wait for a
  synchronous standby, unseen, while the log gives later rows by it. The log leaves such transactions out, and `pg_stat_activity` needs rights, so a look reads the
  `xmax` of those rows of the catalog, and counts only if each is rolled back or absent.
- *A new partition with its first file has all its rows in the log.* Not so if the transaction that made it also truncated it: PostgreSQL then
  keeps the file, and publishes no truncation of a partition. So a partition that is made and filled in one transaction costs a copy.
- *A seed is as good as a second field of a hash.* XXH3 mixes a seed into a short text by XOR, so the ids of partitions, each seeded by itself, collided. The seeded test of looks found it.
- *A copy harms nobody.* It starts after one step of a migration, and the next step would wait for its lock with all queries queued behind. An
  automatic copy now gives way within a look. So DDL that comes more often than a copy takes keeps it from ending, and `--copy-again` is the way on.
- *Waiting for a lock harms nobody.* `CREATE PUBLICATION` waited behind a `CREATE INDEX CONCURRENTLY`, which then waited for its snapshot, and PostgreSQL
  failed the migration. A wait now ends after one and a half `deadlock_timeout`s, and begins again. A shorter one would never cancel an autovacuum.
- *A second slot is always free.* The tests' server ran out, and the follower tried for ever. Without room it now drops its old slot first.
- *A follower that cannot reach its server at its start should fail.* The seeded test started one during a restart. A mirror's follower now waits.

## Cost

`tests/follow/follow_bench.py --only postgres --rounds 0 --seconds 15 --rate 5000 --backlog 500000`, in turns, with three nodes and PostgreSQL 15 on
four cores of a busy machine. The stream commits about every 20 changes.

| Three runs of | 0.8.0 | Now |
|---|---|---|
| A copy of 465,348 rows, s | 0.8, 1.0, 0.9 | 1.0, 1.3, 0.9 |
| Delay of a change, p50, ms | 42, 41, 40 | 48, 43, 41 |
| The same, p99 | 58, 55, 65 | 111, 61, 48 |
| The follower's CPU for a change, µs | 10.6, 11.2, 10.1 | 11.2, 11.6, 10.8 |

By the server's log a look takes 0.6 to 0.9 ms, or 14 to 37 ms with 1,000 partitions. There is one for each batch, at most 50 a second, and none
for a backlog. With 1,000 partitions and steady writes, looks would thus take about half a core of the source. That was not measured.

`test_postgres_at_random.py` kills the follower or a node, or loses an answer, at each request of a copy while calls read. Its seeded test draws
upkeep, migrations, restarts and restores under one command. The tests of migrations and of long values also ran once on PostgreSQL 13 and 18.
