# Backups hold the state of their start

## The problem

A backup copied each partition as it was when its turn came. After a restore the operator sends again what was written since the start, and
those writes met a state that already had some of them. With their keys, keyed writes were swallowed while unkeyed ones ran. Without their
keys, an insert could conflict with its own later replacement. Tables that were dropped meanwhile needed further passes, of which there
could be no end.

## The decision

One entry in each partition's log has it hold its state, and the backup copies that state, with all of its keys.

| Option | Why not, or why |
|---|---|
| Open every leader's snapshot at the start | A backup must go on if a node fails, and the snapshot would go with it |
| Hold the state in every replica's memory | A rolling restart, a move or a cluster of one node would lose it |
| Make the hold replicated state | It is a second list of blocks in the manifest, so checkpoints and copies already carry it |

The nodes used to rewrite blocks with dead rows before a backup. That took time in which writes went on, and room that a short disk
lacks. The command now does it in memory.

The holds are not taken at one instant, so a table could be copied to another and dropped between two of them. The node reads the catalog
before and after, in the same request, and the command starts anew if a table has gone or [has been altered](bugs/backup-saves-a-later-catalog.md). So it does if a principal has [lost a right](bugs/backup-saves-later-rights.md). Creating a table in that time is
harmless, since the later catalog covers it. The first attempt also starts anew if a table was replaced since the command began.

## What is left

A write between the command's start and the holds is in the backup, with its key if it had one. Sent again, it replays if it has a key
and runs again if it has none. That time is one round of the logs, or an election. [A mix of both kinds](bugs/first-moment-of-seconds.md) needs the operator's care.

## Costs

None was measured.

- Until a partition has been copied, its replicas keep the blocks that merges, expiry and drops have replaced: at worst as much again as it had.
- Each replica makes two more checkpoints, and each log gets an entry every 10 s.
- A purge waits for a running backup, and for up to 110 s after one that was killed.
- Dead rows travel to the command, which writes none of them.
