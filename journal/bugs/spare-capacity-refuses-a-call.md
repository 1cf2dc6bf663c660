# Timing decides whether a call with many windows is refused for good

**Status:** Fixed.

**Found by:** `test_calls_with_many_windows_stay_within_memory`, which failed now and then on a busy machine.

**How it showed:** One of eight like calls got a final `422 memory`, though it fits.

**Cause:** A finished tally counts with the capacity of its buffer. In a trace, one window took 15 MiB in some runs and 29 in others, and twelve took 180
to 234. At twice their size they pass the 288 MiB that such a node has for one order. Tallies that are kept for a top count in the same way.

**Fix:** `Tallies::read` gives up the spare capacity of a buffer above 1 MiB.

**Test:** `Partial.ALargeOneTakesTheSameMemoryHoweverItsBufferGrew`, which failed without the fix. The test that found it is unchanged.

**Cost:** One more copy of a partial above 1 MiB that has spare capacity. Not timed.
