# Relay turns, swamped hosts and profile-guided builds

300 one-core hosts, four gateways of eight cores, `day` and 20,000 rows/s of writes, unless a line says otherwise. One run a line, of 15-60 s. The two
sets of machines here (Zen 5) were about twice as fast as those in [relays.md](relays.md), and **release 0.2.0 already held 10,000 calls/s on both**. So
most of the step from "between 2,000 and 5,000" is the machines', and only lines from one set compare.

## 1. A relay starved its own scans

At 10,000 calls/s, 0.2.0 had a p99 above 120 ms in 27 of 60 seconds, although no host averaged more than 56% busy. A relay does 17 cells' share of
its coordinator's work for 500 ms on end, at a higher priority than its scans, and now and then for two coordinators at once.

| Set | Turns | Calls/s | On time | p50, ms | p99, ms | Waves a host and second |
|---|---|---|---|---|---|---|
| 1 | 500 ms (0.2.0) | 10,000 | 100% | 50 | 326 | 268 |
| 1 | 10 ms, by the clock (0.2.0 with `relay_turn=10ms`) | 10,000 | 99.6% | 62 | 599; 103-112 without class D | 899 |
| 2 | 500 ms (0.2.0) | 10,000 | 100% | 40 | 72 | 295 |
| 2 | one wave, just after leaders had moved | 10,000 | 100% | 42 | 132 | 162 |
| 2 | one wave | 14,000; 19,000 | 100%; 100% less one call | 51; 100 | 90; 418 | 169; 147 |
| 2 | the same build with `relay_turn=500ms` | 14,000; 19,000 | 100%; 99.67% | 59; 147 | 284; 627 | 161; 144 |

Turns by the clock tripled the messages, since a wave gathers for 28 ms and so had three relays in each cell. A turn now ends only as a wave leaves. Class D's
misses in that line had another cause: one host had gained partitions and scanned them beside its copy for over a minute, which [balance.md](balance.md) cures.

On set 2 the old turns were harmless at 10,000 calls/s, so the gain shows only nearer the limit. The last two lines are the fair comparison.

Short turns would have made releases of top-K tallies a wave of their own, from each former relay to all its hosts. They now wait up to half a
second for the relay's next turn, unless the host says that it is short of room. That also removed a third or more of the waves that hosts got before.

## 2. One swamped host

1,000 nodes on the 300 machines of set 2, 4,000 partitions, six hours of ledger, 2,000 calls/s.

The mean machine was 43% busy, yet every few seconds calls ran into the deadline. Sampling every machine each 400 ms showed why. Now one and now
another lost a fifth of its time to the hypervisor and paid about twice as much for a message. Messages run before scans, so the scans got a tenth of the core.
Waves did not slow down, since they waited for nearly *all* orders to be slow.

| Waves keep apart for | On time | p50, ms | p99, ms |
|---|---|---|---|
| nearly all orders being slow | 99.07%; 90.7% with the sampler running | 70; 78 | 741; 780 |
| also one host with 24 or more orders queued | 99.997% | 54 | 543 |
| the same, with turns of 500 ms | 99.993% | 66 | 539 |

The later build also has cheaper wide orders, which saved 8% of the scans' time here. Any backlog at all would have been simpler, but then one slow route
would space out everyone's waves. Counting orders tells the two apart.

## 3. Profile-guided and link-time optimisation

A host's profile is flat, with no function above 4% of its busy time, which is where these usually help. The profile came from a small local cluster. 30 one-core
hosts at 2,000 calls/s, in this order:

| Build | Cores, all nodes | A host's scans |
|---|---|---|
| `-O2` | 6.1 | 0.077 |
| with a profile and ThinLTO | 6.1 | 0.073 |
| with a profile | 6.5 | 0.073 |
| `-O2` again, while leaders moved | 7.5 | 0.096 |

The guess was 15-20%. The two plain runs differ by more than either differs from the others, and the likely gain is about 5%. That does not pay for a second
build or a 2.5 MB profile that goes stale, so neither is used.

## 4. The last runs, on noisier machines

[Earlier fleets](earlier-fleets.md) has these runs. On their sets, unlike sets 1 and 2, relays kept giving up on hosts that had been silent for 280 ms: 5-14 orders a
second at 2,000 calls/s, and 700 at 16,000. That is their p99.

| Guess | Test, on 100 hosts at 12,000 calls/s | Verdict |
|---|---|---|
| A change in the code stalls the loops | their lag | none of 150,843 samples over 50 ms |
| The network holds packets back | TCP's counters on ten hosts | 16-47 timeouts each in ten minutes, and most retransmissions were duplicates |

So the network is the likely cause. **Not tested:** whether turns of one wave suffer more from that than long ones, since each connection then carries less and
a real loss is noticed later. No set ran both release 0.2.0 and the last code.

| Other runs | On time |
|---|---|
| 300 hosts, 19,000 calls/s for 12 s (f4f4010) | 99.47%, refused by full gateway loops |
| 100 hosts, 17,000 for 10 s | 99.42%, the same |
| 100 hosts, rising to 12,000 in the 25 s after a bulk load; to 11,000 in 30 s | 99.82%; 100% |
| 30 hosts, 11,000, 13,000 and 15,000 for 10 s each (a6a14ba) | 100%, 100%, 99.66% |
| Set 2 at 2,000 calls/s: a zone cut off; a zone killed | 764 and 2 calls missed |

## A bound on one relay's turn

With ten times the goodput and relays as the bottleneck, the simulator's writes had a p99 of 173-211 ms by seed, against a limit of 200. So any change to the size of a message could fail the test,
and one did. A wave waited for the last, grew meanwhile, and then held one relay's loop for a single long turn, while the other members of the cell had room. Now a wave stops waiting once it has a number
of asks for one relay. The least gap between waves still holds.

`tallysim --overload 12 --bottleneck relays --goodput 420 --only 10x-retries`, trials 1 to 4:

| Asks | On time, of the goodput | Write p99, ms |
|---|---|---|
| no bound | 126-158% | 173-211 |
| 32 | 163-182% | 105-159 |
| **24** | 171-181% | 89-129 |
| 16 | 180-182% | 84-95 |

At 24, the two messages of a wave cost a small host 7 µs a call. The simulator makes a call's work six times dearer and a message no dearer, so it favours small waves, and 16 was not taken. This has not run on many machines.
