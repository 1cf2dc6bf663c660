# A new leader that is warm

With slices stored on every replica, a killed host still cost 4,233 of 69,822 calls on `rack` at 2,000 calls/s. The stand-in stayed at a full core for seconds, and so did the host when it came back.
The method of the figures is that of [failover-at-peak.md](failover-at-peak.md).

A profile of the stand-in's first second had no one cause: 29% in sheets, 13% in making slices, and the rest in rows, edges and merges that a kept sum would have spared. A follower lacks decoded pages, leaves, the keys that a top had to look up,
whole tallies, sheets and the sums of windows. The last two belong to the exact set of partitions in an order, so a host that gained one partition also lost them for its own.

The floor is the failed host's own work, done elsewhere, and nothing more.

## Options

| Option | Verdict |
|---|---|
| Keep each cache warm by its own rule, as with slices and heat | Six rules, and a seventh with the next cache. Three of the six were being rewritten |
| Send the leader's caches | Replicas cut their blocks differently, so most would not fit |
| Run every order on a follower too | Twice the CPU |
| **Run a sample of the orders on one follower** | Chosen. It warms whatever the orders use, in proportion to their use |
| The stand-in merges what it inherits into its own order | One order less, but it would have to rehearse each such union, and its own sums would go unused |
| **The coordinator keeps it in an order of its own** | Chosen. The host's own caches never notice. The price is an order's fixed cost, which we put at 15% of a core at this rate |

## Who takes over

Rehearsing on both followers would double the cost, so one must be sure to win.

- **The plan** is a function of the catalog. The ring gave a host's four partitions to three peers, and a zone's loss gave some hosts three more and others one. One window in four now lies behind the leader, so four hosts get one each, and after a zone's loss each gets two.
  A fence round then needs two peers where it needed one. Large clusters use witnesses and no rounds.
- **The longest log wins,** and all of a host's partitions used to send their entries first to one peer. They now send them to the successor. A host's small writes so go to four peers in place of one. That cost was not measured.
- **That was not enough.** A successor that is 15 ms late with one sync becomes the spare for 250 ms. In one run a pause then cost 7,388 calls where the next cost 4. We think that the other follower had won, but had no record of it. Such a winner now hands over before it serves.
  Its first form did so after every election, and never served if the successor could not reach a majority, which an older test showed at once.

## How much

A successor asks the leader for its next 32 orders that turn out cheap there. A dear order owes little to the caches, and a greedy caller's would take all the time.

The first form took a tenth of a core for all four roles. The common orders were then warm within seconds, but on the busiest partition a rare one costs 100 ms and more the first time, and at 30 orders a second those never ran out: 2,535 calls missed after a kill.
So the pace is a third of a core for as long as orders cost over twice what they cost the leader, and a twentieth after that. That alone changed nothing (3,359), because the store of slices was full and evicted what had been rehearsed.
Once the store kept its entries on trial, no call missed. So these two gains cannot be told apart from that one.

Then sheets came to be made only after several orders had wished for them, and a kill cost 3,600 calls again. The stand-in spent a second of CPU on sheets that its 3,500 rehearsed orders had not called for.
The pace had counted an order's time from end to end, most of which is waiting behind real orders, so a third of a core was 200 orders a second. It now counts the work alone, takes a quarter of a core, and keeps that up for a role's first 32,768 orders.

Before a planned change, a host rehearses the whole set that it will lead, for four seconds' worth of orders or 8,192. By half that count alone, hosts that returned with their zone still cost 769 calls in the second in which they took over.
The count now starts again whenever the rehearsal falls half a second behind twice the leader's work, for `slicing_patience` at most.

## Sets that last for a moment

Partitions change leaders one by one, so for some milliseconds a host leads a set that nobody has rehearsed. A returning host therefore asks for all its partitions together. And once a coordinator has heard of one,
its calls without keys wait up to 60 ms for the others of that host. Neither was measured apart.

## All runs

Calls missed. Other work changed the hosts' code between the rows, and the load of the machine was 70 to 360, so only the last pair shows one change by itself.

| Code | Kill | Pause | Slow host | Stalls | Zone | Rolling |
|---|---|---|---|---|---|---|
| Before, 35 s | 4,233 | 2,375 | 13,803 | 6,155 | 14, with leaders moved by the faults before it | |
| A tenth of a core, 30 s | 2,535 | 6,197 | 4,028 | 0 | | |
| Paced by cost, 25 s | 3,359 | 1,449 | | | | |
| The store with entries on trial | 0 | 7,388 | 0 | | | |
| The winner passes on | | 4, and 0 for a cut | | | 4,942 | |
| New sheets, 45 s | | | | | 24,013, 8,774 | 15,672 |
| The same with relays, 25 s | 9,056 | 2,147 | | 2,770 | | |
| The same without, 20 s | about 3,600 | | | | | |
| Paced by work, [on a quiet machine](earlier-runs.md#faults-with-slices) with gateways of two cores | 0, and 46 with relays | 0, 0 | 548 | 0 | 4,531 | 0 |
| The same on the busy one, 25 s | 4,948 | | | | | |
| That with `rehearsal_percent=0` | 7,569 | | | | | |

In the last pair, rehearsing cut the calls that ran out of time from 825 to 9. What is left are refusals by a stand-in that was full. The hosts took 1,799 µs a call during the warm-up with rehearsals, which lasted 120 s, and 1,573 in one of 70 s without.
The cost once all roles have settled was not measured. Nor did we find out why the first run lost so little with a zone.

## What it cannot do

The busiest partition of `rack` has a third of all rows and a host of its own, which it keeps 60% busy. Its successor has 45% of its own to do. No warmth helps if the sum passes one core, as it did after the loss of a zone.
A stand-in could pass its own partitions on to their successors. That was not built, since after a zone's loss all four hosts that are left were nearly full.

## A call that refused itself

A stand-in gets the partitions that it inherits in orders of their own, so one call can be three orders on one host. In seed 1840 of the simulator that host had `queued_orders = 2`. It refused one of the three
in every call, and a healthy cluster never answered. We first suspected an order that never ends, but a trace showed that all had ended. A wave that finds the host idle is now taken whole.

## Which orders teach

A killed host was ready only when `slicing_patience` ran out, 45 s after its start. And a successor that had settled at 5% was cold again: when slow syncs demoted its leader, 3,378 calls missed.
So stored slices do not make rehearsals needless. We traced every order of a warm host with five partitions at 2,000 calls/s:

| Orders without keys that read | A second | Their time in a second |
|---|---|---|
| Under 100 rows | 967 | 59 ms |
| 100 to 10,000 | 103 | 71 ms |
| More | 59 | 228 ms |

The last row is windows and filters that never come again. They took two thirds of a rehearsal's time, and the first row is what a cold host pays for: it had 32 orders a second that read over 100,000 rows, where a warm one had 12.

| Change | Gain |
|---|---|
| An order's chance to be drawn falls with its cost on the leader, and all roles gather their samples side by side | At the learning pace a leading host runs 700-1,200 orders a second in place of 400, and an idle one 2,000-4,000 in place of 700. These two were not measured apart |
| The pace falls after 65,536 visits of a partition, whatever the orders cost | Waiting in the queue had looked like missing the caches, so roles of 25 partitions took a quarter of a core for five minutes. The `recent` mix was not measured here |
| A role is learnt when its orders take little longer than on the leader; a node that leads nothing makes slices at full pace | With the first row, a killed host leads and is ready after 12-16 s in place of 46, and a rolling restart takes 84 s in place of 173 |

**A wrong guess:** that four seconds of a role's orders are enough, whatever they cost. A host that took its partitions back after that cost 850 calls. Two seconds for an inherited role cost a rolling restart 1,432.

**Samples of 256** raised the p99 of writes from 103 to 155-215 ms in the simulator's storm on relays, whose loops pay for each byte. We first blamed rehearsing beside a full loop, and stopping that got one seed under the test's bound. Other seeds showed that most of the rise was left.
With samples of 64 it is 103-119 ms.

## One call, three orders

A family is standing after three orders over a long window. But one call is up to three orders on a stand-in, and more where it is rehearsed for several roles. So filters that were asked once became standing, for good, since a restart inherits them.
After some failovers the hosts' lists of families were 2.5 times as long, and their files of slices had grown from 565 to 910 MB. Each new family was built on all twelve replicas, in the middle of the failover.
An order with the last one's window but other partitions no longer counts. The lists then kept their length through three more faults. Its gain in calls was not measured apart.

## Parts of a hand-over

A host that had rehearsed its role for 30,000 orders still had a median of 116 to 240 ms in the second after it took over. A profile of those 1.5 s had 555 samples in the making of sheets, against 132 a little later.
Orders that were under way are asked again in parts, and four orders are enough to make a sheet. A new timeline that overlaps one in use now makes nothing for half a second. One run then had 303 such samples and a median of 62 ms.
But a run without the change had 235 and 33 ms, so **the gain is not proven.** In the first profile, 192 samples were the kernel compacting memory for huge pages.

## Deploys

A leader made a new `row` function's stored slices before the switch, but not its leaves, step sums and sums of windows. It now also runs a sample of its own orders with the new artifact. Each row is one run on `rack` from a clean start.

| | Missed at the switch | Median in the worst second |
|---|---|---|
| No rehearsal | 621 | 543 ms |
| Until each host has caught up, or for 45 s | about 4,800 | 467 ms |
| The same for 15 s at most, with later changes to the store | 503 | 502 ms |
| **Each host goes on until the deploy is live** | 0, 0 | 212 ms; no answer over 194 ms in the second run |

In the third row only the two hosts that had finished first waited for slices. Their stores were full, so we think that what they had learnt was evicted while the others went on.
A deploy that makes no new family is not rehearsed. Forecasts were known by the native code, so any deploy sent every top into more rounds at once. They now belong to the route. That is our guess at the 219 calls that
[a handler's deploy cost on 50 machines](year-on-fifty.md), and `rack` cannot show it.

## Not done

- Later rounds of a top are not rehearsed. They took 12% of a new leader's CPU.
- Nor are declared rankings and calls over several windows.
