# Replication

The starting design fixed the outline: our own Raft core without IO, one log a node, heartbeats between pairs of nodes.
These are the choices inside it. [The fence](fence.md), [failover](failover.md) and [old disks](old-disks.md) have their
own pages.

**Versioned claims.** A heartbeat has to say "I still lead these" and its reply "and I know no higher term". The
alternative considered was a counter on each side, bumped at any change, after which the leader re-establishes every
group with an empty append. It needs no lists, but each change of one leadership would stall the fences of all the
pair's groups for a round trip. With a versioned list and a short list of exceptions, only the new claim waits. In
`IdleTrafficDoesNotGrowWithTheGroups`, 200 groups send within 10% of the bytes of one.

**Only a claim makes a leader alive, never an append.** Large appends take another connection, so one can arrive after
its sender has given up the group. If it counted as a sign of life, nothing would ever withdraw it.

**The leader's own sync is always part of the majority.** Raft allows two followers to commit without it. But then a
state machine with its own store could be ahead of the log after a crash, or else the fence would have to wait for a
sync. The price is that a slow disk on the leader slows its writes. So a leader whose log stands, or stays slow, resigns.
Partitions have [since dropped](small-writes.md) this rule.

**Snapshots are pulled, from anyone.** The same path then serves a new learner, a lagging follower and a repair. A
damaged replica keeps its log and its vote. Emptying it, as for a wiped disk, was simpler, and loses a write that only
two damaged replicas hold (`R4_AWriteThatOnlyDamagedReplicasHoldSurvives`).

**The log is cut by age in bytes.** With 300 groups in every segment, one threshold would make them all checkpoint
together, so each has its own. Records count 256 bytes more than their size, which bounds the index of tiny entries and
the time to replay them. Idle and leaderless groups copy their few entries forward; otherwise one group without a
majority would hold the log for ever.

## Where the time goes

Twelve real nodes with 1,200 partitions, on a 32-core machine that other work kept at a load of 60 to 70, sampled with
`perf record -g`.

| Load | Whole cluster | Loop threads | Log threads | Of all samples |
|---|---|---|---|---|
| 20,000 rows/s in bodies of 100 | 2.8-3.1 cores | 46% | 17% | 9% in the end of the turn, 5% in receiving, 9% in sending |
| Bulk, 3.1 M rows/s | not measured | 18% | 7% | 6% in the end of the turn, half of it copying entries into the log |

Under the write stream a node made 320 syncs and sent 1,300 consensus messages a second for about 1,600 proposals of its
own and twice as many of its peers'. System calls were 42% of all samples. The largest costs inside the core were two
look-ups of a log's last slot (3%), which missed the cache; the log now keeps those values beside its slots.

Pacing the writes of partitions to one turn in 5 ms was considered and not built. By those counts it could save a third
of the syncs, about 0.2 cores, and it would slow a client that writes one body after another.

After a bulk load of 64 M rows a node's log was 415 MiB, and a killed node opened its port again in 0.35 s.
