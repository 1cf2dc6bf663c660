# The simulator's seed 56 can pass its 300 CPU-seconds under the address sanitizer

**Status:** Open, and only eased. It has no expected failure, since the outcome depends on the machine.

**Found by:** the full test run of 0.9.0, and again by repeating it at a load of 90.

**How it showed:** `seed 56 FAILED: died with status 0x9`. Without the sanitizer it passes.

**Cause:** It draws blocks of 8 rows and five replicas, so [sums are made of thousands of blocks](../sums-of-churning-blocks.md). It costs over twice as much as any other of the 60 seeds. Half of its time under the sanitizer goes to the sanitizer's own code, mostly to allocations that miss the cache, so it rises with other work on the machine.
Each commit also draws another run of it:

| Commit | Editions of tops | Blocks made for coarse sums | CPU-s | Under the sanitizer |
|---|---|---|---|---|
| 2a03e4fb, at a load of 90 | 7 | 13,561 | 24 to 26 | killed at the limit |
| 9cdde119 with most of the fix, at a load of 120 | 80 | 37,139 | 41 to 45, while allocations were counted; the first took 28 so | not run |

**Fix:** The sweep no longer records where each block was allocated, which finds the same errors. The first run then passed in 267 s. Legends, prefixes and the groups of a watch list reuse or inline their room. The last alone took 7 of 83 million allocations off the second run, with the same digest.

**Test:** `sim_seeds`, whose limit and seeds are unchanged.

**Cost:** A report of the sanitizer lacks the stack of the allocation until the seed is replayed by hand.

**What failed:** Huge pages for the shadow memory gained nothing more (266 s). Trimming allocations cannot halve it, as no other place makes over 3% of them.
Not tried: followers that make a new edition's sums only at their next check. They are four of the five replicas here, but would be cold for up to ten seconds.
