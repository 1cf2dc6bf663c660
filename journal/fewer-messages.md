# A gateway's parts, a host's heartbeats and a slow healing

[On 300 machines](where-the-time-goes.md) a gateway's loop was 44% busy at 62% of the peak, and tunnel, loop and log took 11-16% of a host's core. All local figures are from a 32-core machine with a load of 90-130, so only ratios and counts mean anything.

## A call's parts

One gateway took 333 calls/s of `history` before 120 hosts with next to no rows. Its profile was flat, and mostly waits for memory. The table has the loop's samples as multiples of those in decoding replies, which did not change. Each column is one profile of 5 s.

| Change | Shows in | Before | After |
|---|---|---|---|
| An order is made as it leaves, from its call's plan. Preferred leaders come from one array | splitting and sending | 2.63 | 1.68 |
| Asks are in pages by their ids, and reports pass the witnesses by pointer | taking replies | 2.48 | 1.72 |
| Replies and the combiner are freed on a worker | ending a plan | 0.89 | 0.59 |
| | the whole loop | 10.9 | 8.8 |

The IO threads now also write to the first hosts while the loop encodes for the rest, which was not timed apart. On 300 machines the loop was then 42% busy at the whole peak, and half of the hosts had answered after 27 ms in place of 46, where a bare fan-out takes 22. That run had other machines, fewer rows and cheaper hosts too.

A part still costs about 3 µs, where its 600 bytes would allow under one. What is left is the copy of each partial and a report's three allocations. One arena for a call's replies would save about an eighth of the loop by the profile, and was not built.

## Heartbeats

Twelve hosts had four peers each, six gateways and a true host's writes, with the old and the new build side by side for 7 s. A node whose writes ride on waves now logs them on every other heartbeat, and leaves out the other to peers that wait 350 ms anyway.

| A host, a second | Before | After |
|---|---|---|
| Packets with data, to and from peers | 267 | 178 |
| Bare acknowledgements of those | 123 | 114 |
| Packets to and from gateways, at 140 waves | 410, of which 115 are bare | the same |
| Syncs | 73 | 54 |
| Wake-ups of loop, log and apply | 845 | 754 |
| A write's p50 and p99, in ms | 91 and 156 | 133 and 211 |

At 0.08 ms a packet and 0.19 a sync, that is a little over 1% of a real core. We had hoped for three.

| Not built | Why |
|---|---|
| Half the pace for all peers | Those that wait 250 ms would bear a stall of only 150 |
| Each side beats 35 ms after it has heard the other | Linux delays an acknowledgement for 40 ms at most, so this has no bare ones, and 80 packets fewer by counting. But each peer needs its own timer, and a write waits for one more turn |
| Holding replies until the next wave is under 40 ms away | It saves 80 bare packets, and costs every call about 10 ms |
| One write for several waves on a host that is behind | It delays the host that every call waits for |

## A zone that is cut off

`tallysim --zone-loss 60 --fleet --cut-seconds 20` missed no call, where real machines had missed calls until 17 s after the healing. Their tool says that a fault may take half a minute to reach all of 300 nodes. With `--spread-seconds 12` the simulator shows the same shape, so we take that for the cause. It was not confirmed.

| Missed of 100 calls/s, with one gateway lost; with two | While the cut spreads | While it heals |
|---|---|---|
| Before | 137; 263 | 55; 111 |
| A returning node first waits for its links, and a leader whose witnesses are not heard gets rounds | 133; 205 | 0; 0 |

Six more runs on 48 hosts missed 909 and 878 calls in the cut, and 82 and 3 in the healing. So the rounds gain little here, as each new link that fails costs its first calls 400 ms. They are kept for a cut that lasts. **A cut that spreads still misses the target.**

With a zone away, a wave reached at most two hosts in three, which was the bound for witnesses. The survivors then paid for rounds too. The bound is now a half. That was found by reading, and not timed.
