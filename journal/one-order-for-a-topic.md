# One order for a followed topic

## The problem

The Kafka follower of 0.8.0 took changes that had no version into tables whose rows had one, updates that lacked a value, and topics whose compaction could drop the changes of other rows. For each it guessed what had been meant.
It dated tombstones by reading ahead, remembered what earlier sources had read, checked where three partitioners would put a key, and read gaps again to find the markers of transactions.
Six tests were expected to fail. For four of them, the files in `bugs/` show two histories that leave the same bytes and need different rows. So no better guess could exist.

305858cc is the last commit with that code: `kafka_{versions,readings,order,missing_rows,rejects,transactions}`, `stored_values`, and the clears, watches and `ended:` marks of `Follower`. [The earlier entry](follow.md) has its reasons.

## The rule

The schema chooses the order, and a message may only be refused. Offsets decide in a table with a key and no `version_by`, which therefore has one writer. Versions decide in a table with one, so every change needs a version. A row is whole, or the follower stops.
`message_rules` and `topic_rules` are pure functions, and their tests are tables.

| Case | Options | Verdict |
|---|---|---|
| A change without a version | Use its offset | Offsets of two partitions do not compare, nor do they with a client's write |
| | Keep the stored version, or none | Each loses one of two equal histories: [a reborn row](bugs/lagging-mirror-loses-reborn-rows.md), or [a delete](bugs/tombstone-forgets-the-stored-version.md) |
| | **Stop** | Built. Debezium without the full identity needs a table without `version_by` |
| A tombstone beside versions | Stop at each | Debezium sends one after every delete |
| | Pass it if the row is absent | Not enough. A connector that repeats a delete and its tombstone finds the row made again |
| | **Pass it just after its delete, or if the row is absent** | Built. The first needs a hash for each partition, which 0.8.0 kept already |
| To know that the row is absent | A change that the partition reports on | Later changes of the batch are stored by then, so the stop would not come again |
| | Flush and save around each tombstone | Two commits for each tombstone of a compacted topic's first reading |
| | **Read the row, and save only between a tombstone and a change of its key** | Built. Without that save, a crash would make the tombstone find the row that a later message has stored |
| A truncation of a mirror | A clear in each partition | Calls see some partitions empty, and it needed the watches |
| | **An empty stage with the position, and a swap** | Built. It uses up a table id. Rows that `--keep-rows` has kept may be the only copy of a history, so there it stops |
| A mirror's topic gains partitions | Notice it with the lag, four times a second | Messages that producers have placed anew could be stored before that |
| | **Ask before each batch** | Built. One more request to a broker |
| A gap in a compacted topic | Tell markers from dropped messages | The library hides markers, and [a short lag was exempt](bugs/short-compaction-gap-is-missed.md) |
| | **Demand that the message's key is the primary key** | Built. With whole rows, only a dropped delete then matters, and the lag bounds that |
| Options after `--end` | Keep them in a mark, and sample the stored keys for their zone | The samples were guesses. Now the options go with the record, and a mirror takes no rows unasked |

## A transaction over several batches

Its partitions refuse reads until it is whole. The first plan was a flag in the state after the batch. But a request saves the state from before its batch, so a follower that is killed leaves marked partitions and no flag. And its successor may cut batches elsewhere, and never split that transaction.
So the position of each part is saved ahead of it, and the first batch that ends at a commit beyond it lifts the marks.

## What it costs

- Users lose placeholders without Debezium's reselect, bare tombstones beside versions, truncations of tables with versions, and compacted topics under another key.
- A table with versions on a compacted topic stops if compaction overtakes the follower between a row and its delete. `min.compaction.lag.ms` rules that out.
- A move is now an erase and a put in one round. While one of its two partitions is away, or after a crash until the follower has caught up, the other may have its half alone.
- A mirror cannot know that its topic gained partitions before the first start, or that a producer spreads one row over several.

Neither Debian 12 nor conda-forge has a broker, so all this has run only against librdkafka's mock and the tests' own broker.
