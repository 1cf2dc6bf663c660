# A simulated storm of retries passes its bounds once the cluster forms at level 2

**Status:** Open

**Found by:** a full run of the tests, at e132d73b.

**How it showed:** With only the release's name and `newest` changed, `Bottlenecks/Overload.TenTimesTheGoodputWithRetriesKeepsIt/2` had a p99 of 112 ms for refusals (bound 100) and 210 ms for writes (bound 200), in every run. The test was left as it is, and the new level was taken back, with the longer records of sources that used it.

**Cause:** Not found. Each node writes `cluster/level` at level 2, which probably shifts the simulator's draws. If so, busy gateways keep these bounds only by luck. It must be mended before any format changes.

**Fix:** None has been tried.

**Test:** That one, with `newest = 2` in `base/level.cc`.
