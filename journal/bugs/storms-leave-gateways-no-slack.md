# A gateway in a storm of retries had no slack left

**Status:** Fixed

**Found by:** the simulator's `Overload.TenTimesTheGoodputWithRetriesKeepsIt`, whose margins were thin at c1e4fcb.

**How it showed:** With the gateways' loops as the bottleneck, six seeds kept 90-94% of the goodput, where 90% is promised, and 72-80% in their worst second, where 70% is.

**Cause:** Those loops are bound by bytes. Since [witnesses name their leaders](witnesses-pass-outdated-leader.md), a testimony spelled out an incarnation of ten bytes for
every replica and voter. And a sixth of the bytes in a storm were the lists of refused calls that gateways tell each other, at ten bytes a call.

**Fix:** A testimony lists each incarnation once, which alone gave 94-97% and 73-85% in twelve seeds. A refused call is known by four bytes, which made it 107-110% and 72-96%.

**Test:** That test, unchanged, and `KnownTerms.AnEntryTakesFewerBytesThanOneIncarnation`.

**Cost:** Two messages between nodes changed. At 100,000 refusals a second, one new call in 40,000 is held as if it were an early retry.

The same suite's burst, of half a second's goodput in 10 ms, lost calls in seven seeds of eight, though those that were let in ended within 500 ms of their 800. The door judged a young
line as it does a standing one, with time to spare for a full window. A line that has stopped growing when it is first judged now needs none, and twelve seeds lose no call. A call of such a burst
that does run out of time is refused late. `Overload.SpikesFaultsAndADearCallCostNoCall` shows it. The slow calls of `LosingAZone` had [another cause](late-wave-polls-through-a-dead-node.md).
