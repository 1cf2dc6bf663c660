# Backup and restore

## The problem

Replication does not help after a lost majority or a mistaken delete. A copy has to be taken under load, and has to bring
back published results and write keys too, or a client's retry after the restore would get a second answer.

## Taking it

A checkpoint for a peer is already a set of immutable, checksummed files, served at a bounded rate. A backup adds only a fence
before it and an HTTP relay. The command does the rest, so no node has a job to lose when it fails.

Partitions and the catalog are saved [as of the start](backup-holds.md), but for the last id of a principal. Read first, it could lack a principal whose results are in the backup, and the new cluster would give
that id, and so those results, to someone else.

## Putting it back

Only the last of these was built; the others were rejected on paper.

| Option | Why not, or why |
|---|---|
| Write data folders offline | It needs a shell on every machine, and a second way to form a cluster |
| Stage files on the leader, and let followers fetch a snapshot | Until they have, the log refers to files that one disk holds |
| Send the rows again as inserts | It decodes and merges every row again, and write keys need a path of their own anyway |
| Send blocks through the log, in numbered steps | Raft already makes it durable, replicated and repeatable. Each byte is written twice |

Tables, services and principals appear in one change at the end. A node with an old copy of the catalog then finds no table,
rather than half of one.

Modules are compiled again. Saved native code would tie a backup to one release, and would let whoever can edit a backup run
code outside the sandbox.

Call ids were the trap: results expire below a mark in the order of ids, and a new cluster's terms start below the restored
mark, so every new call would be refused as stale. Hence `restored_term`.

## Measurements

Three nodes of 2 cores on one machine, which other work kept at a load of 55 to 100 on 32 cores. One run each.

| Ledger | Partitions | Size | Backup | Restore | The command's peak memory |
|---|---|---|---|---|---|
| 200,000 rows | 60 | 2.7 MiB | 0.2 s | 3.0 s | 44 MiB |
| 4.9 M rows | 1,200 | 102 MiB in 4,954 files | 3.7 s | 6.4 s | 52 MiB |

Each restore includes one compile. Beside 200 calls/s and 20,000 rows/s, the larger backup took 7 to 17 s. Its cost to those
calls could not be told from the machine's noise: in four pairs of runs, their p99 was 25, 736, 507 and 99 ms without it, and
454, 790, 749 and 53 ms with it.

## Newer formats were taken for damage

Four readers decoded a struct before they looked at its format number. A newer struct with one more field does not decode, so
it counted as damage, and the replica would have been replaced by a peer's copy. An unknown kind of log entry went the same
way. `decode_versioned` now reads the number first, and both cases stop the node.
