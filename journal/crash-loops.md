# Three ways to stop a cluster for good

Each of these took every replica down, or kept it leaderless, and a restart did not help. All figures are from a shared 32-core machine.

## A wide write

A replica decoded a whole entry into cells of 24 bytes, while a null takes one bit in the entry. The entry was in the log, so each
restart did the same. The obvious fix was to decode in slices, but tests of other shapes found four more costs that grew with the width.

| Write to a table with 250 nullable columns | Cause | Peak of a node before | After |
|---|---|---|---|
| 800,000 two-column rows of one key, 6 MiB | decoded cells | 9.2 GiB | 0.24 GiB |
| 400,000 JSON rows with two floats each, in changing columns | also: one value widens its frame of 128 nulls to 64 bits each | 4.6 GiB | 0.25 GiB |
| 900 short rows for each of 1,200 partitions | a memory table of 4.6 MB for each partition | 1.5 GiB | 0.28 GiB |
| 64 MiB of four-byte rows | the entry node kept 34 bytes a row before it checked any size | no final answer in 90 s | `413` at 0.48 GiB |
| The second again, as duplicates | each compared block was decoded whole into the cache | 1.3 GiB, with the other fixes | 0.21 GiB |

Options that were rejected:

- **Applying slice after slice, with a roll-back on conflict.** It needs no memory a row, but each slice must look for its keys in the
  small blocks of all earlier ones, which is quadratic for random keys. The plan instead keeps an index of the rows that win, at up to 24 bytes a row.
- **A sparse format for entries.** It would shrink the log, but old entries would still have to open, and it is a new disk format.
- **A new encoding for sparse columns.** The dictionary that blocks already have does the job, so the format is unchanged.

A wrong guess: the rule for comparing past the cache first looked at the size of each block, and then at a share of the cache. Blocks of
2,048 rows passed the first, and a 31 GiB cache passed the second. It now depends on the table's width, with a fixed cap.

Still open: a file of wide rows that is sent again in another order reads each block once for each slice. That is slow, but bounded in memory.

## Results that fill the disk

Results were never refused for room. The abort was a second fault: once the disk has refused a line of RocksDB 7.8's own `LOG` file,
its next line trips an assertion, which Debian's build keeps. The store now logs through the node.

**Where results stop.** At the reserve itself, calls would end together with writes, although a cluster that rows have filled can usefully go on
answering. So new results may hold a quarter of the reserve, and catching up may take that to half.

With disks of 192 to 320 MiB and a reserve of 64 MiB, a check of the free space alone still let it fall to 11 MiB. These took the rest:

| What took room | Now |
|---|---|
| Results that arrived between two measurements, and each is written twice | counted from the logs as they are appended |
| A compaction writes its output before it deletes its input | paused unless it fits, and counted while it may run |
| The smallest node was sent its whole backlog once the others were full too | catching up stops at half of the reserve |
| Copies for that node, of 24 groups, each judged on its own | judged together with the store, and counted |

The least free space in those runs is now 32 MiB.

**The way out.** Expiry is a range deletion, which frees nothing until a compaction, and a full cluster has no writes to cause one.
So on a short disk a checkpoint deletes the files that lie inside the range, and rewrites the rest (see below). At first it
saw only half of the dead bytes and never ran: shortened index keys hide a range's last block in each file, and a large result is a whole block.

A follower without room gets no entries, so it never hears of the expiry. Stopping the whole group for one full node would avoid that, but one
small disk would then end all calls. Instead it asks for a copy, and takes one that is much smaller than what it holds.

These rules first had two deadlocks, of which a test found one when a table could not be dropped. A follower with room that waited for a copy counted
towards the majority, so the full follower got nothing, and no node had room to write the copy. And two full followers could both refuse
a large entry that was already in the leader's log. Now the first does not count, and a follower that has all committed entries always gets the rest.

Reopening RocksDB after a failed flush was rejected, since it drops the unflushed writes of all 24 groups. So was waiting for room inside its writes,
since a waiting compaction keeps the very space that it waits for.

### A disk that is smaller than its peers'

With disks of 192, 320 and 320 MiB and four clusters at once, the test still failed in 6 of 32 runs. The size of each folder, sampled every
150 ms, showed why. The first suspects, a catch-up and a copy that is loaded again, were not what filled the disk after a restart.

| Seen on the small node | Cause | Now |
|---|---|---|
| After the restart, the idle log grew by 4.5 MiB a second to the last byte | Groups that get no entries cannot apply their newest ones, so they carry them to the end of the log. Together these outweighed the shortened log, so each round made the next one due. One group's were too large to carry, so nothing was ever freed | Entries are carried only if the log behind them weighs twice as much as all that would be carried. A short disk carries only from its oldest segment, and only what fits |
| The free space fell from 57 to 9 MiB in 200 ms | A follower that had all committed entries took any amount until its leader heard that it was full. And the gauge counted arrivals as the growth of the logs, so a trimmed log hid them | The follower refuses by itself, and arrivals go on a counter that only grows. It gives way only if nothing has committed for 500 ms |
| The compaction that frees room wrote 36 MiB in 100 ms and ran out, while copies were being installed | What it writes is not bounded by what is alive: RocksDB keeps erased keys for any older scan, and both a dump and the installing of a copy scan. A test of the store fails in this way, but the samples do not prove that this run did | A filter drops erased keys, whatever scans are open, and only one file is rewritten at a time |
| RocksDB then refused every compaction, with 42 MiB free | It waits for room for the whole input of the failed one. `Resume()`, the first fix, does nothing for an error that still allows writes | A listener tells it to forget a compaction that ran out of room |

Reading the code for the same kind found four more:

- The compaction needed room for everything that was alive, since level 0 is compacted as a whole. Now one file must fit.
- A follower that a majority needed was sent its backlog of rows without any check. It now stops at an eighth of the reserve.
- Up to four copies were each judged against the same free space, and a restart loaded a copy again unchecked. They now go through the gauge,
  and a group frees the room of its old results before it loads new ones.
- Whether a copy frees room was guessed from a twenty-fourth of the store. The group now compares it with what it really holds.

Rejected: a smaller share of the reserve or a shorter interval between measurements only makes these races rarer. The filter could trust the erased ranges
without a look-up for each key, but a copy may write into such a range again.

Still open: there is no ballast file, so a disk that something else fills to the last byte needs a few MiB freed by hand. Checkpoints and merges of
partitions do not ask the gauge. A full follower takes a copy only if it is at most half of what it replaces, and fits twice.

## New addresses

Addresses are in the catalog, whose replicas need each other's addresses to record new ones. Seeds knew them all, from the handshakes,
and told nobody. A node that is out of touch now tells the seeds its address, and gets those of the others that did.

It does not believe them, since a stale answer could replace a right address. It dials those of the catalog's replicas, and the handshake
says who is there. Dialling all would take a million handshakes at 1,000 nodes, and the rest arrive through the catalog anyway.
Five nodes now recover in about a second, where before they had not after 90 s.

A name gave only its first address. A seed's name now gives up to 16, in sorted order so that all nodes meet at the same ones, and a
node's own name moves on to its next address after a failed dial.

## Freed copies of a large write

A body of 60 MB with long strings, sent again after a restart, took the busiest node to 556-835 MiB, on 0.8.0 too, and once to 1,051 on a busy machine. We first looked in the comparison of duplicates, which was innocent.
The body passes several threads, each with an arena of jemalloc's, and each arena kept its freed copies for ten seconds, since no block was ever treated as oversized.

| Blocks go back at once from | Peak of the busiest node in four runs, MiB |
|---|---|
| never | 556, 835, 595, 781 |
| 32 MiB | 450, 636, 503, 519 |
| **20 MiB** | 617, 409, 539, 494 |
| 16 MiB | 455, 514, 417, 427 |

We chose 20 MiB, so that a buffer that has doubled to hold a load's piece of 8 MiB is still reused. The speed of loads was not timed with each.
