# Loading: what held 300 machines at 2.5 M rows a second

One machine with 28 cores loaded 9.3 M rows/s, and 300 machines only 2.5 M. One partition alone slowed to 0.3 M as it grew. All figures here are from a
Zen 5 virtual machine at a load average of 60 to 100, so they are CPU times. **Nothing here was measured on 300 machines.**

## The hosts are not the limit

Twelve one-core nodes with 48 partitions took 20 M rows, in bodies that gave each partition about 400:

| Threads | µs a row, all three replicas | Of which |
|---|---|---|
| apply | 0.85 | decoding, the check for keys, the memory table and sealing; no function has more than 2% of the profile |
| storage | 0.95 | about 0.4 for parsing and 0.55 for merging and checkpoints |
| loop and log | 0.60 | mostly the kernel |
| the loader | 0.25 | making the text |

Eighteen hosts that each ran a loader took 3.4 µs. So 15 M rows/s needs 12 to 17% of 300 cores, and the host of the busiest partition has about twice that. The first guess,
that apply or compaction had to become faster, was wrong, and the CSV reader was left alone.

## What was

| Limit | By calculation | Change |
|---|---|---|
| One driver sent all the text, 88 bytes a row | 2.5 M rows/s is 220 MB/s through one tunnel. With 16 bodies in flight, it is also what 640 ms for a body allows | `--load-from gateways` or `hosts` runs a loader beside each node, so only encoded rows cross the network, about 40 bytes each |
| A gateway parsed on a quarter of its cores | 5 M rows/s for eight cores | It parses on the scan threads, which it has no other use for |
| A node held 192 MiB of large bodies, whatever its memory | 2 M rows in flight | up to four times that |
| Any part of a write that took 250 ms made its sender question the leader and both followers, again and again | up to 600 more messages for a gateway each time, just when hosts are busy | Patience grows with the size of the write, to 2 s at 7 MiB. Such a write also takes that long to leave a silent leader, unless other traffic finds the new one |

Many loaders drift apart, and a ledger whose rows arrive days out of order has blocks that all overlap. A common start time and rate would need the
rate to be known. The parts instead note their progress in a small table, and none goes more than 50 M rows and one round of bodies ahead.

## One partition that slows down

The suspect was the work that grows with the number of blocks: each sealed memory table copies the table's list of them. With blocks made small so that there were 4,000, that
took 6% of the node's time, and the rate stayed at 1 M rows/s.

A load of random keys showed a real cause. It fell to about 50,000 rows/s with 1,488 files for 6.8 M rows. Compaction needs the partition's lock twice for each merge, and apply holds
that for a whole batch of entries, which can have three blocks' worth of rows. Small blocks have no filter, so each key was sought in all of them, which made the batches longer still.
Ascending keys from bodies that overtake each other can do the same, but the fall to 0.3 M was not reproduced with them.

Handing the lock over between entries would not be enough for one entry of 100,000 rows. So a table that is 64 small blocks behind is now merged by apply itself, which slows the writer and nobody else.
The same load then took 33 M rows at 0.4 M a second, and ascending keys load at 0.9 M.

## The CPU for 15 M rows a second

Measured on a Zen 5 machine at a load average of 30 to 70, in µs a row, with bodies that give a partition 250 rows. This too has not run on 300 machines.

| Step | Before | After | At 15 M rows/s |
|---|---|---|---|
| The loader, three runs in turn | 0.37, 0.33, 0.34 | 0.27, 0.25, 0.23 | 4 cores |
| The gateway, with 1,200 partitions | 0.92, 0.81, 0.79 | 0.72, 0.65, 0.60 | 10 cores |
| A replica, with loaders in step; with loaders that have drifted apart | | 0.9; 1.2 | 0.14 to 0.19 of a host |
| A replica of the busiest partition, with such loaders | | 1.2 to 2.0 | with its 11 neighbours, up to 0.45 of a host |

The gateway now finds the ends of fields 64 bytes at a time, takes plain integers past the layers that explain errors, and encodes a row in one step. Searching for each field's end with a vector
instruction of its own gained little, since each search waited for the one before. No easy factor was left. The three hosts of the busiest partition should be the limit, and their cost is
mostly the search for keys that arrive out of order. Messages add about 0.1 of a core by calculation.
