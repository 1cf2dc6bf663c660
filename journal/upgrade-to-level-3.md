# The upgrade from 0.8.0, tried with the real programs

**Problem.** `test_node_by_node.py` upgrades today's program to a patched copy of itself, and `test_encodings.py` sees types but no meanings. Neither runs 0.8.0 beside 0.9.0.

## The trial

Three nodes of the released bundle, with six partitions, one core each, and an archive. One client wrote batches of 100 rows throughout, and another checked each summary against the acknowledged ones.

| Step | Seen |
|---|---|
| Nodes 1, 2 and 3 get 0.9.0 in turn | `upgrade finish` is refused meanwhile. The new `load` is refused, and names the finish |
| Nodes 3, 2 and 1 go back to 0.8.0 | Its `load` goes on with a grown file |
| All get 0.9.0 again | `upgrade finish` is refused until the service has been built again and deployed |
| The finish, then `load --replace` of two tables, then a restart of each node | The file of 0.8.0 goes on from its position. A version that 0.8.0 deleted still keeps its row out of the new generation, and a key of 0.8.0 gets its first answer |

It took 89 s, with 4,127 writes and 4,014 checked calls, and no wrong answer. The archive kept its one base, and had no gap.

| The archive was restored by | To a time | Ledger's rows, and the bounds from a second before and after |
|---|---|---|
| 0.8.0 | before the upgrade | 25,400 in 20,500 to 30,700 |
| 0.8.0 | with all nodes on 0.9.0, before the finish | 294,000 in 287,900 to 299,300 |
| 0.9.0 | those two | the same rows |
| 0.9.0, into five partitions | with both releases running | 82,200 in 76,400 to 87,700 |
| 0.9.0 | after the finish | 344,200 in 338,700 to 349,700 |
| 0.9.0, into six and into five | the latest | all 432,700 |

Each also had the stored result, the keyed write and the deleted version. Where 0.9.0 restored a time before the new deploy, fresh calls got `needs_rebuild` until the service was deployed again.
So 0.8.0 reads the earlier times of an archive that has grown on at level 3, which is why [the mark of an undated point](undated-stretches.md) is not in the head.

Not tried: followers across the upgrade with the real programs, a cluster that was rescued before it, and a kill in the middle of it.

## Old data in the suite

The fixture `release-0.8.0` was made by the released bundle. `test_formats.py` compares each release's data folder twice: as it opens, through its old service, and after a new deploy and the finish.
A backup or an archive is restored at level 3, where the old service no longer runs. Its stored results must still replay, and the new build must give the recorded answers.

Level 3 is the first that stops decoding some structs: corrections, and the proofs of a PostgreSQL follower. `test_encodings.py` took any missing struct for a break.
Allowing all missing ones would also pass a forgotten entry of a log. So `wire_shapes.py` lists those that are retired, and compares renamed ones under their new names.
