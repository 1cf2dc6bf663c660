# Waves: what a message costs, and who pays

A wide call touches every host. On one-core virtual machines, messages and not rows were the first limit, and the coordinator's
loop the second. All runs: the mix with 20,000 rows/s of writes, 8-12 s each, one run a line. The machines' network is tunnelled
and uses their own cores, and their speed varies by up to a factor of two.

## 1. Messages took half of every host

50 hosts, 3 gateways, `day`, 1,000 calls/s offered. Only 504 were on time. A host was 77% busy, 20% of it in scans. It sent and
received 3,300 messages a second, so about 170 µs each, and three quarters were consensus: each proposal and each fence went to
its peers at once.

| Option | Outcome |
|---|---|
| Witnesses on the wave, in place of the fence's round | Not built. It removes the fence's messages only; appends go to the same peers anyway |
| A budget of socket writes in the transport, so that a busy node writes to all peers on a beat | **Built.** Fences and appends then share writes. With waves twice as far apart, 687 were on time and overhead fell from 57% to 51% |

The wrong guess was that this would halve the overhead. The rest is syncs (240 a second, through a loop device) and the tunnel.

## 2. The gap between waves

| 300 hosts, 2,000 calls/s | p50 | p99 | Publication |
|---|---|---|---|
| 4 gateways, 24 ms | 141 | 260 | 30 ms |
| 6 gateways, 24 ms | 133 | 516 | 25 ms |
| 6 gateways, 42 ms | 111 | 273 | 16 ms |

A shorter gap was expected to be quicker and was not: 300 writes in a burst delay everything else that a gateway sends, its own
publications included. The default became 40 ms. On 1,000 nodes, 24 ms meant 28,000 writes a second from a gateway and 29 calls/s
on time out of 500. At 80 ms, 486 were. So the gap is also at least 80 µs a host.

## 3. The coordinator's loop collapsed instead of refusing

The loop spends about 3.5 µs for each host of each call, nearly all in cache misses spread over decoding, the gate and freeing.
At 4,500 calls/s on four gateways it fell behind. It then took every host for silent, sorted all open asks every 20 ms, asked
again, and lost its elections: 1,153 calls/s on time. Hosts reported no backlog, so admission saw nothing.

- Loop lag is a poor signal: replies come in bursts, so a healthy loop lags too.
- The share of time that the loop rests is a good one. `Throttle` cuts the rate once there has been no rest for 300 ms.
- Silence now counts from when a wave left, not from when the ask was queued, and is trusted less when most hosts seem silent.

After that, six gateways answered 4,011 on time out of 6,000 offered. Loaded gateways were also judged slow beside the idle
hosts and lost their result groups to the others, so nodes are now compared within their role.

## 4. Direct fan-out ends before 1,000 nodes

Direct fan-out misses the target at 1,000 nodes: 879 calls/s on time out of 2,000. Each gateway pays for every host in every wave,
and for every host in every call. A tree that merges on the way up removes both, and was [built next](relays.md).

## 5. An ask has one owner

The first sketch let the old and the new leader's replies race into the gate, and asked again unmerged after an overlap. Now an ask
is revoked before its partitions are asked for again, so overlaps cannot arise in normal running and no unmerged mode is needed. The
gate still checks. A host that owes a reply says so every 50 ms, so a long function is not mistaken for a dead host.

## 6. Every long run on 300 machines

| Commit | Offered | Held | On time | p50 | p99 |
|---|---|---|---|---|---|
| 6a62c74 | 3,250 | 40 s | 99.998% | 153 | 460 |
| 77d9459 | 2,000 | 60 s | 99.780% | 91 | 259 |
| 77d9459 | 3,200 | 60 s | 99.171% | 133 | 564 |
| 77d9459 | 2,000 | 60 s | 100% | 94 | 265 |
| 77d9459 | 2,800 | 60 s | 99.855% | 124 | 568 |

In the first run at 2,000, partitions 130, 430, 730 and 1030, all led by one host, had no answering leader for about a second. Most
of the misses were at one gateway, so a stalled link between the two is a suspect: calls are not routed around a single bad link. It was
not confirmed, and the second run is a second sample, not a correction.
