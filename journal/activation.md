# Activating a service

## The problem

A wide call touches every node, so one node that lacks the new code delays every call. And a deploy must not wait for a node
that is dead or paused.

## What a cold node costs

| Step, for the risk service | Time |
|---|---|
| Compile | 3.0 s, or 4.9 s of CPU |
| Store on a majority, then fetch and load on six nodes | 7-27 ms |
| Deploy the same bytes again, which reuses the native code | 20 ms in all |

Compiling on each node would stall calls for seconds and take 300 times the CPU on 300 nodes, so we did not build it. One node
compiles, and the native code travels by hash.

That leaves whether to warm at all, since a node can fetch on demand. We ran a build with the warming step switched off
(`nodes.clear()` in `Deployer::warm`) against the real one: six nodes on loopback, one client calling in a loop, eight
deploys each. Other work kept the machine at a load of 35-50 on 32 cores, so compare each row with its own median.

| | Median call | First call on the new version: median, range |
|---|---|---|
| Fetch on demand | 13.2 ms | 25.0 ms, 13.7-34.4 |
| Warm first | 10.7 ms | 12.3 ms, 9.2-14.0 |

Neither missed a call. We had expected a larger gap, but on loopback a fetch is nearly free. It grows with the cluster: on demand,
every node asks the few replicas of the catalog at once for 440 KB, while calls wait. Warming keeps that out of any call's path,
and fetching on demand stays as the fallback for a node that missed it.

A first attempt to measure this from the benchmark's per-second p99 showed only the machine's other load, and was dropped.

## Not waiting for the dead

- Durability needs only a majority of the catalog's replicas, and the deploy goes on at the majority's last answer.
- Each node gets 1.5 s to warm. In the simulator, a deploy with one node paused and one without power ends within 4 s.
- A warm node becomes the source for six more, so in a simulated cluster of 100 no node serves more than 22 copies. After 400 ms
  all that still wait are asked at once, or a few silent nodes could hold up those queued behind them.
- A fetch asks the next peer after 250 ms without giving up on the first.

## Two traps in cleaning up

A node deletes files that no version lists. A replica that is cut off has an old catalog, and would delete an artifact that went
live meanwhile, perhaps one of only two copies. So it deletes only after a fenced refresh of the catalog.

A node that is not warm avoids leading. If an artifact were lost everywhere, no node would ever be warm, and one broken service
would stop all writes. So a node counts as warm after three failed loads, and keeps trying.
