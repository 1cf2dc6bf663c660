# Room for the busiest partition's successor

With [rehearsals](rehearsal.md), killing the host of the busiest partition still cost 2,193 calls on `rack` at 2,000 calls/s. A line for each second with every node's CPU showed why. That partition takes 55% of a core,
its successor had 50% of its own to do, and the other four hosts stayed half idle. The method is that of [failover-at-peak.md](failover-at-peak.md), and figures are single runs.

The floor is the partition's own work on a host that does nothing else, since a partition cannot be divided.

## Options

| Option | Verdict |
|---|---|
| The stand-in passes its own partitions on | Not built. It is a second failover on top of the first, in the second that has no time for one |
| The stand-in merges the inherited partition into its own order | We believed that an order's fixed cost was most of a host's work. A trace of every order showed a median of 45 µs and a mean of 300, so merging would save about 5% of a core |
| **One follower leads nothing** | Chosen. The busiest partition bounds the goodput anyway, so the other hosts have room for that follower's share. An idle follower can also rehearse most orders |

| `kill_host` | Missed | Slowest answer | The stand-in's CPU in the first seconds |
|---|---|---|---|
| The successor leads four partitions | 2,193 | 1,489 ms | 100% |
| It leads none, with the same rehearsals | 0 | 251 ms | 76-88% |

The price on `rack` is that four hosts lead 5.75 partitions each, where five led 4.6. On generated loads for 300 hosts the busiest host is no busier, and levelling takes 40 hand-overs in place of 15 to 18.

## Successors without weights

Every node works out the successors from the catalog, which has no weights. It dealt partitions by their count, so the host of the busiest partition inherited from its neighbours like any other.
Weights in the catalog would have changed a disk format. But leaders are already levelled by load, so the placement shows enough: a host that leads under half of the mean count is full or slow, and one that leads nothing has room.
A standby takes nothing else from the zone of its partition's leader, since those would come together.

Dealing in turn also meant that one move among a leader's hundred partitions gave about half of the later ones another successor, which then decoded their blocks. From 32 partitions on they are dealt by lot.

## What the balancer got wrong

- **It moved the busiest partition among 50 machines.** A host that leads one partition cannot show which of the two is slow, and the model blamed the host. Made-up hosts reproduced such a move; the machines' logs were lost, so it is the likely cause and not a proven one.
  The partition now takes the blame, unless its host slows down by more than 2.2 times at once.
- **It removed a standby** 8 s after a cold start, when a follower of the busiest partition was making slices and so seemed slow. The move came 22 s later and cost 993 calls, and the next loss of a zone 3,432.
  Windows in which a leader is cold now teach nothing, and a standby that exists is kept at three times the price of a new one. These two were not measured apart.

## What is left

After the loss of a zone, four hosts do the work of six. Where an ordinary host is 60% busy before, its third more takes it to 85-100%, and then the misses of the first three seconds decide. Only cheaper orders cure that.
On `rack` the standby has a third of its core left then. Giving it a part of the other lost host would take weights, since at full size it has none left.

## All runs

[The next section](#three-runs-of-each-fault) has the last three runs of each fault on that code. Other work changed the hosts' code and the machine's load between the rows here.

| Code | Machine's load | Calls missed |
|---|---|---|
| No standby | 40-110 | Kill 2,193. A host's slow syncs 3,378, as it was demoted. Gateway killed, slow, or with slow syncs: 0 |
| A standby, old rehearsals | 30-50 | Kill 0. Its leader's zone for 6 s: 2,502, and 18,861 while others used the same cores. Another zone: 1,183 |
| [Cheap orders rehearsed](rehearsal.md#which-orders-teach) | 26 | The zone for 6 s: 660, all after its return |
| The same, once the balancer had removed the standby | 30 | The zone 3,432, another 2,849. Pause 46 |
| Learnt by cost | 35-70 | An ordinary host killed 0, empty disk 0, a deploy of text 0, rolling 1,432. With relays: the zone for 6 s 0, stalls 0, slow host 38, cut 18 |
| Orders leave a halting host | 105-145 | The next section's runs with relays |
| Inherited roles learnt by cost, samples of 64, and timelines in use are kept | 125-150 | The next section's runs without relays. A zone's return cost 5, 57 and 196, against 927 and 7,618 in the last two runs of the row above |

The rolling restart was not repeated after the last row's changes, which were meant for it.

**Repeating faults quickly has a trap.** After six kills in five minutes, the next start made the cluster take the host for [one that keeps crashing](crash-loops.md), and hold it to be dead for 78 s. That fell into the restart by zones,
whose second zone then left three hosts for all the work, while replicas were being copied. Leaders were planned anew, and two hosts were still nearly full when the deploy of `row` began. That deploy missed nearly all of its 6,679 calls once it was live, with every host at 100%: nothing rehearses a new `row` function.
The slow syncs then demoted the leader to a standby that had had seconds with the new function; that run was cut short after 39 s. So those three runs show faults on top of each other, and none of them has a clean run.

## Three runs of each fault

The faults of `bench/scenarios --size rack --gateway-cores 1 --seconds 0 --unchecked` at 2,000 calls/s, one after another on one cluster, with 3 s of load before each. It had 10 cores of an Intel Xeon virtual machine whose load was 100 to 150 on 32.
An ordinary host was 55-70% busy before a fault. **No answer was checked.** The host that fails leads the busiest partition, which has a third of all rows. A run has 32,000 to 128,000 calls.

| Fault | Calls missed in three runs | With relays | Target |
|---|---|---|---|
| A host is killed and started | 0, 0, 0; it leads again in 7-10 s | 0, 0, 0; 15-16 s | none |
| A host runs a fifth of the time | | 0, 0, 0 | none |
| A host is paused for 3 s | 0, 0, 0; normal in 0.2, 0.2, 1.9 s | 0, 0, 0; 0.5, 0.5, 3.1 s | 99.9%; 1 s is **missed** twice |
| A host is cut off for 3 s | 0, 0, 0; normal in 0.4, 0.6, 0.7 s | 0, 125, 0; 1.1, 6.4, 0.8 s | 99.9% and 1 s: **missed** with relays |
| A zone is lost for 20 s | 2,902, 2,273, 945; normal in 39, 19, 5 s | 3,104, 2,604, 10,122; 8, 39, 47 s | 2 s: **missed** |

These ran once, without relays but for the stalls.

| Fault | Calls missed |
|---|---|
| A gateway is killed, slow for 8 s, or has slow syncs for 8 s; hosts stall; a host starts on an empty disk; a deploy changes a handler | 0 each |
| A rolling restart, which took 84 s | **1,432** |
| A restart of one zone after another, while one host was held to be dead | **114,425** of 357,155 |
| Straight after that, a deploy that changes `row`; then slow syncs on a host | **6,679**; **11,447** |

A resize, an upgrade at the peak and a restart of all nodes were not run on this code.

## With warm moves

[The manual](earlier-runs.md#faults-with-slices) has the method. Its runs are of 158b2d10, but for these, which are of 89b4d628: the rolling restart, the two deploys without a miss, the doubling, `desk`, and all with relays.
The changes are in [dear-moves.md](dear-moves.md), [rehearsal.md](rehearsal.md#deploys) and [retry-storms.md](retry-storms.md#the-first-refusal). Other work made orders cheaper meanwhile, which may be most of the gain for a zone.

| Earlier runs, unchecked but for the first column's last three | 87a2ec45 | With followers' slices in spare time | With the changes above |
|---|---|---|---|
| A rolling restart | 377 | 364 | 0 |
| A zone for 10 s | | 0, normal in 1.7 s | |
| An ordinary host killed | | 0, 28 | 0 |
| A deploy of a handler | 0 | | |
| Stalls | 8 | | |
| All nodes killed: 99.9% on time after | 4.8 s | | |
| Class K on time, after 30 s of `desk` | 78% | | |

**A rolling restart misses at the same step in three runs of five, the upgrade among them.** Host 5 shares partitions with the busiest partition's host, which inherits nothing, so host 6 gets four of its six. It then leads nine of the 23 ordinary partitions, at 85-90% of its core.
The floor is what that core can do, so half a second of cold work takes seconds to work off. Host 6 has also just stood in for host 4, and a host that is over 75% busy rehearses nothing. Two cures were not built:
a node that is asked to stop could first have its successors rehearse, and the standby could inherit more where no zone is lost.

**The two deploys of `row` that missed** came after ten minutes of other runs. Each run draws its own new thresholds, and two runs sometimes draw the same. A day is a thirtieth of this ledger, so such a filter became standing: there were 72 families in place of 51,
in stores that were full already. The three deploys without a miss came within minutes of a start without slices. That is a likely cause, and not a proven one. The first of the two was meant to change only a handler, but replaced a changed `row`.

**A deploy leaves the successors cold** for a minute or so, since only leaders prepare it. The empty disk and the upgrade both fell into that time, so neither has a clean run.

**Two runs were void.** Slow syncs and a cut seemed to cost nothing, and the cut's slowest answer of 120 ms gave it away: the library that makes those faults had not been built. The manual has their repeats.
The report of the shrinking was lost, as the scenario waited for the drained hosts to become ready. The drain itself had finished.

**A busy host seldom counts as warm.** Its rehearsed orders are timed by the clock, beside real ones. Both moves by measurements that came up after they could be dropped were dropped, and one of them would have brought the standby back after the shrinking.
On `three-shares`, hosts that started together waited the whole 45 s before they relieved an overloaded leader. Timing those orders by the thread's CPU was not tried.
