# A restore into another number of partitions

The number of partitions was fixed for a cluster's life, and a restore demanded the same. A cluster that outgrew its count could only export and load again, and so lost its sources, its deleted versions and every idempotency key.

## Where the rows are dealt out

| Option | Why not, or why |
|---|---|
| Split partitions in a live cluster | Every gate, slice and receipt would have to know two layouts at once. It is the right end, and far larger |
| Send each new partition the old blocks and logs that it overlaps, and let it drop what is not its own | An entry's outcome rests on its whole share: one conflict stores none of it. A filtered replay would store other rows |
| Restore into a cluster of the old count, and copy from there | It needs two clusters |
| The command replays the old partitions itself, with the nodes' own code, and sends rows | Chosen. It costs room in `TMPDIR` |

The rows go through each new partition's ordinary write, since that makes all that a block needs. They go by the age of their old blocks across all donors, so a merged partition still has blocks that cover short times.

## What is not a row

The rows took a tenth of the thought. A partition also remembers things by ids that say nothing of a key.

| State | Problem | Answer |
|---|---|---|
| The outcome of a keyed write's share | A new partition mixes rows of old ones that had applied their share with rows of others that had not. Copying the outcome to every heir would count it twice, and lose the rest of a write that was stored in part | The claim, whose home can be computed, gets the sum and the set of old partitions. The node leaves their rows out of a repeat. A second restore adds a second set |
| A deleted version | It holds only a hash of the primary key, on purpose | It goes to every heir. That is two copies when the count doubles, and they end with their retention. Adding the partition key's hash would have left a guessable trace of an erased key |
| What a partition has taken of a file or a feed beyond the record | It holds for that partition's rows alone | Refused. A planned change stops its writers anyway, and after a disaster the same count still works. Keeping the old notes by old partition would put a second layout into every write for a day |

A first guess was that a claim could be told from a share's outcome by decoding it. An outcome of ten small counts is also a valid string of ten bytes, which may decode as a note. No write has both replaced and skipped rows, which settles it.

## Measured

`bench/archiving --also-into 2400` restored an archive of `day`, with 112.3 M rows in 1,200 partitions and 2.0 GiB, into three nodes with one replica. Other work swamped the nine cores, so only the comparison counts. Each ran once.

| Into | Time, s | The command's CPU, s |
|---|---|---|
| 1,200 partitions, block by block | 110 | 8 |
| 2,400, row by row | 142 | 37 |

At 0.33 µs of the command's CPU a row, 40 billion rows would take its four threads an hour, and a terabyte of `TMPDIR`. That was not run. The next step would be to let several machines each take a range of the new partitions.
