# Cutting a standing line took goodput below 70% in its worst second

**Status:** Fixed

**Found by:** `Overload.TenTimesTheGoodputWithRetriesKeepsIt`, on gateways, whenever a change drew its schedule anew. b4b186c fell below 70% in at least one of ten trials.

**How it showed:** The worst second had 308 to 331 calls on time, where 332.5 are demanded.

**Cause:** In seven of eight traced trials the worst second was the storm's second. The line fills in the first, and its cut began in the next, while the door still finished only about 85% of its goodput.
The cut refused one call in six on top of that.

**Fix:** It refuses one in 32. The test was not changed. Twelve trials each of `tallysim --overload 12 --bottleneck gateways --goodput 475 --only 10x-retries`:

| One call in | Worst second, of the goodput | Mean | p50, ms |
|---|---|---|---|
| 8 | 70-80%, median 73% | 91-94% | 366-382 |
| 16 | 67-82%, median 77% | 91-94% | 374-396 |
| 32 | 71-82%, median 78% | 90-94% | 400-422 |

The margins are still thin, so a change of the schedule can trip the test again. The mean was 93-97% at b4b186c, and 90% is demanded. That case is bound by the gateways' bytes, and witnesses now
name their leader's disk, which is the likely cause. About 1% more goes to calls that are let in during the first second and end late.

**Test:** That test.

**Cost:** A standing line takes five times as long to shrink. Where relays are the bottleneck, p50 in the storm rose from about 350 ms to 480.

**What failed:** One in eight, chosen without a trace. It passed on one schedule and failed on the next.
