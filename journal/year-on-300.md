# The year on 300 machines, for 0.10.0

## The question

[A month of rows](month-on-300.md) had 99.67% of the peak on time, but fitted the hosts' memory. **Does the peak of 2,000 calls/s hold with all 40 billion rows, where a host has four times more files than page cache? If not, which rate does, and what do the last hosts wait for?**
And **do the promises hold at this size,** through kills, pauses, losses of power, an empty disk and a cut zone? They have no passing check there.

One machine has neither the disks nor the tail of 300. A bare fan-out runs on the same machines before and after, to show what they allow.

## The answer

**The peak does not hold: 48.7% of 2,000 calls/s were on time for 15 minutes.** That is no better than the 46% of 0.9.0, on a far quieter set of machines. Shorter runs had 56% to 84%, the best of them before any restart.
**500 calls/s held,** with no miss in four minutes. 1,000 had 99.5%. We tried no rate between them, and neither for 15 minutes. **The promises held.**

All runs are single, on one set of 300 hosts of one core and six gateways of eight, with no host drained. The hosts lost 1-2% of their time to other tenants, though a few lost over half for minutes.

## The table

The calls are those of 3068e27b with default settings.

| | Took | The limit, by calculation | Half of the machines | 90% | The last | Why the last were last |
|---|---|---|---|---|---|---|
| Loading 39.9 billion rows | 1,675 s, or 23.8 M rows/s | 310 s, from the tunnels | in step | in step | 1,678 s | Each body waits for the slowest host. The least idle had 11-19% stolen |
| Sorting, and making the first sums, under calls | 691 s | 14 s: 400 M rows a host at 35 ns | 284 s | between 360 and 503 s | 691 s | The last had a quarter of its time stolen |
| A typical call, at 500/s | 89 ms | 18 ms | 16 ms | 19 ms | 38 ms | Not traced |
| Its slowest 1% | 496 ms | | 17 ms | 20 ms | 448 ms | Its messages, or an earlier try on another host |
| A typical call, at 2,000/s offered | 437 ms | The fan-out's last host took 111 ms | 21 ms | 29 ms | 359 ms | A well host that had just taken a leader |
| The slowest 1% of those answered | 1,499 ms | | 23 ms | 36 ms | 604 ms | The same |
| Calls a second | 973 on time of 2,000 | About 5,600, at the measured 142 µs of scans in the 80% of a core that is left | | | | |

For calls, the machines' times count from the wave's leaving. *Typical* is the mean of the tenth around the median.

| A call's phases, in ms | 500/s: typical | 2,000/s: typical | Slowest 1% |
|---|---|---|---|
| Client, admission and the way to the coordinator, with earlier attempts | 11 | 42 | 858 |
| Handler and reducer | 1 | 1 | 1 |
| Waiting for the wave | 35 | 28 | 29 |
| The last host: fence | 1 | 1 | 2 |
| **Its queue** | 13 | **299** | **484** |
| Its disk and its work | 2 | 7 | 8 |
| Holding its reply | 7 | 19 | 20 |
| Its messages both ways, the witnesses, and an earlier try on another host | 14 | 34 | 91 |
| Merge and later rounds | 1 | 3 | 2 |
| Publication | 4 | 5 | 5 |

| % of a role's cores | Computing | Node's system calls | Tunnel and other programs | Waiting for the disk | Stolen | Idle |
|---|---|---|---|---|---|---|
| Load: hosts | 30 | 10 | 18 | 1 | 4 | 38 |
| Load: gateways, whose other programs include the loaders | 33 | 9 | 23 | 0 | 2 | 33 |
| The first 360 s of sums: hosts | 40 | 19 | 11 | 2 | 3 | 25 |
| 500/s: hosts | 12 | 5 | 9 | 1 | 1 | 72 |
| 2,000/s offered: hosts | 19 | 7 | 10 | 1 | 1 | 63 |
| The same: gateways | 6 | 3 | 11 | 0 | 2 | 78 |

Sending is most of the tunnel's column. Idle hosts wait for the slowest, through admission, which refused 43% of the peak's calls. A typical call moves 126 KiB, and a top of merchants 517. A write took 189 ms, and 304 at the p99.
A host's process took at most 970 MiB.

## What stands in the way

**Nine hosts in ten answer within 29 ms, and the fleet is 63% idle. But at any moment a few well hosts are full, because they have just taken a leader.**

1. **A taker is [cold](bugs/a-cold-taker-makes-calls-late.md).** A follower has the sums on its disk, but neither their pages nor any kept window. In the seconds in which a host's scans took over 55% of its core, it read its disk 3,200 times, against the usual 630.
   Four of the five hosts that were most often last had at most 1% stolen. We matched such spells to hand-overs by the logs and counters of five hosts, and not of all. With a month of rows there was no disk to read.
2. **That keeps itself going.** A full taker lends or steps down in its turn. The whole fleet made 0.7 hand-overs a second at 500 calls/s and 0.8 at 1,000, where a host can afford one. At the peak it made 4.9, and 1.3 hosts a second became full, for 1.8 s on average.
3. **Admission paces all calls by the last host,** so one cold taker costs half of the calls for as long as it is full.
4. **A restart seems to make it worse.** It starts the scrub, which reads all files and rewrites blocks for most of an hour. Hosts then wrote 2.1 MiB/s in place of 0.8, and made the sums of twice as many blocks. We did not run without it, so the cause is inferred.

The next thing to try is a taker that warms up before it leads: it would run the lender's recent subrequests on its own replica for a second or two, at a low priority. That is a new design, and was not built.

## Every run

All are `history` with its writes, and clients repeat a silent call after 400 ms. They are in the order in which they ran, and each change of build or setting restarted all hosts. Only those marked * kept answers that were checked.

| Build | Run | Seconds | On time | p50; p99, ms |
|---|---|---|---|---|
| 2a03e4fb | From no sums: 500, 1,000 and 2,000 calls/s | 360 | 40%, and all of the last 20 s | 328; 1,393 |
| | The fan-out, while the last hosts still sorted | 45 | 1.7% | |
| | The peak | 360 | 84.0% | 173; 1,273 |
| 08816b34, with [widened windows](widened-windows.md) | 500, 1,000 and 2,000; the last alone | 210; 150 | 82%; 81% | 259; 1,347 |
| The same, without lending | 500, 1,000 and 2,000; the last alone | 240; 200 | 94%; 93% | 138; 1,141 |
| | The fan-out | 40 | 89.2% | |
| | The peak | 300 | 88.6% | 188; 1,253 |
| 3068e27b | **500 calls/s** * | 240 | **100%** of 119,845 | 89; 404 |
| | 1,000 calls/s | 240 | 99.52% | 98; 462 |
| | The fan-out | 40 | 98.1% | |
| | **The peak** * | 900 | **48.7%**, with a miss in 892 seconds | 437; 1,425 |
| | The fan-out | 40 | 24.0% | |
| | 500 calls/s with the faults below * | 410 | 92.2% | 124; 998 |
| 2a03e4fb | The peak, after 40 s of lower rates | 125 | 63% | |
| 3068e27b | The same | 125 | 56% | |

- **The last two rows** were to tell whether the later build had caused the fall from 84%. Most of it came with the cluster's state. One run of each cannot rule out the remaining seven points.
- **Without lending** (`balance_above_percent=101`) it was better than the run before it. Hosts that stalled still stepped down and took their leaders back, 1.5 times a second in all, and most spells that we read followed such a move.
  Lending stays on: those are single runs in a drifting state, and [where hosts are robbed more](where-the-time-goes.md#what-we-changed-and-what-failed) it was far worse without.
- **The fan-out is no limit here.** It spends 75 µs a call and moves partitions after 120 ms, as for the month. But it ran beside the nodes, whose sorting and scrub took the same cores, and its four runs range from 2% to 98%. We claim nothing by twice its misses.

| Run | Answers compared in full | With bounds | For their order | Of all those, over more than 300 days | Wrong |
|---|---|---|---|---|---|
| 500 calls/s | 159 | 390 | 481 | 77 | 0 |
| The peak | 138 | 387 | 505 | 68 | 0 |
| The faults | 163 | 419 | 448 | 73 | 0 |

Each class had at least six in full. We did not count how many of the longest windows were among those. The oracle took 15 to 18 minutes for a run, on one more machine of 32 cores.

## The promises

The [fault run's recorder](../docs/internals/testing.md#the-fault-run) ran for seven minutes at 30 writes and calls a second, beside 500 calls/s of `history` and its 20,000 rows/s. It used 3068e27b with `expire_rows_interval=2s`, after a rehearsal on one machine.
**No promise was broken.** It judged 58,143 acknowledged writes, 44,335 reads, 45,501 results, 18,234 rankings and 1,501 statements of several plans. Every node served again without an operator.

| Fault | Calls of `history` missed |
|---|---|
| A host killed, and started after 15 s | 0, and then 944 in the 12 s after its start |
| A host paused for 3 s | 338 |
| A host loses its power | 0 |
| A gateway killed, and started after 10 s | 49 |
| A gateway paused for 5 s | 9 |
| A zone, with two gateways, cut off for 20 s | 2,777, until 7 s after it had healed |
| **All 306 nodes lose their power,** and start after 7 to 14 s | 10,813. Calls were on time again after 25 s, but for 134 of them |
| A host on an empty disk | 158, 25 s later |
| Another host killed, and started after 15 s | 18 |

Another 802 were missed in the first 11 s, a minute after a restart of all nodes.

**What this check lacks.** A loss of power dropped the unsynced writes of the nodes' logs and their boot memory, but not those of their other files, which did not fit the volume that can lose them. The recorder made no swap, restore, purge or single cut link, and no result expired.
Its own tables are too small for stored sums under default limits, so only the oracle's check covers those. The host on the empty disk need not have caught up by the end.

The machines took 690 core-hours.
