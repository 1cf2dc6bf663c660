# A gateway in a storm of retries had no slack left

**Status:** Fixed

**Found by:** the simulator's `Overload.TenTimesTheGoodputWithRetriesKeepsIt`, whose margins were thin at c1e4fcb.

**How it showed:** With the gateways' loops as the bottleneck, six seeds kept 90-94% of the goodput, where 90% is promised, and 72-80% in their worst second, where 70% is.

**Cause:** Those loops are bound by bytes. Since [witnesses name their leaders](witnesses-pass-outdated-leader.md), a testimony spelled out an incarnation of ten bytes for
every replica and voter. And a sixth of the bytes in a storm were the lists of refused calls that gateways tell each other, at ten bytes a call.

**Fix:** A testimony lists each incarnation once, which alone gave 94-97% and 73-85% in twelve seeds. A refused call is known by four bytes, which made it 107-110% and 72-96%.

**Test:** That test, unchanged, and `KnownTerms.AnEntryTakesFewerBytesThanOneIncarnation`.

**Cost:** Two messages between nodes changed. At 100,000 refusals a second, one new call in 40,000 is held as if it were an early retry.
