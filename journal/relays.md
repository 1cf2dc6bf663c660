# Relays, witnesses and the tail on 300 machines

With [direct fan-out](waves.md), a gateway paid for every host in every wave and in every call. That forced waves 40 ms apart on 300
machines (p99 265 ms), and 1,000 nodes served 879 calls/s of 2,000.

Runs here: 300 one-core hosts, three gateways of eight cores, `full`, 20,000 rows/s of writes, 12-14 s each, one run a line. All
are from one set of machines, so they compare with each other but not with those in waves.md.

## 1. What a relay does

| Option | Outcome |
|---|---|
| Pass messages on, merge nothing | Not built. It saves the gateway's writes, but leaves its 3.5 µs for each host of each call |
| Relays that retry by themselves | Not built. It would be a second gate to prove. A relay asks once and reports what it got |
| Fixed relays | Not built. 18 hosts at 50 waves/s are 1,800 messages a second, about a quarter of a core, on a host that must also scan |
| Members take turns of 250 ms, and a host with a backlog is passed over | **Built** |

Top-K was the hard part, since a key that only some of a cell's hosts have told is not exact for the cell. [top-k.md](top-k.md) has that.

## 2. Three fences

At 48645c4, 2,000 calls/s. The rounds and the bound were switched on by a three-line patch that kept waves from polling. The bound
skips the majority altogether. It is unsafe, and is the best that a lease could do.

| Fan-out and fence | p50, ms | p99, ms | Median host, cores | Its consensus writes/s | A gateway, cores |
|---|---|---|---|---|---|
| Direct, rounds, waves 40 ms apart | 74 | 162 | 0.17 | 341 | 1.28 |
| Relays, rounds, 21 ms apart | 64 | 202 | 0.21 | 355 | 0.77 |
| Relays, witnesses | 56 | 173 | 0.20 | 249 | 0.71 |
| Relays, no majority (the bound) | 40 | 137 | 0.18 | 248 | 0.64 |
| Relays, witnesses, 12 ms apart | 39 | 165 | 0.21 | 250 | 0.83 |

Single runs of one variant differ by 30% at p99, so only the medians and the CPU say much. Relays alone did not help the tail, and
cost the hosts a fifth more; they halve the gateway's work, which is what allows shorter gaps and more hosts. Witnesses took back the
fence's messages. [fence.md](fence.md) had guessed that they were worth 2-4% of a core and nothing else. That missed the wait: on a
busy host each leg of a round also waits up to 8 ms for the write budget, and a call pays the worst of 300.

Failover is the same under rounds and witnesses, as both wait for the same election. Both stay, since a narrow call does not visit
the followers.

## 3. The next bottlenecks

| Commit | Change | At 2,000 calls/s: p50, p99 | Highest rate tried: on time |
|---|---|---|---|
| 48645c4 | relays and witnesses | 56, 173 | 6,000: 99.6%; the hottest partition's host was full |
| c55934a | top-K in one round, leaders by load, one eager follower | 40, 121; 36, 107; 40, 147 | 7,000: 96.6% while 367 leaders moved, then 100% |

**Hand-overs failed whole cells.** A report that was slower than a hand-over met a newer term at the coordinator, and all 18 hosts
behind its relay ran again, although its own poll had confirmed it. Witnesses now remember the term before the latest.

**The tail was not where it was looked for.** A probe that scans no rows still took 85-190 ms about once a second, each time for
another host.

| Guess | Test | Verdict |
|---|---|---|
| The virtual machines stall | a real-time thread on each, for 22 s | one stall over 20 ms in all 304 |
| The loops are starved | their lag | 6 of 608,639 samples over 50 ms |
| Lost packets, or BBR | `ss` | the few retransmissions were all duplicates |
| Writes | the same calls without them | p99 93 ms, against 107-147 |
| Slow syncs | count them by host | 248 over 20 ms in four minutes, and the hosts with the most were those that the probe had named |

A leader applies an entry only after its own sync, but two followers can commit it sooner, and the fence waited for all that was
committed. Only what a leader has applied can have been acknowledged, so a partition's fence was made to wait for no more than that.
Since then a partition's leader [applies all that is committed](small-writes.md), and the fence is back at the commit index.

That did not move the tail (p99 124 and 139 ms at 41d01f1, on other machines). A monitor on every host then sent its neighbour a UDP packet
every 10 ms. It saw 29 gaps of 47-99 ms in 20 s, and 10 of the 14 slow probes that were looked up fell on one of them. The machine's network stalls, often along
with its disk, so the slow sync was a symptom. One of 300 machines is stalled for about a tenth of the time, and a wide call needs every leader. The change to the
fence stays, as a slow disk alone now costs a call nothing.

## 4. 1,000 nodes

Three or four to a machine, 4,000 partitions, `day`, at 41d01f1.

| Waves | 2,000 calls/s: on time | p50, ms |
|---|---|---|
| 21 ms apart | 23%, 25% | 421, 617 |
| 90 ms apart | 98.1%, 98.7% | 266, 197 |

The machines were half idle in the second case, so the limit is the tunnelled network, at about 450,000 messages a second in the first. Two
things made it collapse. Waves kept leaving while earlier ones were stuck, and a relay that was silent for 100 ms had its whole cell run
again, which cannot help when the relay is also a host that the call needs. A coordinator now keeps relayed waves as far apart as one takes
to return, and gives up on a relay, as a relay does on a host, only after `suspect_after`.

The next set of machines was about 1.5 times slower (a host took 0.22 cores for what had taken 0.14), and 3.3 nodes on one such core were too many.

| b7361d3 and after | 700 calls/s: on time | 2,000 calls/s | A node's writes a second to relays and hosts |
|---|---|---|---|
| Waves up to 100 ms apart, replies held for 28 ms | 68% | 1%, 2% | 195-204 |
| Replies held for as long as the gap, and turns of 1 s | 93% | 1% | 150 |

Signs of life to every relay that was still owed a reply had outnumbered the waves. They now follow the gap, and a host answers as soon as it
has a wave's worth, so that the longer hold costs no time. That was not enough for those machines. The same set had few stalls, and with one
node each gave p99 90 ms at 2,000 calls/s: the tail is the machines'.

## 5. Every run at 300 and 1,000 nodes after that

| Set | Commit | Nodes, ledger, gateways | Offered | Held | On time | p50 | p99 |
|---|---|---|---|---|---|---|---|
| 2 | 41d01f1 | 300, `full`, 3 | 2,000 | 20 s, 27 s | 100%, 100% | 37, 39 | 124, 139 |
| 2 | | | 7,000 | 25 s | 100% | 65 | 206 |
| 2 | | | 10,000 | 15 s, 22 s | 94.0%, 96.3% | 120, 111 | 683, 353 |
| 3 | after b7361d3 | 300, `day`, 4 | 2,000 | 12 s | 100% | 52 | 90 |
| 3 | | | 6,000; 9,000 | 25 s; 12 s | 97.0%; 89.5% | 140; 484 | 742; 791 |
| 4 | d9b01fe | 300, `full`, 4 | 6,000 | 35 s, 60 s | 98.7%, 94.3% | 181, 222 | 535, 748 |
| 4 | | | 5,000 | 60 s | 99.60% | 143 | 518 |
| 4 | | | 2,000 | 60 s | 100% | 54 | 124 |
| 4 | 0902f05 | | 2,000 | 60 s | 100% | 59 | 140 |
| 4 | | 1,000 on 500 machines, `day`, 4 | 2,000 | 60 s | 97.7% | 159 | 741 |

At 10,000 on set 2 the three gateways' loops were 82% busy and refused calls, which is why later runs have four. Sets 3 and 4 never got that far.
They were slower for the same work: bulk loads ran at 3.3 and 1.4 M rows/s against 4.7. No commit ran on both a fast and a slow set, so **a slowdown in
the code between 41d01f1 and d9b01fe is not ruled out**, though one machine shows none. On set 2, killing a whole zone missed no call.

On set 4 the planner moved hundreds of leaders again and again, for predicted gains of 30-40%, and the hosts that lost a partition lost their table copies. Whether
that did more harm than good was not tested.

One attempt at the smaller clusters and the resize ran them beside three bulk loads through the same gateways. The loads starved everything else, and
the resize missed 2.8% with writes timing out. It was repeated after the loads had ended.

## Busy hosts

With a year's rows on each host, [50 hosts answered far more without relays](year-on-fifty.md#the-third-run). They are now used from 400 hosts on.
