# The fence

A leader must show that it still leads before its rows count. The starting design named three ways. The quorum round is
shipped, and leases were built and measured. Witnesses were first judged from message counts, as below, and later
[built for relayed waves](relays.md#2-three-fences).

Figures are from `replica_bench` on simulated nodes: 1,200 groups on neighbours in a ring, Poisson fences over all that a
node leads, 0.1-0.5 ms a hop. Messages are those that one node sends in a second; 80 of them are heartbeats. CPU is the
simulator's own time for one node-second, without system calls, and varied up to threefold between runs under writes on
the busy machine, so only the runs without writes are given.

## Quorum round against leases

Leases are in commit b144cde, behind `TH_LEASES`, and were removed in 86c3b1c. Rounds were then 2 ms apart.

| | Quorum round | Lease of 200 ms |
|---|---|---|
| 12 nodes, 2,000 fences/s: messages | 2,001 | 80 |
| The same: CPU, two runs | 4.7 and 5.1 ms | 3.2 and 3.3 ms |
| The same: p50 and p99 | 1.75 and 2.82 ms | 0.03 and 0.06 ms |
| The same beside 19,000 writes/s: messages | 7,579 | 5,810 |
| 300 nodes, 400 fences/s: messages | 1,310 | 80 |
| The same: p50 and p99 | 1.19 and 2.80 ms | 0.03 and 0.06 ms |
| Failover after a kill | 4 ms | 205 ms |
| Failover after a pause, under writes | 265-275 ms | 265-275 ms |
| A leader whose clock stands (`G9`) | passes no fence | **passes, with stale rows** |
| A hand-over that the old leader does not hear of (`G6`) | passes no fence | **passes** |

The lease's failure in `G6` could be mended by giving up the lease before a hand-over. The one in `G9` cannot.

## Making the round cheap

| Change | 12 nodes, 2,000 fences/s | 300 nodes, 400 fences/s |
|---|---|---|
| Fewest peers, rounds 2 ms apart | 2,001 messages, p50 1.75 ms | 1,310, p50 1.19 ms |
| Rounds 4 ms apart, but only while fences overlap | 1,038, p50 2.75 ms | 1,278, p50 0.89 ms |
| All of a leader's groups share one follower | 541, p50 2.66 ms | 679, p50 0.80 ms |

A fixed spacing would also delay a lone client's next call, which is why it applies only under overlap. The last row is a
matter of placement: one peer then confirms everything, and a round is two messages. The benchmark places its
groups that way; a cluster gains it only where its placement does.

Which voters confirm which claims is worked out when that changes, so a fence reads two short rows a group.
Under leases, where that walk is all there is, 200,000 groups a second cost 3.2 ms, or 16 ns each with the simulator's
share included.

## Witnesses on the wave

They would remove the round's messages for wide calls, and nothing else. With a shared follower a round is 1.5 to 1.6
messages sent for each fence on a small node ((679 - 80) / 400 and (243 - 80) / 100), and as many received. At the 60-140
µs an end that the starting design gives for one-core machines, that is 0.2-0.45 ms for each wave: 2-4.5% of the core at
100 waves a second, and 7-17% at 400. On 12 large nodes it is 460 messages a second each; at the design's 35-45 µs for a
request and reply, about 0.1 cores in all.

Against that, each partial would carry its voters and each reply the terms of every group that its host follows, a call
over few partitions does not visit the followers, and the gate would have to count majorities. The round stays. Witnesses
are worth building if small nodes ever see several hundred waves a second.

## Writes whose deadline has passed

The [fault run](promise-check.md#the-check-on-f719cdb) saw a write get `503`, miss a read 1.2 s later, and then appear. The guess was that its leader had logged
it and could not commit it. Stalling both followers' logs gave just that, for key reads, calls and witnessed calls, on all eight seeds of
each case in `late_cases_test.cc`. Once the simulator sent some writes only once and read them at their deadline, 8 of 60 random seeds failed too.

| How a write could come late | Finding |
|---|---|
| Its leader has it in an uncommitted tail | The cause. The read index was the commit index |
| A later leader holds it | Safe. That leader passes no fence before an entry of its own term is committed, and with it all earlier ones |
| A later leader lacks it, and the old one returns | Safe. After that same entry is committed, no log with the write can win |
| A resend or a detour | Safe. Every copy carries the deadline on its receiver's clock |
| The entry node is paused between two readings of its clock | Found by reading. The deadline became a timeout and then a deadline again, so the pause was added. It is now passed as it is |

| Option | Why not, or what it costs |
|---|---|
| Read at the last index | Every call would wait for the syncs of the writes in flight |
| Skip an overdue entry when it is applied | Replicas would have to agree on a time. A second entry that cancels it needs the same slow followers, and may be lost without the first |
| **Wait for overdue entries** | Chosen. A fence makes one more comparison a group. A partition that cannot commit stops answering when its first write is overdue, which the promise demands |

The deadlines are not kept with the proposals, as those are failed when a leader's machine starts again while their entries stay in the log.
They are not stored or sent either, since they matter only in the term that logged them.
