# What messages cost a host

## The question for real machines

On [300 machines](first-full-size-run.md) a call cost a host 0.36 ms of CPU, where 0.075 is possible, and the tunnel, the loop and the log took 23% of its core before any call did.
[`true-host`](true-host.md) shows neither, since its messages cross loopback and its reads a local disk. **Where does a real host's core go at the peak?**
Fifteen machines of one core with a twentieth of the ledger give each host its true partitions and writes, and are the fewest on which a host has its four true peers and a few slow neighbours.

## What fifteen hosts showed

They had six gateways of two cores, and the `wave_gap` of 300 hosts. We cut the load at 230 days, or 63% of a host's true rows, because the three hosts of the busiest partition held it to 1.2 M rows/s. Each figure is one run, and no answer was checked.

**Fifteen hosts fail as 300 do:** every call was on time at 300 calls/s, and 47% at the peak. So this costs a twentieth of the fleet, and should be the next gate after `true-host`.

| A usual host at the peak, b62ac1d2 | % of its core | |
|---|---|---|
| Orders | 25 | 0.2 ms a call. A sixth is planning, a fifth plain scans, and 13-21% `preadv2` from the page cache |
| The tunnel, with its kernel threads | 9 | 1,500 packets a second, both ways together |
| The loop | 6 | 400 consensus messages each way, 75 for writes and 70 for waves |
| The log | 2.5 | 130 syncs a second |
| Key files, still being made after eight minutes | 4-6 | |
| Applying writes | 2 | |

A packet costs about 0.08 ms, by the difference below. The hosts that were last were those which the balancer had given seven to nine leaders. Their orders took 45-60% of the core and made 1,000-4,000 reads a second.

Each small write cost six messages and two syncs, and each wave a round with one or two followers, or four to eight messages more. Fences made the 200 consensus messages of a host without calls 400.
A host has only four peers, so heartbeats are 80 each way. Whatever can wait 50 ms can go with one of those, or with a wave, for nothing.

## What we built

All of it applies only to a *wide* wave, whose gap is 10 ms or more: by default, one that reaches 64 hosts. Such a call waits tens of milliseconds for its last host anyway.

| Change | Saves a host, a second |
|---|---|
| **Witnesses in place of the round,** as relayed waves had. Held reports are listed by the partition that they wait for | about 200 consensus messages each way. The last host's fence fell from 6 ms to 0.3 |
| **Small writes travel with the waves,** and their outcomes with the replies (`Bus::send_along`) | about 65 writes to sockets each way, and TCP's acknowledgements of them |
| **The leader logs them on its heartbeat** | about 80 consensus messages each way, and 80 syncs |
| **The gap grows with the coordinators,** so that together they send a host a wave in 10 ms, up to a gap of 80 ms | Nothing here. Once a wave no longer waits for the slowest host, six gateways would send 277 a second in place of 100 |

They were timed only together. The split is by the counters of each lane, with and without calls.

| The same hosts at the peak | Before | After |
|---|---|---|
| Packets a second | 1,450-1,750 | 580-870 |
| Syncs a second | 100-137 | 32-57 |
| Switches of thread a second | 8,300-9,900 | 3,500-6,900 |
| Tunnel, loop and log on a usual host | 18% | about 11% |
| On time | 47%, and falling | 78%, and 86-100% in the last minute |
| A write's p50 and p99 | 21 and 74 ms | **161 and 376 ms** |

The runs followed each other, so the second had more key files and other leaders. The writes' time is the price, and only a cluster under steady wide calls pays it. A keyed write pays twice, for its claim.

An earlier trial of these witnesses on 300 machines had seemed to lose. It followed a restart, and decided nothing.

| Not built | Why |
|---|---|
| One beat for all of a host's sockets | A gateway writes to a host eight times a second, so a beat would have to be 200 ms long to join any two |
| The follower's sync and its acknowledgement on the heartbeat too | It would save 35 more messages and 30 syncs, or under 1% of the core, for another 75 ms |
| Longer heartbeats | They are now half of a host's packets, but a failover must fit into the deadline |
| Guessing from a socket's recent writes whether another will follow | A client that calls and writes in turn would slow itself down. The waves know |

## The gateways

With 300 hosts and next to no rows, five gateways took 400 calls/s each. Their loops were 49-69% busy, and a sixth gateway had 40% stolen and led nothing. The profile was flat, and mostly waits for memory: the loop writes a call's 300 orders
host by host, and takes each host's reports call by call.
The loop now prefetches the asks, parts and reports of a message before it takes them, and a part holds its few partitions itself. **We have no clean figure for that gain,** as the fleet never ran both builds under one load.

**Twelve gateways were the wrong answer to it.** They sent a host 150 waves a second, and a host with a queue wrote to each of them every 50 ms, or 250 times a second in all. That is the host that every call waits for.
Going back to six took 1,000 calls/s from 53% on time to 81%, in runs a minute apart. A gap of 104 ms on those six gained nothing more, and got 63%. So use as few gateways as can carry the calls.
