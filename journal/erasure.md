# Taking deleted rows off the disks

## The problem

A search of a backup for the text of a row that had been deleted before it found the row. So did a search of every node's folder, for as
long as anyone waited. A delete only marked rows as dead, and four kinds of file kept them:

| File | Kept the row until |
|---|---|
| a block | the hourly scrub rewrote it; a backup copied the block as it was |
| the log | 256 MiB more had been written, which on a quiet or removed node is never |
| a log file that was used again | new entries happened to overwrite that part |
| a key file | the scrub, as for blocks |

## Options

| Option | Verdict |
|---|---|
| Encrypt each key's rows and destroy its key | Erasure would be instant, but columns could no longer be encoded across keys, and every format would change |
| Overwrite the row's bytes in the log | The log's checksums and its proof rest on bytes that never change. A crash in the middle would look like damage |
| A purge command in each partition's log | Replicas lay out their files as they like, so there is nothing to agree on, and the node's one log is not a group's to cut |
| Filter dead rows in the backup command | It would need the whole block codec in the client, and would help no disk |
| Each node sheds, checkpoints and cuts its log, after a fence | Chosen |

None but the last was built. It adds no way to lose an entry: the log is given up by the path that already leaves a damaged segment behind, which drops only
what a synced checkpoint covers. The fence tells each node how far it must have applied first, so a follower that lags cannot report success
before it has seen the delete.

## Details that matter

- Merging until no dead row is left never ends under steady deletes. So the blocks are listed once. A merge that is under way at that moment
  would carry a dead row into a block that is not on the list, so merges of one partition now exclude each other.
- Dropped log files are used again, and the part beyond the new end keeps its old bytes. A closed segment's file is therefore never reused.
- Cutting the whole log every hour would send a snapshot to any follower that is restarting just then. The timed cut drops only what was closed
  one interval earlier. That is why the stated time is three intervals and not two.
- A backup sheds blocks but leaves key files alone, as it does not copy them and making them again costs calls time.
- An erased result keeps its record, with the status 0, and its key keeps pointing there. Deleting the key would let a retry publish a second
  answer. RocksDB keeps the old value until a compaction, so a mark in the store has each replica compact that key, also after a restart.
- A purge refuses while replicas move, since a copy could travel from a node that is not done to one that is.

## A copy that the log outran

In the [fault run](promise-check.md#slow-recoveries), a follower copied one group seven times and a purge failed after 155 s. The guess was right. A cut of the log
during a copy drops the entries that follow it, so the follower needs another. A purge fails while it waits for that follower, and each retry cuts the leader's log again.
`copy_tails_test.cc` makes a copy take 40 s. Its follower did not catch up under timed cuts, under purges, or under more writes than the log keeps.

| Option | Why not, or what it costs |
|---|---|
| Keep the log's segments for the follower | A purge would wait for the copy, and the timed cut would break its bound of three intervals. One group would hold the whole node's log |
| Fetch only the files that the last copy lacked | Result groups write all their files anew, and so does a purge for the blocks that it touches |
| Let the follower take entries during the copy | Its log would have a gap, which the format and the rules for votes do not allow |
| **Keep those entries in the leader's memory** | Chosen. The files are cut as before, so neither promise of erasure changes. It is bounded by half of `cached_entry_bytes` |

The entries in memory may hold a deleted row, and they reach the follower's log after the leader's purge has ended. That is safe, because the follower's
own purge begins only when it has applied them. A change of leader during the copy may still cost a second one.

## A pass that reaches every block

The scrub used to ask again and again for the oldest block with a deleted row, up to 1,024 times. In a partition of 3,000 blocks whose old rows keep being corrected, it rewrote the same blocks and never reached newer ones.
A cursor would be upset by merges, which reorder blocks. It now lists the blocks that hold deleted rows when a partition's turn begins, and rewrites each of them once. A block that a merge takes meanwhile needs nothing more.
