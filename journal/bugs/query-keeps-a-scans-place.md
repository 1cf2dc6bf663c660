# After one query, a host let no long scan through while it made sums

**Status:** Fixed.

**Found by:** the tester of sums, at 13bb2623.

**How it showed:** Four in five calls of a route got `504` from then on.

**Cause:** A place among the scans was given back in a callback, which the fallback of a query that is not on the menu dropped.

**Fix:** The place is an object that the callback owns. That fallback also keeps the callback now, so the place lasts as long as its scan.

**Test:** `UnmadeScans.AnOrderFreesItsPlaceAlsoIfItsFallbackDropsTheCallback`.

**Cost:** None.

**What failed:** Nothing. An order still takes turns with the making of any sums, also if its own will never be made.
