# Losing a zone, and cut links

On 300 machines at 2,000 calls/s, a zone without power cost 349 calls. One that was cut off for 6 s cost 3,660, and 1,120 more as it healed.
Elections and cold caches were the suspects. `tallysim --zone-loss 300` got the benchmark's client, a cost for each message and a cut that heals
link by link, and printed each second's latency.

| Suspect | Finding |
|---|---|
| Suspicion and elections, the catalog's and the result groups' included | all groups are led after 290-370 ms |
| Routers learning 400 leaders | new leaders tell the coordinators at once |
| The zone's stale leaders, and catching up | with the two below mended, the healing second is like any other |
| **Dead relays** | the median call took 300 ms in place of 100, on and off until the zone was back or marked absent |
| **Leadership returning** | it returned in the first second, over links that were still down |

**Dead relays.** Cells are cut from the hosts in the order of their zones, so two cells span a zone's edge. Their dead members stand in a row, and
each was tried for 290 ms and shunned for 2 s. Every wide call then took about as long as the client waits before it repeats one. So the client shunned
the sound gateways too, and went back to the lost one. A relay must now be a host that orders are for, if its cell has any. Cutting cells at
the zones' edges was the other way; it would not help when a rack fails.

**A second wait.** A call that lost a relay before all elections had ended was sent to another dead one. A silent relay is now given up after 100 ms
once one of its partitions has a new leader. At 100 calls/s, two trials, that took the slowest call of the first second from 673 and 655 ms to 549 and 521.

**Leadership.** `steady_after` ran from the moment a node lost its groups, so it had passed before a cut of 6 s ended. It now starts again while none
of the node's groups has a leader. At 100 calls/s the slowest call of the healing second went from 384 ms to 136.

| 300 hosts, `--trial 3` | Missed, before | after | Seconds after the first with a call over 300 ms, before | after |
|---|---|---|---|---|
| Cut off, 2,000 calls/s | 73 | 0 | 6 | 0 |
| Without power, 2,000 calls/s | 58 | 0 | 11 | 0 |
| Cut off with two of four gateways, 200 calls/s | 104 | 49 | | |

The simulator missed far fewer calls than the machines did, and none at the healing. It charges nothing for scans, so repeated calls and cold caches cost
nothing. Whether the machines' misses are gone was not measured.

**Not built: a gateway that refuses at once when it is cut off.** What is left with two gateways are calls whose first try and repeat both went to the zone.
A quick `503` would help a client that retries refusals. For one that does not, it would turn a quarter of all calls into misses, where a repeat now saves them.

## Detours

A node that could not reach a leader in office refused its requests. Now a follower that still names the leader passes them on. That follower
is asked anyway, to find a successor, and its answer shows that both halves of the way work. A relay chosen at random would need a timeout
of its own to find that out. The third node decides nothing, so the promises rest on what already made a repeat harmless.

## The simulator's figures, before stored sums

From `tallysim --zone-loss 300`. Without a fault the median was about 100 ms, and the slowest call of a second about 200 ms.

| 300 hosts, `--trial 3` | All groups led | Missed | Slowest call through a sound gateway: around the fault, later |
|---|---|---|---|
| Cut off, 2,000 calls/s | 350 ms | 0 | 735 ms, 298 ms |
| Without power, 2,000 calls/s | 330 ms | 0 | 796 ms, 239 ms |
| Cut off with two gateways, 200 calls/s | 370 ms | 49, nearly all in the first second | 603 ms, 255 ms |
