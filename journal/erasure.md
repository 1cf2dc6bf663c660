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
