# Placing replicas and leaders

**The problem.** Heartbeats and fences cost a message a peer, and two failures stop a partition only if they share a group.
Both want few peers. A dead node's leaderships and repairs want many. For 300 nodes, 1,200 partitions and three replicas,
counted on generated placements:

| Layout | Peers a node | Pairs of nodes that share a group |
|---|---|---|
| Each group on three random nodes | 23.0 | 7.7% |
| Three random permutations, cut into triples | 6.0 | 2.0% |
| **Neighbours on a ring** | 4.0 | 1.3% |

The ring also makes zones easy, by interleaving them, and each lap gives every node exactly one leadership.

**Which windows a leader gets.** At first a leader took all three windows that hold it, so its leaderships fell to all four
peers. But then no single peer was in all its groups, and a fence needed two. Now every window of a leader holds its next
neighbour. In the replication benchmark that took 300 nodes at 400 fences a second from 1,278 to 679 messages a second a
node. The leaderships fall to three peers, a third each, which is what the nearest two took before.

**Later changes repair the placement; they never lay a new ring.** A new ring would move most replicas for one added node.
The balancer fills holes and then moves single replicas from the fullest node to the emptiest. Going from 12 to 24 nodes and
back makes 1,800 replicas each way, the least possible. Leaders are evened out by chains of hand-overs, since on a ring the
idle node is rarely a neighbour of the busy one.

A wrong guess: that replacing a dead node would keep everyone within six peers. Its 12 replicas go to 12 nodes to keep the
counts even, and its neighbours reach 10. That also spreads the repair, so it stayed. What was added is that a move prefers
the group that ends a peering, so a returning node takes back exactly the stand-ins and the ring is whole again.

**One plan, then throttled steps.** The leader plans the whole target when the set of nodes changes, and releases it four
replicas a destination at a time. Planning each step among the nodes that happen to have room would move some replicas twice.

**Coordinators** are the least divisor of the 24 result groups that reaches √N, so that all have as many: 4 of 12 nodes, 12 of
100, 24 of 300.

**The preferred leader asks for its groups.** Only it knows that it is warm and has been steady. It waits twice as long after
each new loss, so a node that keeps pausing stops costing elections.

**Slow means late, not busy.** A node's loop's lateness plus the wait on its log thread, and its share of a sweep's round
trip, are each judged against the median. Scan backlog is left out: a hot partition would make its next leader slow too, and
circle the group.

**Under load.** 12 nodes grew to 24 and shrank back on one 32-core machine, with the `hour` ledger and 5,000 rows/s of writes.
Other work shared the machine. These are all the runs:

| Calls/s | Machine's load average | Grow, shrink | Calls missed | p99 of calls, of writes |
|---|---|---|---|---|
| 100 | 55 to 126 | 41 s, 39 s | 34 of 10,065 | 403 ms, 243 ms |
| 100 | 26 to 42 | 35 s, 39 s | 0 of 11,112 | 44 ms, 22 ms |
| 300 | 37 to 41 | 36 s, 41 s | 59 of 30,238 | 312 ms, 67 ms |

The first run's misses fell in three seconds in which writes took 260 to 770 ms. Most named a few partitions without a leader.
A hand-over takes several syncs in a row, so one that meets a stalled disk probably outlasts the deadline; that was not
confirmed. The last run's were mostly `overloaded`, in three seconds of the shrinking. Leaderships piling up on one node were
suspected, but in the simulator no node leads more than its share of twelve at any sampled moment. That leaves a lack of CPU,
which only a quiet machine can confirm.

Leaders are now [balanced by load](balance.md), which also has the cause of the misses while shrinking.

**A giant stays.** During a load on 50 machines, the trades that even out bytes moved all three replicas of the busiest partition. Each copy of 7 GB only made another host heavy.
A partition of over a third of a mean host's bytes is no longer traded, and its neighbours are. That is tested on made-up sizes only. The log also outran each of those copies three times, which is not mended.
