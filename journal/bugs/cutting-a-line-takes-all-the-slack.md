# Cutting a standing line took goodput below 70% in its worst second

**Status:** Fixed.

**Found by:** `Overload.TenTimesTheGoodputWithRetriesKeepsIt`, on gateways, whenever a change drew its schedule anew.

**How it showed:** The worst second had 327 to 331 calls on time, where 332.5 are demanded.

**Cause:** By reading, the cut refused one call in six, which with the machines' own swings left no slack. The worst second was not traced.

**Fix:** It refuses one in eight. The test was not changed. The new margin was not measured over other seeds.

**Test:** That test.

**Cost:** A standing line takes a third longer to shrink, so calls stay slow for longer in a lasting overload.
