# Earlier runs on many machines

These are from before 0.3.0, and the read path and admission have since been replaced. Unless they name another commit, they are of the `recent` mix at b86924b, or at f4f4010, which differs only in a timer of `/readyz`.
Every figure is one run on virtual machines (AMD EPYC, 4 GiB a core) with a tunnelled network, 20,000 rows/s of writes, three replicas and no TLS. No checked answer was wrong in them; [one void run](void-run.md) on 25 hosts had 26 wrong sums.
[Relay turns](relay-turns.md) has runs on other sets of machines.

## 300 machines

300 one-core hosts in three zones, four gateways of eight cores, 1,200 partitions and the `full` ledger. The client repeats no silent call.

| Offered for 60 s | On time | p50 | p99 | p99.9 | Write p99 | Cores: median host, busiest host, a gateway |
|---|---|---|---|---|---|---|
| 2,000 calls/s (f4f4010) | 100% | 31 ms | 68 ms | 324 ms | 19 ms | 0.10, 0.17, 0.4 |
| 2,000 calls/s (b86924b) | 99.86% | 30 ms | 220 ms | 868 ms | 27 ms | 0.09, 0.16, 0.5 |
| 10,000 calls/s (f4f4010) | 100% | 49 ms | 263 ms | 455 ms | 115 ms | 0.21, 0.40, 1.2 |
| 16,000 calls/s (f4f4010) | 99.99% | 69 ms | 363 ms | 471 ms | 87 ms | 0.30, 0.47, 1.7 |
| 16,000 calls/s (b86924b) | 97.8% | 69 ms | 659 ms | 796 ms | 1,046 ms | 0.30, 0.47, 1.8 |

A call matches 1.3 M rows on average. Cores are those of the node's process; the tunnel and the kernel add about 0.1 on a host and 1 on a gateway.
The second run at 2,000 had all its misses within two seconds, as answers that reached the client late. The second at 16,000 had two bad spells; in one,
a gateway's connections timed out while its process ran on. At 19,000 calls/s the gateways' loops are full and refuse calls.

| Target | Outcome |
|---|---|
| 2,000 calls/s, 99.9% inside 800 ms, p99 within 100 ms | **met in one run of two.** Two other sets of machines gave a p99 of 48-54 ms in three runs of 10-12 s on `day` |
| Goodput of 10,000 calls/s | met. 16,000 held in one run of two. On machines half as fast, release 0.2.0 stayed below 5,000 |
| Writes acknowledged in p99 of 50 ms | met at 2,000 calls/s; **missed** at 10,000 and above |
| At most 256 KiB a call in classes A-C, and 2 MiB in D | met: 60 KiB for summaries on average, 131 KiB in C and 308 KiB in D, counting plans and partials on both hops (d9b01fe) |

### Faults at 2,000 calls/s

Two runs, of 315 s at f4f4010 and 110 s at b86924b. The client repeats a broken or silent call (400 ms) on another gateway under its key. A minute has
120,000 calls, so 99.9% allows 120 misses. Recovery is the number of seconds in which any call missed. A power loss also cleared boot memory.

| Fault | Missed, in each run | Recovery |
|---|---|---|
| A host killed, paused for 3 s, or cut off | 0; 0 | none needed |
| A host restarted on an old disk, or an empty one | 0; 0 | none needed |
| A host without power; also after its disk was held to 20 operations a second | 0 | none needed |
| A gateway without power, or paused for 3 s | 0 | none needed |
| Two deploys of the called service, live after 3.5 and 2.7 s | 0 | none needed |
| A whole zone without power | 0; **575** | none; 2 s |
| A whole zone cut off for 7-8 s | **830; 689**, and none as it healed | 2 s; 1 s |

The client keeps sending a quarter of its calls to the gateway in the lost zone, and most misses were late answers. The [fault run's](../docs/guarantees.md) recorder ran
throughout, and its checker found no promise broken in 103,254 and 38,504 operations. That checker had fewer checks than today's, and later tests found [many bugs](bugs/README.md) that those commits have.

## Cluster size

| Hosts | Goodput, calls/s | CPU a call, ms | p50, ms | p99, ms | Set-up, and what failed |
|---|---|---|---|---|---|
| 12 | 6,500 | 1.4 | 36 | 210 | `day`, three gateways of four cores, at a6a14ba. 8,000 had 99.0% |
| 30 | 9,000 | 1.7 | 35 | 63 | the same, but **held for only 10 s**. For 60 s, 13,000 had 99.7%, and on a noisier set 11,000 had 93.8% |
| 100 | 12,000 | 3.4 | 56 | 281 | `day`, four gateways of eight cores. 14,000 had 99.7% |
| 300 | 10,000 | 6.9 | 49 | 263 | `full`, from the table above. 16,000 held once, at 6.1 ms a call |

Each is the highest rate that held in every run of 60 s, unless it says otherwise, and the steps are coarse. CPU is that of the node processes, gateways and
writes included, without the tunnel. A larger cluster pays more for a call because every host has a part in it.

**1,000 nodes** with 4,000 partitions, three or four on each of the 300 machines, answered **98.2% of 2,000 calls/s** on time for 60 s on `day` (p50
62 ms, p99 687 ms), against a target of 99.9%. All but 15 of the misses fell in one spell of four seconds. On a quieter set, a few commits earlier and with six hours
of ledger, 99.997% were on time for 40 s. A machine is 44% busy. A node's own overhead stays level: [simulated](../docs/internals/simulation.md)
and idle, it sends 84-94 messages a second over 6-7 connections at every size from 12 to 1,000 (0902f05). Under wide calls it also connects to the √n hosts of its cell.

**Doubling a cluster and shrinking it back does not yet stay within its target of 0.1% in every run on one-core machines.** These are the three runs of `recent` at 18aa848, from 9 hosts
with 100 partitions each to 18 and back, with 15,000 rows/s of writes. Writes and the tunnel took half of each core on that set of machines, and their goodput was not measured.

| Offered | Missed while growing, in under two minutes | Missed while shrinking, in two to three minutes |
|---|---|---|
| 150 calls/s | 0 of 19,636 | 0 of 24,624 |
| 150 calls/s | 0 of 19,530 | **194 of 24,849** |
| 350 calls/s | **1,791 of 45,372** | 25 of about 52,500, until the machines were ended with the last moves still to come |

The changes of some 500 leaders cost no call. The misses came when the busiest of the 9 hosts fell behind while replicas moved, or at 350 calls/s before they did.
**Under `history` the target is not met:** those hosts could not serve 150 calls/s even without a change, and on one shared machine 2.8% or more missed.
With `day` at 2,000 calls/s, an earlier build missed none of 720,000 calls from 12 nodes to 24 and back on one idle machine of 28 cores. [The journal](resizing.md) has every run.

## A full-size node

One run of [`bench/full-size`](../bench/README.md#a-full-size-node) at de05bf9: a node with default settings that leads 12 partitions of
33 M rows, a year of its share of the ledger, with the benchmark's windows. It was held to four cores of a busy Zen 5 machine,
which the driver shared, and to 4 GiB by a control group, page cache included. Each partition has one replica, so nothing is
spent on peers. No checked answer was wrong.

| | Measured | Target |
|---|---|---|
| Restart after `kill -9`, to the first answer, with its files out of the page cache | 1.2 s | 5 s |
| The next 30 s, at 400 calls/s | 4,872 invocations/s, all on time, p99 15 ms, 0.6 cores | 4,200 |
| Then 30 s at 2,000 calls/s | 24,036 invocations/s, all on time, p99 36 ms, 1.5 cores | |
| Summing the whole year, a week a call | 3.3 s | |
| Peak resident memory: loading at 1.7 M rows/s; after reading the year | 433 MiB; 1,500 MiB | 4 GiB |
| On disk, with the log and results | 18.2 bytes a row | 24 |

Held to 1 GiB, the same node [sizes its caches down](../docs/configuration.md#memory), peaks at 536 MiB, and serves the 400 calls/s at a p99 of 10 ms.
The disk is virtual, so its host may still have cached what this machine dropped.
