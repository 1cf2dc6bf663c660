# Stages in backups, archives and purges

**Problem.** A replacement fills a hidden table, and a swap gives that the name. For a while a table's rows then lie under two ids, and a copy or a purge could get either wrong.

## A cut needs nothing new

A backup and an archive are cuts by epoch. The command sends its latest epoch with each request, so the swap's entry follows every write to the stage, and the drop of the old generation follows the swap.
A cut therefore has the old generation whole, or the new one. Records of sources belong to the id, so they go with their rows.

| Option for a stage that was open at the cut | Outcome |
|---|---|
| Restore it, and let its lease end | The new cluster would refuse writes for a lease's time, for a command that stops anyway when another cluster answers |
| Leave its blocks out of the copy | Later entries of the log write to it, and a later time of the archive needs it |
| **Replay it, and drop it in each partition's last step** | Chosen. That step already leaves exactly the catalog's tables. It costs the stage's room in a backup |

A restore carries the mark of the declared losses over, so each table stays as open or closed as it was, also through a second restore.

## A purge

A delete voids its table's stage. But a stage that begins after the delete is filled from a source that may still have the row, so the purge voids it too.

| Option | Outcome |
|---|---|
| Void the stages of all tables, as a purge rewrites all tables' files | A nightly purge would end every long copy in the cluster |
| **Void only that of the named table** | Chosen. It is also all that the command promises |

The purge first makes its other checks, so that one which is bound to fail voids nothing. It then waits for the drops that were pending, before it asks the leaders how far their logs go.
A leader's own check for a dropped table is not enough, as its copy of the catalog may not have the void yet.

## The status

A closed table is a line of `status`, and no problem. A rescue closes every table, and one that only takes HTTP writes has no reason to be opened, so a warning would never end.

## Tests

`test_replacements_in_copies.py` restores both sides of a swap, four backups that race swaps, and six times within 25 ms of one, into four, three and five partitions.
`test_erasure_of_replacements.py` searches the nodes' and the archive's files. The fault run replaces a table every second, and its promise `swap` checks each call and the restore.
A run of six minutes with five nodes (seed 81) had 129 swaps and 1,236 checked answers, beside cuts, deposed leaders, empty disks and a drain. None was wrong.
