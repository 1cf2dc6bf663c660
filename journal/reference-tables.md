# Reference tables

## The problem

Spend by the merchant's category moved every merchant's sum and every merchant's category to the reducer: 19.8 MB for 30 numbers, and 1,021 ms where DuckDB took 151.
With large tallies shuffled, it fitted the default caps and still took 1,013 ms. Times are from a shared machine, with three nodes on four cores.

## Options

| Option | Outcome |
|---|---|
| Let `row` look the category up | Not built: one changed merchant would end a year of slices |
| Join both tallies inside the shuffle | Not built. It needs no copy, but moves every host's tally in every call: by calculation 1.8 GB on 300 hosts |
| A new kind of table with a replica on every node | Not built. It needs its own replication, snapshots, backups and purge, and a call still needs a fence to know that a copy is fresh |
| **Copies in memory, known by the hashes of their pieces** | 21 ms, and 45 ms of CPU over all nodes |

Every wide call already passes a fence on every partition, and all tables share the partitions. So each leader can say what its part of any table is *in this call's snapshot*, by a hash that it keeps until that part changes.
A copy is right if it has the pieces that were named. Nothing is invalidated, no schema changes, and a lost copy costs two more rounds.

## What it costs

- A warm call has one more round. A third of its CPU is looking 130,000 strings up in a table of 200,000.
- One changed row has its host read its piece again, and sends that piece to every host: a third of the table on three hosts, and a 300th on 300. Each then builds its index anew.
- A change of leaders makes other pieces, so they travel again.
- Calls that arrive while a piece is on its way each carry it. We did not measure a table that changes under many calls a second.
- A call that lists keys visits every partition.

Rates of exchange need none of this. Sums by currency and day are a few hundred keys, and a second round reads the rates: 3 ms in all.
