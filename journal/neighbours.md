# Bad neighbours

## The problem

One caller could make the others late, or end a node. `bench/neighbours` shows each way on dd4aff7, with 300 cheap calls a second
on three nodes that were told they have 512 MiB, on a busy machine:

| Neighbour | Cheap calls missed | Also |
|---|---|---|
| A 30 MiB answer a second | none, with p99 at 476 ms for 49 | 14 elections in 10 s; 800 MiB resident |
| Two clients of `velocity` over all rows | 14%; 4% if the cheap calls use that route too | 864 MiB |
| Twelve clients whose functions take 240 MiB | none, with p99 at 685 ms | 1,315 MiB |
| Twelve clients whose functions loop | 29% | |
| A node on an empty disk, with 500 MiB of results | 60%, partly for want of cache (see below) | it led 13 groups before it was ready, and dumps took 509 MiB |

## Memory

Every limit held, and nothing bounded their sum. The defaults of a 4 GiB node add up to well over 4 GiB, and guests came on top.

| Option | Outcome |
|---|---|
| Fixed shares that add up | Not built. The limits for writes and results alone would leave no room for one function at the ceiling, though they are rarely reached together |
| Charge every allocation | Not built. RocksDB, TLS and the allocator's free pages are out of reach, and were about 150 MiB of a node's 400 |
| Leases for large work, caches that give way, and the rest measured | Chosen (`base/memory_account`). Those nodes peaked at 478 MiB in any run |

A lease is refused, never queued, since a guest that waited for more would hold what it has. A scan starts again on one worker after a pause,
and so waits without holding anything.

The first version let large work shrink the caches to an eighth of the memory. Memory held, but the row cache went from 128 to 73 MiB and
5% to 87% of the cheap calls were late, by the load of the machine. Now the caches keep their usual size while many small leases pass, and the same case misses
none. The price is that a busy node of 512 MiB mostly refuses a function of 100 MiB, and runs it once the calls have calmed.

A grouped scan pinned every block that it listed, which the cache could neither evict nor stay under. It now copies its rows from the fifth source on.

## Dear work

The scheduler learned that a queue was long from its last two tasks. One cheap call between two loops made it forget, and two loops made the route's cheap calls wait.
Functions have no effects, so one that runs long can simply be stopped and started again elsewhere.

| Dear work runs | p99 of cheap calls beside loops |
|---|---|
| in a queue of its own, on the same threads | 694 ms. Looping handlers outrank scans |
| on threads of lower priority, also if the route's measured cost is high | 6% and 43% missed. On busy cores cheap scans measured long, joined the loops, and measured longer |
| there, only for the size of its window or after a stop by CPU time | 302 ms, none missed. Chosen |

Low priority has a price. Beside functions of 240 MiB, two runs of three had 28 and 42 elections. The likely cause is that a large instance was unmapped in one
call, under a lock that the loop also needs. Since its pages are freed 2 MiB at a time, three runs of three had none. The lock itself was not observed.
One run beside loops also had 14 elections, on a machine with three times more work than cores, and that is unexplained.

Scans that are answered from slices do not have this trial yet, so a looping `additive` function is held only by the scheduler's older rule.

## Large answers

A result was one log entry and one message, which the loop copied about ten times. A lane would not have helped the loop or the log, and a
bound would have refused answers that `partial_bytes` allows. So it is committed and read in pieces, one at a time, which needs no flow control.
Partials still travel whole, up to `call_bytes`.

## Rebuilding

A dump stayed on its source as the group's checkpoint until the next one, so all 24 lay there together. The receiver asked for a checkpoint to drop its own, but did so
before its restore had ended, and the wish was thrown away. Now two groups are copied at a time, and each dump goes at once.

At 512 MiB this case missed 59% even while the node was simply down: two row caches cannot hold what three did. So it runs with 2 GiB, as do all but the long scans.
Lowering the priority of RocksDB's compactions was considered and left, since a starved compaction stalls every call.
