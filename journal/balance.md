# Balancing leaders by load, and resizing without misses

**The problem.** On 300 one-core hosts each led four partitions. The host of the hottest, 11 times the mean, used 0.44 cores
where the median used 0.28, and set the goodput. Machines also differ by up to a factor of two.

## What is measured

| Measure of a host | For | Against |
|---|---|---|
| CPU time | no noise from waiting | blind to another process on the same core, which starves the low-priority scans |
| Sum of the scans' wall times | already counted | up to three routes share one core, and each counts the same time |
| **Time in which the scan workers had work, plus the loop's busy time** | reaches 1 when the host saturates, whatever the cause | on shared cores it includes waiting for neighbours; 12 equal processes differed by about 10% |

Only the last was built. A partition's time is its weight times its host's slowness, and one leader cannot tell them apart.
Runs and rows can, as they are the same on any machine; their relative price is fitted over the cluster in each window.

The first model shared a host's work out among its partitions by their times. It blamed the host for a partition whose rows are
dear, and a made-up cluster of 30 hosts then made 60 hand-overs in ten steady minutes. Learning a partition's dearness from the
others on its host left 50: an error of 5% in it makes any host of that partition look 5% slow. So each rebalancing now raises
the gain that the next must show, from 8% to 26%. That left none.

Samples ride on every fourth sweep: a few integers for each led partition. An idle simulated node sends 84 bytes a second to the
catalog among 12 nodes, and 122 among 100.

## The search

The busiest host gives up one partition at a time, through the shortest chain of hand-overs that leaves every taker lower.
On generated loads, against a lower bound (the fair share, or the heaviest partition alone on its fastest replica):

| Hosts, partitions | Hottest, speeds | Busiest host before | After |
|---|---|---|---|
| 12, 1,200 | 11x, 1-2x | 1.21-1.38 | 1.02 |
| 100, 1,200 | 11x, 1-2x | 1.69-2.16 | 1.05-1.06 |
| 300, 1,200 | 11x, equal | 1.24 | 1.00, with 15-18 hand-overs |
| 300, 1,200 | 11x, 1-2x | 1.35-1.97 | 1.00 |
| 1,000, 4,000 | even, 1-2x | 1.37-1.39 | 1.20-1.21; four whole partitions a host cannot reach the bound |

Shedding the heaviest partition first needed a quarter fewer hand-overs on 12 hosts, but left real hosts with 66 to 127 partitions
where the weights were a little off. It now sheds ordinary ones.

With processes, six hosts on one core and three on each of two others, leaders moved once, within 20 s of the first call. The six
kept 5 to 8 of 120 partitions each, and none of 2,798 calls missed.

**A returning node was given too much.** Between ceasing to be slow and taking its partitions back, it looked idle, and ended with
157 of 1,200. A node that has partitions coming now takes no others.

## Noise

At 5,000 calls/s on 300 one-core virtual machines, about 600 of 1,200 leaders moved every minute, for predicted gains of 30-40%. The made-up
hosts had only had 5% of noise, new in each window. `leader_planner_test` now also gives them speeds that wander by 16% over a minute, turns
as relays, a fixed cost for each order, and 20 slow seconds after a change. That reproduced it. There were three causes:

- A median of 28 s follows the wandering, and among 300 hosts one is always far out. Estimates are now means over five minutes.
- The search went on until every host was within 80% of one that could not be helped. It now lowers its goal by 3% at a time, and keeps the
  step with the best gain after a price for each hand-over.
- Rests were for single partitions, so the next review moved others. The whole planner now rests.

| Hosts | Hand-overs in the first 2 minutes, and the next 28: before | After | Busiest host: at the start, before, after |
|---|---|---|---|
| 12 | 327, 1,837 | 160, 0 | 0.53, 0.54, 0.47 |
| 100 | 866, 3,617 | 194, 51 | 0.82, 0.57, 0.51 |
| 300 | 151, 1,055 | 11, 0 | 1.43, 0.83, 0.83 |
| 301 | 794, 2,984 | 22, 0 | 1.71, 0.83, 0.73 |

At one and a half times the price, 100 hosts made only 144, but the stand-ins for a dead node were relieved by 8% and not 10%.

## Resizing

12 to 24 one-core processes and back, with two gateways, all on four cores of a busy machine: `hour`, 150 calls/s, 5,000 rows/s.
One run each; the first two are from before table copies.

| | Missed | p99 | Hits of cached partials while moving | Grow, shrink |
|---|---|---|---|---|
| Leaders move with their replicas (af59756) | 607 of 19,547 | 709 ms | 37%, 38% | about 45 s each |
| In stages, warmed and paced (c48254a) | 0 of 22,607 | 296 ms | 75%, 74% | about 50 s, 77 s |
| 3944d5b, and a late loop also counts as busy | 211 of 25,670 | 505 ms | 86%, 90% | about 70 s, 88 s |

Snapshots were suspected, but none was sent: the logs were still whole. The cause was the cache of partials, whose hits fell from
78%. It is keyed by the partitions that a host leads, and those changed several times a second for the whole resize. So replicas
now move while leaders stay, and leaders change in one or two bursts. The three changes were not measured apart.

The third run missed only at its two bursts, in which about 600 leaders change within a second and all 24 hosts go cold on the same
four cores. Counting a late loop as busy made the moves slower for no visible gain, and was dropped. A fourth run, of the `resize`
scenario at 9ce0066 with 20,000 rows/s and no gateways, missed 1,135 of 14,994 calls while growing and 639 of 15,146 while shrinking,
most for want of a coordinator's time. Four shared cores cannot show whether the target is met on separate machines.

A group could also have held a fourth replica until the end, for a single burst. That puts two of four voters in one zone for as
long as the copying takes. The price of stages is that new nodes lead nothing until two thirds of their replicas have arrived.

## Where a resize missed

Counters sampled every second showed that no call missed while replicas moved. All missed in the two or three seconds in which some
600 leaders changed. The functions then got nine times the usual rows, and 24 hosts made 140 table copies.

| Cause | Cure |
|---|---|
| Nodes took their groups 16 at a time, each once it was warm. For over a second, nearly every order had another set of partitions | The catalog's leader gives notice, and commits when all are warm. Each node then asks for all its groups |
| Warming ran flat out, above the scans' priority | During a notice it rests for three quarters of the time |
| Full scans filled the queue while a copy was made, and stayed dear after it | Orders that find no free worker wait for the copy |
| A queue of orders on a new copy was planned without bases | A worker looks among the partials made since the order arrived |
| A host made three copies in turn, as rarer columns and windows were asked for, and each ended its partials | A copy starts with the form of the last. A new node has none, and still makes two or three |
| A host that gained a few partitions scanned them beside its copy for one to two minutes | It makes a new copy once that has cost 256 whole orders |

The cures were not measured apart. Not built: a copy that serves a subset of its partitions, since the function would still get
every row; and making the next copy during the notice, which is the next thing to try.

`day` at 2,000 calls/s, 12 to 24 nodes and back on 28 cores of an idle AMD EPYC virtual machine, 90 s each way, one run each:

| | Missed of 180,000: growing, shrinking | Copies in the burst | Time |
|---|---|---|---|
| Before (568b28e) | 2,484, 3,459 | 126, 399 | 44 s, 64 s |
| With the cures, and the changes to admission that were later dropped (see below) | 517, 0 | 23, 15 | 45 s, 71 s |
| The cures and cheaper orders (f095012), first run | 787, 14 | | 46 s, 67 s |
| The same, second run | 111, 2 | | 44 s, 69 s |

So shrinking meets the target of 180, and growing did in one run of three. In the last two, every miss was a refusal during the burst, and no
admitted call took over 773 ms.

**Why growing is refused.** In one traced run, the new hosts had real queues for about 0.9 s, and the calls in them took 450 ms at the
median and up to 820 ms. The refusals came late: of 1,060 for a backlog, none fell in the first half second. Three things added up:

- The first orders on a new copy have no base and take up to 65 ms. They put the estimate at 4-12 ms an order when most took under 1 ms,
  so hosts reported 500-900 ms of work just before their queues emptied.
- Reports outlive the queue. 341 calls were refused after the last host had stopped reporting over 100 ms.
- The burst's first calls took far longer than their reported wait, which lowered the limit from 75% of the deadline to 45%.

A cure for the first was built and removed ("Keep the first orders on a new table copy out of the backlog's estimate"). For 2 s, it left
runs without a base out of the estimate, and it guessed a tenth as much until there was a sample. These are all the runs, on the
same kind of machine, with 52-55 s of load for growing. The target is still 180, since the misses fall in the burst.

| | Missed while growing | Refused for: backlog, loop | Before that, 15,000 calls/s: on time, admitted and missed |
|---|---|---|---|
| Unchanged, traced | 1,192 | 1,060, 90 | |
| Unchanged | 548 | 86, 42 | 7,695 a second, 1,073 |
| With the cure | 1,307 | 634, 135 | 7,732 a second, 9,524 |
| With the cure | 69 | 0, 67 | |
| With the cure; shrinking then missed 26, with 20 groups still moving at its end | 214 | 0, 81 | |

Two runs had no refusal for a backlog, but the one direct pair was worse both in the storm and in growing, and single runs cannot tell that
from noise. Nor are refusals the only misses: up to 538 other calls missed, most at their deadline, so admission alone cannot meet the target.
Growing still misses it in most runs. The burst itself must shrink, by making the copy during the notice.

**The copy made during the notice.** A host works out all that it will lead, and copies that with the columns and range of the copies in use. The change waits
for it as for warming. A new node has no copy to go by. On 12 and 24 one-core machines with three gateways, `day` at 2,000 calls/s, for 85-150 s:

| | Missed growing | Missed shrinking |
|---|---|---|
| Without it (a6a14ba) | 0 of 299,785 | 1,630 of 200,717 |
| The copy made once the rows are warm | | 285 of 181,064 |
| The copy made at once, and the cure above that was removed | 0 of 170,300 | 973 of 189,736 |

The machines grew noisier from run to run, so the gain is likely and not proven. On one quiet Zen 5 machine, one run with it [missed no call](class-comparison.md#on-a-shared-machine)
either way, though no run without it was made there. It was kept, in the second form, as warming can outlast the notice. It is not enough:
the hand-overs still take about a second, in which a host has neither its old set of partitions nor its new one. A copy that serves a subset would cure that.

**Pacing.** A move of a small replica costs about 15 ms of CPU and takes over half a second, mostly waiting for sweeps. So one at
a time for any host that was half busy spared it about 3%, and made a resize of one-core machines very slow. A move is now taken to
need 5% of a node, and a node gets as many as its free time covers.

## Cold starts

The same machine, with 2,000 calls/s from the moment that `cluster up` returned after a restart. These are all the runs:

| | Missed of 20,000 |
|---|---|
| Before (568b28e) | 3,449 |
| With the cures above | 1,904, 2,425 |
| Also: guessed costs add nothing to a backlog, and reports last 100-200 ms in place of 250-500 | 2,188, 1,788 |
| **The heat is kept on disk, and read in before a node is ready**: with and without the last row, and twice at f095012 | 0, 0, 0, 0 |

Admission was the wrong guess. It did refuse calls after the queues had gone, but without that as many missed their deadline: decoding
the blocks takes over a second, whoever waits for it. Those two changes were dropped.

After a bulk load there is no heat to read. In one profile, 45% of all CPU in the first two seconds went to the virtual machine's
first touch of new pages, and 19% to compaction. At 200 calls/s, 430 of 1,949 missed before and none after, with little to spare (p99 567 ms);
on 13 shared cores at 800 calls/s, three seconds of calls still miss. Warming every column that a service names was not built: it doubles the
cache for row orders that may never be read.

## Restarts at peak

12 nodes on the same four cores, `hour`, 20,000 rows/s. These are all the runs of `rolling`:

| Commit | Calls/s | Missed with no fault | Missed in the restart | Leading again after |
|---|---|---|---|---|
| 6058adb | 301, which proved to be above the goodput | 145 of 17,954 | 9,547 of 55,334 | 9.3 s |
| 9ce0066, with table copies | 455, 70% of about 650 | 0 of 13,695 | 16,647 of 78,382 | 9.1 s |
| 3944d5b, whose copies outlive a gain of partitions | 455 | 2,746 of 9,171 | 33,962 of 102,007 | 12.5 s |

The last run says nothing of restarts, as it missed as much without one; other work had taken the machine to a load average of 100.
So a rolling restart at peak misses its target there. At 9ce0066, writes and loops leave about a tenth of those cores free at peak. Each stop and
each return changes the partitions of three or four hosts, which then scan two to three times the rows for two seconds and build
their table copies again. A node leads again 6 s after its start, of which 5 s are `steady_after`; the scenario also counts the
time until every follower is level.

A node that ran for 30 ms in every 150 lost all its leaderships within 10 s, and had them back 40 s after it was well. At 150 calls/s
that cost 5 of 10,447 calls; at 301, above the goodput, 1,654 of 21,062.
