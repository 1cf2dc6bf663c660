# The simulator

**How an answer shows what it counted.** Listing the rows would make each of a seed's several hundred answers carry about
a thousand entries through the guest, the merge, three result stores and the checker. A count and a sum cannot say which
row is missing, and two errors can cancel. The service therefore returns, for each 56 versions, a count and a sum of
distinct bits. A version counted twice causes a carry, and a carry always leaves fewer bits than the count, so the few
numbers are exact. The same partial holds the top-K tally, which lets the checker compute the right ranking while
writes are under way.

**An answer binds later calls.** P2 speaks of acknowledged writes only. But a row that one answer showed was committed,
so the checker treats it as acknowledged from then on. That costs nothing and also covers writes whose reply was lost.

**A process for each seed.** A broken invariant aborts, and a sweep must go on and name the seed. A child also starts
from the same memory whatever ran before it.

**Each seed uses a subset of the faults**, and two faults are scripted combinations, because uniform noise rarely builds
them: a leader that loses consensus traffic and its clock while calls still reach it, and a follower that forgets writes
which only it and the leader had.

**A rare schedule needs a fault of its own.** `tools/check-planted` seemed to have lost the bug `no_floor`. It had always caught it by luck: a coordinator must miss a deploy's
sweeps, keep its result group, and take a call before the next sweep. Most faults that hide a sweep also cost the node its groups, and none lasted over 16 s.

| Simulator | Seeds that catch `no_floor` |
|---|---|
| dd4aff7 | 8 of the first 567 |
| 50e48d5, with the same faults | 6 of the first 1,656 |
| With `keep_in_the_dark`, which drops only a coordinator's news of the catalog | 20 of the first 200 |

The drop between the first two rows was not traced. The likely cause is the lease on tokens, for which a node that has just started fetches the catalog at once.
`stay_away` was added at the same time, since no fault had outlasted a write's default deadline or that lease. The script also waited for ten failures of each bug, and did not get through `no_fence` in six minutes. It now stops at the first,
and takes two minutes on six busy cores.

The wider faults found one bug, at seed 1230. A source of results stood still for 8 s and then had no room for its copy. The follower pauses all such copies for ten times
as long as a refused one took, so it lagged for 85 s after the disk had room again. A long attempt now counts only as far as twice the one before.

**Progress found the bugs.** The first sweeps showed no wrong answer, and failed over half of the seeds on the check that
the cluster heals. Most of those were the harness waiting for a lost node to become `removed`, a state that only a
drained node reaches; the rest are in `bugs-simulation.md`.

**One seed replayed differently, once in a hundred runs.** The first guess was real time reaching the run through the
sandbox's CPU ticks; they are now blocked, and that changed nothing. The cause was in the harness: it told a node's process
from its successor by the address of the `Node`, which the allocator sometimes reused. It counts boots now.

**Speed.** The aim was 0.2 CPU-seconds a seed. Seeds 1 to 3,000 took 0.40 each on a fully loaded machine, for about
200,000 events. The profile is flat: the largest entry is `memmove` at 4%, the allocator takes about 15% in all, and the
scheduler under 5%. The rest is production code made busy by the shrunken limits, about 1,500 checkpoints a seed, which is
the point of them. So it was left as it is.

**Idle cost by size**, with four partitions a node and three zones, over ten simulated seconds:

| Nodes | Messages/s a node (mean, most) | Peer lanes in use (mean, most) |
|---|---|---|
| 12 | 92, 132 | 6.3, 17 |
| 100 | 94, 181 | 6.6, 18 |
| 300 | 88, 178 | 6.3, 26 |
| 1,000 | 84, 192 | 6.1, 40 |
