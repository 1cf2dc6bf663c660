# The first run at full size

[The second run](where-the-time-goes.md) has replaced these figures.

## The question

The main job had never run at its true size: 40 billion rows in 1,200 partitions on 300 machines of one core. The rows take 2.1 TB, so one machine cannot hold them, and three things show only there:

1. **The tail.** A wide call waits for the last of 300 hosts. Do stored sums, which cost a host the same for any window, keep that within the deadline, and which hosts are last?
2. **The gateways,** when each call brings them 300 replies and a top of merchants 300 sketches.
3. **The load and the first making of sums,** when one partition has eleven times the mean.

150 hosts as processes, and then six machines, first showed that the programs and scripts work.

## The answer

300 hosts, six gateways of eight cores and a driver ran for 70 minutes, with all 39.9 billion rows. Each figure is one run.
**The peak of 2,000 calls/s is missed by far, and no rate held 99.9%.** The last build answered 30% of the peak on time, and 45% in its last ten seconds. Of 200 calls/s it answered 90% once the balancer had acted.

**It is the tail.** Nine hosts in ten answered within 42-62 ms, and the last took 180-250. The hosts were half idle. The last ones were mostly slow machines, and seldom the busiest partition's.
This set of machines lost 22 to 36 of its 300 cores to other tenants in every run, a few of them half of their core. We know of no set on which the peak holds.

## The table

| | Took | The limit, by calculation | Half of the machines | 90% | The last | Why the last were last |
|---|---|---|---|---|---|---|
| Loading 37.7 billion of the rows | 1,685 s, or 22.4 M rows/s | 290 s: a host passes 29 GB through its tunnel, at the measured 10 ms a MB. All measured CPU, spread evenly, would take 1,020 s | 1,669 s | 1,685 s | 1,685 s | The loaders keep in step, and each body waits for the slowest of 300 hosts. Two of the five least idle held large partitions, and two had 35-38% stolen |
| Sorting the blocks afterwards | not awaited | | 104 s | 145 s | over 166 s | 22 hosts were still at it when we restarted them |
| Making the sums of all replicas, under the peak for the first 200 s | 300 s | 14 s: 400 M rows a host at [35 ns](hot-partition.md#the-pass) | 125 s | 172 s | 300 s | Slow machines, whose tunnel took 26-32% and other tenants 17-19%. 342 replicas also moved meanwhile |
| A typical call, at 200/s | 310 ms | 18 ms: five round trips of 2 ms, 300 messages each way at 25 µs on two threads, and the work | 29 ms | 42 ms | 183 ms | See below |
| The slowest 1% of those answered | 1,506 ms | | 35 ms | 56 ms | 467 ms | |
| A typical call, at 2,000/s offered | 404 ms | | 41 ms | 62 ms | 249 ms | |
| The slowest 1% of those answered | 1,447 ms | | 53 ms | 79 ms | 400 ms | |
| Calls a second | 595 on time of 2,000 | About 9,000: 0.075 ms a call, in the 68% of a median core that tunnel, loop, log and tenants leave. At the measured 0.36 ms it is 1,900 | | | | |

For calls, the machines' times count from the wave's leaving. *Typical* is the mean of the tenth around the median. The calls are those of the last two runs, at 95230ae2 with default settings.

| A call's phases, in ms | 200/s: typical | Slowest 1% | 2,000/s: typical | Slowest 1% |
|---|---|---|---|---|
| Client: its network, and attempts before the one that was answered | 11 | 850 | 22 | 815 |
| Door, and the way to the coordinator | 51 | 117 | 59 | 139 |
| Handler and reducer | 1 | 1 | 2 | 4 |
| Waiting for the wave | 48 | 45 | 51 | 58 |
| The last host: fence | 30 | 39 | 19 | 19 |
| **Its queue** | **93** | **312** | **178** | **317** |
| Its disk, while parked | 3 | 6 | 1 | 4 |
| Its work (a mean host's) | 12 (0.8) | 17 (1.1) | 4 (0.5) | 5 (0.6) |
| Holding its reply | 8 | 8 | 12 | 13 |
| Its messages, both ways | 36 | 85 | 34 | 42 |
| Merge | 2 | 2 | 3 | 5 |
| Later rounds | 0.4 | 7 | 0.7 | 5 |
| Publication | 14 | 18 | 17 | 22 |

| % of a role's cores | Computing | Node's system calls | Tunnel and other programs | Waiting for the disk | Stolen | Idle |
|---|---|---|---|---|---|---|
| Load: hosts | 29 | 9 | 16 | 1 | 8 | 37 |
| Load: gateways, whose other programs include the loaders | 34 | 9 | 24 | 0 | 5 | 28 |
| Making sums: hosts | 32 | 14 | 19 | 2 | 12 | 21 |
| 200 calls/s: hosts | 12 | 7 | 16 | 2 | 10 | 54 |
| 200 calls/s: gateways | 2 | 3 | 12 | 0 | 18 | 65 |
| 2,000 offered, last 25 s: hosts | 18 | 9 | 15 | 2 | 8 | 49 |
| The same: gateways | 6 | 4 | 13 | 1 | 17 | 60 |

Sending is most of the tunnel's column and part of the system calls, which also read files. Idle hosts wait for the slowest: in the load through the bodies in flight, and under calls through the door, which refuses the rest.

A call moves 137 KiB: 63 for a summary, 58 for a top of accounts and 539 for one of merchants. That meets both targets. A gateway ran about one plan a second again. So sketches, surveys and the menu work among 300 hosts.

### Why the last hosts were last

| Run | The hosts that were most often last | Cause |
|---|---|---|
| 200/s | Five hosts were last in 20% of the calls. Three had 25-53% stolen, and on one the tunnel took 28% | Slow machine |
| | The fifth led 298 M rows, which the balancer had given it | More work |
| 2,000/s | Three of five had 27-36% stolen | Slow machine |
| | One led 216 M rows. On the other we ran the profiler | More work |
| Among the slowest 1% at 2,000/s | One was copying its replicas to an empty disk | A fault |

No host was last in more than 8% of these calls. Stolen time was 7% on the median host, 22% at the 90th in a hundred and 53% on the worst, and it moved between machines within minutes. The hosts of the three busiest partitions used 7-13% of their core for scans.

On one slow host, under the profiler, the scan threads ran for 1.9 s and waited 14.8 s for the core. On another, with 81% stolen, stretches of 6-14 ms of orders took 80-130 ms. Neither was judged slow when we looked, and both led four partitions.

## What stands in the way of twice the limit

1. **A call has no way around a slow host.** From 90% to the last is 141 of a typical call's 310 ms, and it was 237 ms in a run at 150 calls/s. Stopping the 16 worst hosts only made others last. The balancer acts after two minutes, and the slow machines change as fast.
   Followers have the same sums, so a late order could be repeated on them. That needs a fence which does not pass through the slow leader, and warm pages there. It is not built.
2. **The tail is paid twice.** A wave waits for the slowest host of the last, so gateways sent 10 waves a second in place of 46, and each call first waited 48 ms. One that waited for nine hosts in ten would leave after about 42 ms in place of 100, and cost the hosts more messages.
3. **Messages take a host's core before any call does.** At 200 calls/s a host sent and received 535 a second, of which 55 were waves. The rest are mostly writes and fences. Tunnel, loop and log took 23% of the core, and all of them outrank scans, which took 7%.
4. **A call costs a host 0.36 ms of CPU, and reads its disk.** A host has 2.5 GB of page cache for 12 GB of files, and made 340-690 reads a second. It parked a wide order once in six.
5. **A gateway's loop** spent about 1.5 ms on the hosts' parts of a call, by one profile. Six would be full at about 4,000 calls/s. They were 36% busy, so we left them alone.

Even nine hosts in ten answer only after twice the limit, so the first item alone would not reach it.

## Every run

All are `history` with its writes, and clients repeat a silent call after 400 ms, unless a row says otherwise. A *bad* second has a miss. An *open* door lets so many calls run at each gateway, whatever its window says, and is a patch that we did not keep.

| Build and state | Offered a second | Seconds; bad | On time | p50, ms |
|---|---|---|---|---|
| 5530fef9, from no sums | 2,000 | 200; 200 | 0.8% | 543 |
| The same | 300, 1,000, 2,000 | 45; 45 | 15% | 348 |
| The same. Measured balancing had left hosts with 0 to 9 leaders | 1,000 | 40; 40 | 22% | 344 |
| ccd6a6c3, just restarted, no measured balancing, witnesses on direct waves | 200, 500, 1,000 | 65; 65 | 8.5% | 472 |
| The same | 1,000 | 45; 45 | 11% | 431 |
| Rounds again, and a `call_wait_target` of 700 ms | 1,000 | 40; 40 | 12% | 681 |
| The same without writes or repeats | 500, 1,500 | 35; 35 | 28% | 248 |
| With writes, a deadline of 1,900 ms and no repeats | 1,000; 700 | 50; 50 and 40; 40 | 51%; 70% | 669; 621 |
| 16 slow hosts stopped, door open to 250, no repeats | 300, 600, 1,000, 2,000 | 80; 71 | 91%, 20%, 3%, 0% | 408 |
| All restarted with fewer messages and next to no scrub, door open to 40 | 100, 200, 400; then 300 | 80; 72 and 45; 44 | 46%; 52% | 596; 552 |
| aab1b25a, just restarted, door open to 40 | 150 | 130; 83 and 25; 14 | 78%; 91% | 368; 306 |
| **95230ae2, just restarted, defaults,** with the faults below | 200 | 400; 307 | 67%: 34% for two minutes, and 90% from then until the zone was cut off | 312 |
| **The same** | 2,000 | 50; 50 | 30%: 6% in the first ten seconds and 45% in the last. Lists had 56%, and the others 10-15% | 407 |

The last run was still improving when the time for the machines ran out. No run had ten minutes without a restart, and key files were still being made on some hosts, so **none shows a settled cluster.**

| At 200 calls/s | Missed | |
|---|---|---|
| No fault, for 60 s | 1,878 of 12,091 | So the next five rows are within the noise |
| A usual host killed, and started after 15 s | 704 in 25 s | |
| One paused for 3 s | 251 in 10 s | |
| The busiest partition's leader killed, and started after 15 s | 526 in 25 s | |
| A host on an empty disk | 19 in 15 s | It was still catching up 110 s later |
| A deploy of another handler, live after 4 s | 358 in 35 s | |
| A zone cut off for 25 s | 5,360 of 6,019 in 30 s | Our mistake: the emptied host was not back, so some partitions had one replica. Most misses were the driver's own "no connection was free", which we did not trace |

The oracle checked 111 answers of the first run, 34 of them in full, with windows of up to 31 days. Of the run with faults it checked 294, 43 of them in full, up to 8 days. None was wrong. Longer windows were not checked, as a pass over the year takes it hours of CPU.
A summary of all rows at the end counted the 39,972,321,900 that had been written.

## What we changed, and what failed

| | Outcome |
|---|---|
| A giant partition counts as several replicas | Its three hosts held 450-530 M rows in place of about 700 M, and none was among the five least idle hosts of the load. The load was not timed without it |
| Loading through 285 hosts, as 50 had | 15-19 M rows/s after half a minute of connecting, and the three hosts of the loaders' small table were full. Gateways gave 18.5 M with 72 bodies of 300,000 rows in flight, and 22.4 M with 108 of 450,000 |
| **Killing all nodes moved 342 replicas** | We inferred that the catalog's new leader had planned before it knew all sizes. It now waits for them, for up to 20 s. Four later restarts moved no more than a few replicas. No test has the case |
| The door took the tail for load, and refused four calls in five | It [no longer does](../docs/internals/admission.md#calls). Opening it did not help by itself: with more time, the slow hosts' queues only grew |
| Witnesses in place of the fence's round, without relays | The last host's fence fell from 28 ms to 6, but half of the hosts answered after 35 ms in place of 25, and fewer calls were on time. The build and the caches changed too, so this decides nothing. It was not kept, and 87bdfc48 has it: the wave polled every host, and held reports were listed by the partition that they waited for |
| Doubling `wave_gap`, spacing a host's writes by 8 ms, and slowing the scrub, all at once | No gain |

Our wrong guess was that the busiest partition or the gateways would bind, as they had before. [`true-host`](true-host.md) takes a steady fifth of three cores. The fleet needs one host in twenty to lose half, in spells, and to pay twice as much for each message and read.

On one host `tallyhost_shard_rows_total` jumped by about 2^64, as a list that failed in a partition reported no rows there, and those that kept sums had spared it were still subtracted. The metric now adds up the rows that were read.
