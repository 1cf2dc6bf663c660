# Where the time goes, at full size

## The question

[The first run](first-full-size-run.md) of 40 billion rows on 300 machines of one core answered 30% of the peak on time. Since then slow hosts [lend their leaders](lending.md), waves [carry the fence and the writes](messages-on-a-host.md),
and [a subrequest costs less](waiting-for-memory.md). Fifteen real hosts held most of the peak. **Do 300, when a call waits for the slowest of twenty times as many, and each gateway takes 300 replies a call?** And what do faults cost there?
Neither the tail nor the gateways' load can be had from fewer machines.

## The answer

**No. 46% of the peak of 2,000 calls/s was on time, and no rate held 99.9%.** At 300 calls/s, 98.8% were on time for 16.5 minutes, through two kills, a pause, an empty disk and a deploy. The first run had 90% of 200.
Those are single runs of d26c26a6 with default settings, on 297 hosts and six gateways of eight cores. We had drained three hosts that lost 60-66% of their core for minutes, of which two were neighbours.

**It is still the tail.** At the peak nine hosts in ten answered within 61 ms, and the last after 348. The hosts were half idle. The faults caused 7% of the long run's misses, and the machines' own slow spells most of the rest.
This set of machines lost 24 to 30 of its 300 cores to other tenants, about as many as the first.

## The table

| | Took | The limit, by calculation | Half of the machines | 90% | The last | Why the last were last |
|---|---|---|---|---|---|---|
| Loading 39.9 billion rows | 1,949 s, or 20.5 M rows/s | 310 s: a host passes 31 GB through its tunnel, at 10 ms a MB. All measured CPU, spread evenly, would take 920 s | in step | in step | 1,949 s | Each body waits for the slowest host. A trial before the load had left hosts with 0 to 11 leaders |
| Sorting the blocks afterwards, while sums were made | 440 s | | 160 s | 254 s | 440 s | Slow machines, and the busiest partition |
| Making the sums of all replicas, under calls | 1,516 s | 14 s: 400 M rows a host at [35 ns](hot-partition.md#the-pass) | 142 s | 234 s | 1,516 s | One slow host was behind on the log for minutes, and we restarted all four times. The next to last took 662 s |
| A typical call, at 300/s | 177 ms | 18 ms: five round trips of 2 ms, 300 messages each way at 25 µs on two threads, and the work | 26 ms | 30 ms | 109 ms | See below |
| The slowest 1% of those answered | 975 ms | | 38 ms | 46 ms | 331 ms | |
| A typical call, at 2,000/s offered | 537 ms | | 46 ms | 61 ms | 348 ms | |
| The slowest 1% of those answered | 1,535 ms | | 68 ms | 88 ms | 493 ms | |
| Calls a second | 917 on time of 2,000 | About 10,000: 0.075 ms a call, in the 75% of a mean core that tunnel, loop, log and tenants leave | | | | |

For calls, the machines' times count from the wave's leaving. *Typical* is the mean of the tenth around the median.

| A call's phases, in ms | 300/s: typical | Slowest 1% | 2,000/s: typical | Slowest 1% |
|---|---|---|---|---|
| Client, admission and the way to the coordinator, with attempts before the one that was answered | 25 | 580 | 117 | 927 |
| Handler and reducer | 1 | 3 | 5 | 11 |
| Waiting for the wave | 29 | 30 | 32 | 40 |
| The last host: fence | 4 | 5 | 2 | 3 |
| **Its queue** | **52** | **155** | **256** | **320** |
| Its disk, while parked | 2 | 18 | 2 | 4 |
| Its work (a mean host's) | 8 (0.5) | 12 (0.7) | 2 (0.3) | 2 (0.4) |
| Holding its reply | 10 | 13 | 17 | 20 |
| Its messages both ways, the witnesses, and an earlier try on another host | 35 | 127 | 68 | 143 |
| Merge and later rounds | 2 | 10 | 8 | 19 |
| Publication | 11 | 22 | 27 | 46 |

| % of a role's cores | Computing | Node's system calls | Tunnel and other programs | Waiting for the disk | Stolen | Idle |
|---|---|---|---|---|---|---|
| Load: hosts | 26 | 8 | 13 | 1 | 7 | 44 |
| Load: gateways, whose other programs include the loaders | 34 | 9 | 23 | 0 | 7 | 28 |
| The first 300 s of sums: hosts | 31 | 14 | 14 | 2 | 9 | 29 |
| 300 calls/s: hosts | 12 | 6 | 10 | 1 | 10 | 61 |
| 300 calls/s: gateways | 3 | 2 | 10 | 0 | 14 | 70 |
| 2,000 offered: hosts | 20 | 8 | 10 | 1 | 8 | 52 |
| The same: gateways | 7 | 4 | 12 | 1 | 21 | 55 |

Sending is most of the tunnel's column and part of the system calls, which also read files. Idle hosts wait for the slowest: in the load through the bodies in flight, and under calls through admission, which refuses the rest.
A typical call at 300/s moves 145 KiB, and a top-K of merchants 523. That meets both targets.

### Why the last hosts were last

| Run | The hosts that were most often last | Cause |
|---|---|---|
| 300/s | Four were last in 12% of the calls. They had 26-36% stolen, against 7% on the median host | Slow machine |
| Its slowest 1% | The first, with a tenth of them, kept subrequests parked for 75 ms | Slow disk |
| 2,000/s | Two of four had 21% and 34% stolen | Slow machine |
| | The other two had 6-10% stolen, and scanned for 32-34% of the time, against a mean of 19% | More work, or a slower machine. We did not tell which |

In earlier runs we watched three kinds of spell, each of seconds to minutes: 50-70% stolen; reads that took 50-270 ms; and a machine with little stolen whose loop took twice the usual CPU for the same messages.
Slow hosts were often neighbours by id, and neighbours hold each other's replicas. The hosts of the busiest partition were not among the last once they had their sums.

## What stands in the way of twice the limit

1. **Among 300 shared machines, one is always in a bad spell.** From 90% to the last is 80 of a typical call's 177 ms, and 287 ms at the peak. Lending needs about a second, and the long run had 56 spells of misses in 990 s.
   Only a fenced leader may answer, so a late subrequest cannot be repeated elsewhere. [What lending could do better](lending.md) is listed there.
2. **A slow host has only four peers, which are often slow too.** Peers from all over the fleet would cost more heartbeats, which are now half of a host's packets.
3. **Admission sets the pace of all calls by the slowest host.** At the peak it refused 38% of the calls while hosts were half idle. With a `call_wait_target` of 500 ms on the gateways, 99.9% of 300 calls/s were on time for 40 s, but only 24% of the peak.
   One short run does not show that the setting helps.
4. **A host reads its disk 430 times a second at 300 calls/s, and 810 at the peak.** It has 2-3 GB of page cache for 11 GB of files. It parks one wide subrequest in seven or eight, and so depends on a shared disk.
5. **Tunnel, loop and log take 16% of a core,** where they took 23%. On a host that loses half, that is a third of what is left, and they outrank scans.
6. **Waves are 60 ms apart.** That costs a call 30 ms, and the target of 100 ms for the p99 is out of reach with it.

## Every run

All are `history` with its writes, and clients repeat a silent call after 400 ms. A *bad* second has a miss. Only the runs marked * had answers checked.

| Build and state | Gateways | Offered a second | Seconds; bad | On time | p50, ms |
|---|---|---|---|---|---|
| 0899cacf before its rebase, with only 12 M rows | 6 | 500, 2,000 | 60; 55 | 79% | 285 |
| 9e4f5b11, a minute after the load, from no sums | 12 | 300 | 200; 200 | 11% | 577 |
| The same, with 30 hand-overs a second | 12 | 300, 1,000, 2,000; then 2,000 | 120; 119 and 60; 60 | 25%; 34% | 539; 546 |
| The same, and all nodes restarted in it | 12 | 2,000 | 60; 60 | 11% | 577 |
| Lending off, `call_wait_target` 450 ms | 12 | 500, 2,000; then 500 twice | 70, 50 and 50; all | 4%; 10%; 11% | 875; 737; 754 |
| Lending on, the same target, `steady_after` 40 s | 12 | 500, 1,000; then 1,000, 2,000 | 60 and 60; all | 29%; 13% | 624; 782 |
| 0110d2d7, with calmer lending, while three hosts drained | 12 | 300, 1,000; then 1,000, 2,000 | 80; 66 and 80; 80 | 34%; 44% | 382; 545 |
| The same, while six gateways drained | 12 | 1,000 | 60; 60 | 53% | 531 |
| The same | 6 | 500, 1,000, 2,000 | 80; 61 | 98%, 81%, 43% | 393 |
| The same, with waves 104 ms apart | 6 | 500, 1,000, 2,000; then 300 | 90; 78 and 40; 12 | 90%, 63%, 45%; 97.6% | 435; 221 |
| d26c26a6, just restarted * | 6 | 300, 100, 500 | 90; 48 | 63%, 99.4%, 91% | 279 |
| The same, `call_wait_target` 500 ms on the gateways | 6 | 300, 500; then 1,000, 2,000 | 70; 7 and 70; 70 | 99.9%, 99.1%; 75%, 24% | 195; 595 |
| **The same, defaults** | 6 | 2,000 | 60; 60 | **46%** | 538 |
| **The same, with the faults below** * | 6 | 300 | 990; 131 | **98.80%**, with a p99 of 747 ms | 177 |
| The same, with a zone cut off for 20 s | 6 | 300 | 60; 40 | 78% | 310 |
| The same, just after that, while the fault run's recorder set itself up | 6 | 300 | 170; 79 | 88% | 231 |

| In the long run | Missed | Bad seconds |
|---|---|---|
| No fault, for the first 300 s | 1,068 of 89,792 | 40 |
| A usual host killed, and started after 15 s | 12 in 30 s | 3 |
| A host on an empty disk | 3 in 30 s. It had caught up 170 s later, and 667 were missed meanwhile, which is the usual rate | 1 |
| A host paused for 3 s | 51 in 15 s | 2 |
| The busiest partition's leader killed, and started after 15 s | 162 in 30 s | 9 |
| A deploy of another handler, live after 6 s | 12 in 30 s | 3 |
| All | 3,562 of 296,922. Twelve spells had over 100 each and 2,862 in all, and only one of them followed a fault | 131 |

**The lost zone misses its target of 2 s by far.** It took two gateways and a third of the hosts. 33-87% of the calls were on time during the cut, and all again only 17 s after it had healed.
Of the 3,994 misses, 1,230 were the driver's own, for want of a connection to the gateways that were cut off. We did not trace the rest.

The oracle checked 409 answers of the long run, 91 of them in full, with windows of up to 40 days. Of the first run of that build it checked 141, 83 of them in full, up to 90 days. **None was wrong.**
The others were checked against bounds or for their order. Two checks had not ended when we gave the machines back: 30 more answers of the long run, and two over the whole year.

**The fault run's recorder failed its check, by our mistake in setting it up.** It recorded for 72 s after the load had ended, with a host killed, another paused and a gateway restarted near its end. Its nodes should have an `expire_rows_interval` of 2 s, and ours had the default of 10 minutes.
So when it shortened a retention, only some partitions expired their rows in time. It never saw that step end, and took those rows for lost: 433 reads and 244 last reads. All other checks passed, among them 11,896 of results and 1,681 of rankings.
We judged the record once more, allowing rows of over 400 days to have expired at any time after that change, and then no read was wrong. It was not run again, so **the promises have no passing check at this size.**

## What we changed, and what failed

| | Outcome |
|---|---|
| Twelve gateways, since five had loops 49-69% busy in the trial without rows | **Our mistake.** They doubled the slow hosts' messages, and [six did far better](messages-on-a-host.md#the-gateways). The loops of those six were 44% busy at the peak |
| Lending at a wait of 12 ms | Neighbours passed leaders back and forth, 30 a second in all. [The calmer rule](lending.md) moves 1.5 a second at 300 calls/s, and 4.6 at the peak |
| No lending | Worse: a few hosts queued for 300-400 ms at 50 answered calls a second |
| Draining the three worst hosts | It took about five minutes under calls. Others were then last |
| A trial of calls before the load | It showed the gateways' cost in time, but the earlier balancer left the leaders uneven for the whole load |

Our wrong guess was that fifteen hosts predict 300. They show what a host costs, but with fifteen a minute can pass without a bad spell, and with 300 it cannot.

## For the next run

[The commands](../bench/README.md#separate-machines) are those of this run. Allow 4 minutes for the machines, 33 for the load and 10 for sorting and sums: 280 core-hours before the first call that counts. After a restart of all nodes, wait a minute.
Try fewer and larger machines next, and give replicas to machines whose ids are far apart. Start the nodes with the recorder's limits if it is to run. The oracle takes 0.2-0.4 µs for each row of a window, and the fault run's recorder over two minutes to set itself up on 1,200 partitions.
