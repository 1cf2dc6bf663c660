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
