# Following a log exactly once

A user had to write a consumer, and could not make it exact. The position lies in one partition and the rows in all, so after a crash some changes are sent again. With plain replaces the table ends right, but rows go back to earlier values meanwhile.
Worse, a request of the dead consumer that lay on a paused node can overwrite a later value for good.

| Option | Verdict |
|---|---|
| Replaces and deletes over HTTP, under keys made from positions | A new follower cuts its batches elsewhere, so the keys do not match. Each change from a delete to an insert also costs a round trip |
| Require `version_by`, and fill it with the position | A column in every table, a remembered version for every delete, and no way to truncate |
| The ranges that files use, over a count of changes | Kafka's partitions interleave differently on each reading, and compaction changes the count |
| **One entry a partition with changes of all kinds, and the last position of each lane there** | Built |

The record is checked and advanced by the request that brings the next batch, so a batch takes two commits. The follower parses the values itself, since it must set one bad record aside; the node checks them again.
A partition keeps only the last change of each key, and so makes one deletion and one write a batch.

## Moves

A row that gets another partition key touches two logs. If both shares were sent at once, a slow partition would keep the old row beside the new one for as long as it is slow. So the erasures of moves go first, in a third round that moves no position.
A call reads partitions at slightly different moments, so it can miss a moving row, or in principle meet it twice. Only transactions across partitions would end that.

PostgreSQL leaves an unchanged long text out of an update. Refusing every table with a text column unless it has `REPLICA IDENTITY FULL` would refuse most, and asking the database gives a later value. So the partition fills it in from the stored row. For a move, the follower reads the old row first.

After a crash, the next batch must not end between a row's last change under its old key and its move. With one lane the record had the open batch's end, but a topic with several partitions had nothing.
It now has the last move of each lane, and the next follower reads only those lanes until it is there. A position for every lane would not fit the record beside 512 others, and a list of moved keys in each partition would not fit its note.
Four rounds, with the arrivals last, fail for a row that moves twice in a batch.

## A delete without a version

Take a topic whose partition A has the insert of a row at version 5, and whose partition B has a delete of it without a version. Either the row was inserted and deleted, or an earlier one was deleted and it was inserted again.
Both histories give the same bytes, and one ends with the row and one without. So no reader can be right, and the rule has to say when that cannot happen and stop otherwise.

| Option | Verdict |
|---|---|
| The envelope's source position as the version | It cannot be compared with the stored row's version, so every row would need a hidden column, and every database a rule. Tombstones have no position |
| Remember each row's partition in the table | Exact for any partitioner, but a second write and about 10 bytes for every row, and the partition finds out only when later changes are stored |
| Remember the rows read since the table was last current | Exact too, but unbounded in a first reading, and gone after a crash |
| Refuse such deletes if the topic has several partitions | Refuses every ordinary compacted topic |
| **Check that one rule places all messages by their keys** | Built. It keeps a few bytes for the whole topic. It also refuses a delete if the stray message was of another row |

Two messages also have an order if one was read before the other was written, which the sightings of the topic's ends prove. So a topic that has grown takes such deletes again a moment later.
In a table without `version_by` no change has a version, and the user has thereby said that each row stays in one partition. To check that would refuse every producer that chooses partitions itself.

## Compaction

A dropped delete leaves a gap in the offsets, but so does a superseded row or a transaction's marker, and the bytes are the same. What tells them apart is time: all that is unread was written after the table was last current,
and a delete outlives its writing by `delete.retention.ms`. So a gap is harmless while the lag is below that, and otherwise the follower stops. To stop on the lag alone would also stop one that has lost nothing.
The mock neither compacts nor describes settings. The test writes a batch of three that has only its last record.

## The first copy

Its snapshot dies with its connection. Emptying the table before a second attempt would erase the rows of other writers, so the slot stays, and its log tells which rows have gone in between.

A server's usual shutdown waits until its follower has flushed all. Holding the log back for the archive would therefore have kept it from stopping. Most reports now name no flushed position, and the server then goes by the received one.
A table that is swapped for another of its name only falls silent in the log, with a lag of zero, so the follower looks every five seconds.

## A folder

Files go through `load`, and not through feeds, so that a load and a follower know the same sources and double nothing. Two things were added: a checked file can go on from where it ended, since its hash can be extended, and bad rows are found by halving a piece.
Rotation was the hard part for tables with a key, and these came from reading the code, not from a failed run:

- A listing can miss the renamed log while its successor is already there. A file that is new under its name now waits for the next scan.
- A renamed log would have been sent again over later values. Its record has the inode, and passes its position on.
- A paused follower that wakes can make the record longer than the other's view of the file, which looked like an edit.

## Figures

`bench/follow --seconds 15 --rounds 2 --backlog 400000`, one run. Three nodes with 12 partitions, the source, the follower and the Python writer shared four cores of a machine at a load of about 70. Rows have three integers.

| | PostgreSQL | Kafka's mock | A growing file |
|---|---|---|---|
| Delay at 20,000 changes/s: p50; p99 of 150 | 42; 66 ms | 45; 88 ms | 56; 115 ms |
| CPU a change: the follower; the nodes, with the reads that watch | 3.3; 17 µs | 3.6; 17 µs | 1.8; 14 µs |
| A backlog of 400,000, from the start of the command | 0.8 s, as a copy | 1.6 s | 1.0 s |
| Equal after ten faults, at changes/s | 19,751 | 18,830 | 19,891 |

With 120 and 1,200 partitions, the p99 from PostgreSQL was 67 and 112 ms, and a change took the nodes 24 and 45 µs. Seeds 2 to 4 also ended equal for each kind, after 15 faults at 5,000 changes/s.

A later run, with `--seconds 10 --rounds 2` on nine shared cores at a load of about 100 to 150, did not reach 20,000 changes/s. PostgreSQL had a p99 of 539 ms at 15,482, and Kafka's mock one of 79 ms at 16,906. Both ended equal after ten faults at 15,800.

Six runs with `--seconds 15 --rounds 1` had ten cores of their own, but shared a disk with two bulk loads. The p99 was 170 to 1,063 ms for PostgreSQL and 336 to 794 for Kafka's mock, at 17,500 to 20,000 changes/s. We suspect the disk, and ran no control.
All twelve tables ended equal after their faults, at 14,059 to 19,795 changes/s. [On an idle disk](figures-of-0.7.md#follow) both targets are met.

Batches are at least 20 ms apart, so that a wide table gets at most 50 entries a second in each partition. No other gap was measured.

## What went wrong

- Kafka first took 17 s for that backlog, with a p99 of 418 ms. The cause was the mock, which answers a fetch with one producer's batch for each partition, and a producer that made tiny ones.
- The property test found that two partial updates of an absent row added up to a whole one if they shared a batch, and not otherwise. The result no longer depends on where batches are cut.
- A delete without a version kept the stored row's, as over HTTP. When Debezium sent a delete and a later insert again, that insert was stale and the row lost. Such a delete now keeps none, so any resent end of the log ends right. Going by the event's position would take a rule for each database. Tombstones among plain rows still keep the stored version.
- A tombstone whose key lacks a part of the primary key was passed over, also when compaction had dropped its delete. It is now a bad record unless it directly follows that delete. The feed's record keeps a hash of the key, since a follower may stop between the two.
- A follower that stopped soon after a crash stored what it had read, even if that was only the start of the batch that the crash had left open. That could put a row back where it was before a move. It now stores nothing then.
- The log between two tries of a copy was applied over the later one. A move then took its long text from a newer row under the old key, or found none. Keeping the text of the new key would fail for a row that moves and comes back. The follower now gathers, in memory, the keys whose last change there erases them, and erases only those.
