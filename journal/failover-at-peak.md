# When to give a silent host up

A call over all partitions waits for every leader. So a stall of one host is a stall of all calls, and a failover has to fit into the 800 ms deadline together with the calls that piled up meanwhile.
[rehearsal.md](rehearsal.md) is about making the new leader quick. This entry is about when there should be one.

Unless they say otherwise, figures are single runs of `bench/scenarios --size rack --gateway-cores 1` at 2,000 calls/s for 25 to 45 s, on 11 cores of a virtual machine whose load was 70 to 150 on 32.

## The budget

After a pause, the calls of the first instant wait for the patience, an election and their own second try. An election is three syncs in a row, which took 5 to 10 ms each here. Then the successor owes the partition's work for the whole wait, on
top of its own and of the new calls. At a third of a core that is about 120 ms, and it gets only its spare time for it. With 350 ms of patience the slowest answers took 450 to 650 ms. So the deadline affords little more.

## Stalls

With 250 ms, the longest of the stalls of 100 to 300 ms cost a host all its partitions for five seconds or more, and 6,155 of 69,657 calls missed.

| Option | Outcome |
|---|---|
| A fixed 350 ms | 0 of 59,841 missed, and the slowest took 417 ms. Five tests of failover within 300 ms failed, rightly: a cluster that never stalls would pay 100 ms of its margin for nothing |
| **250 ms until a stall has been seen, and 350 for the next half hour** | Chosen. It is the same under stalls, but for the first one. A host of a fleet sees the stalls of itself and four peers, so among 300 with one every 1.5 s it is reminded every 90 s |
| A follower answers while the leader is silent | Not built. It must learn from the other follower what may have been acknowledged, and both must sync that, which is an election in all but the term. And a write that only the leader holds could commit after a read had settled it as failed. It is the only way to hide a stall from the p99, though |

## A host that stutters

A host that ran for 30 ms in every 150 was never silent for long. The catalog's leader needs four sweeps to call it slow, but at half load its queue passes the deadline within one. 13,803 of 70,347 calls missed.
The host now counts its own lost time, each stop as 100 ms at most, and hands over at the third stop in a row. Two stops of any length never do that, so stalls stay free. With warm successors no call missed, and the slowest took 735 ms.
With cold ones 4,028 did.

## When all are short of CPU

Eight nodes of the fault run, on a part of one core, suspected each other about 200 times each in four minutes. Every election there only adds work.

- Once most of its peers have outlasted its patience and come back, a node doubles it.
- A node that stutters keeps its partitions if most of its peers are late too. In the first form the first node to notice handed over before the others had said so. They now say so one stop earlier than they act.
- The catalog's leader took one such node for slow, because its sweeps kept arriving at the start of a stop. A long trip now counts only beyond what most nodes lag.
- Among 50 real hosts, the busiest partition moved from its full host to a cold replica. The logs were lost, but a full host lags, and would count as slow. One that is over 90% busy no longer does.

**A wrong guess:** that the longer patience could fade over 30 s. In the simulator's overload test, a deploy stalled all loops, a host was paused some seconds later, and its followers waited 700 ms: 14 calls missed. It now ends 5 s after the last silence that needed it.

## The fault run's detours

One run on starved cores had [broken the promise of detours](promise-check-0.7.md). We ran the same requests on eight such nodes, with one link cut and with none, in turn. Without a cut 143 of 660 failed three times, and with one 103 of 440.
So that was the want of CPU, and the check cannot be judged on a machine that fails it without a fault. Reads of one key fail first, since they run at the lowest priority.

## Giving up on a host that still leads

A coordinator tries another way to a silent host after 400 ms, in case only the link is cut. That would now often fall just before the election ends, and the way around has to notice the silence anew. Raising it to 500 ms broke
a test in which a call crosses one cut link twice. So it waits those 100 ms only if no follower has just vouched for the host. A new leader is also acted on at once, and no longer at the next look, 20 ms later. Neither was measured apart.

## Orders that stay on a slow host

A host that stutters hands over after 420 ms, but it keeps the orders that it has, and works them off at a fifth of its speed. A coordinator took them back only if a look fell into the last 20 ms of a stop. A relay never did:
it waited for 250 ms of silence, and nobody told it of new leaders. With relays and a [standby](standbys.md), 38 calls were late and the slowest took 988 ms.

A host that has been silent is now mistrusted for 400 ms, in which it loses every order whose partitions move. A relay asks who leads as soon as a host is silent. With a first form of that, no call missed and the slowest took 453 to 614 ms.
That form also asked about hosts that were only mistrusted, which adds messages where loops are full, and no longer does.
