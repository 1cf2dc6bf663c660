# The simulator's seed 56 can pass its 300 CPU-seconds under the address sanitizer

**Status:** Open, and only eased. It has no expected failure, since the outcome depends on the machine.

**Found by:** the full test run of 0.9.0, and again by repeating it at a load of 90.

**How it showed:** `seed 56 FAILED: died with status 0x9`. Without the sanitizer it passes.

**Cause:** It draws blocks of 8 rows and five replicas, so [sums are made of thousands of blocks](../sums-of-churning-blocks.md). It costs over twice as much as any other of the 60 seeds. Half of its time under the sanitizer goes to the sanitizer's own code, mostly to allocations that miss the cache, so it rises with other work on the machine.
A change of the nodes' behaviour also draws another run of it. These are single runs, at loads of 60 to 120:

| Build | Editions of tops | Blocks made for coarse sums | CPU-s | Under the sanitizer |
|---|---|---|---|---|
| Just before 2a03e4fb | 101 | 37,208 | 35 | killed at the limit |
| e6a4a696 | 9 | 17,721 | 27 to 29 | not run |
| From 9cdde119 to eeed027e, without the fix; with it | 80 | 37,139 | 36; 35 to 37 | not run |

**Fix:** The sweep no longer records where each block was allocated, which finds the same errors. With that alone the first build passed in 267 s. Legends, prefixes and the groups of a watch list now reuse or inline their room, and the run's digest is the same.
The watch list alone took 7 of 83 million allocations off. Without the sanitizer that gains nothing that can be measured, and with it the gain was not timed.

**Test:** `sim_seeds`, whose limit and seeds are unchanged.

**Cost:** A report of the sanitizer lacks the stack of the allocation until the seed is replayed by hand.

**What failed:** Huge pages for the shadow memory gained nothing more (266 s). Trimming allocations cannot halve it, as no other place makes over 3% of them.
Followers that make a changed menu's sums only at their next check made 26,706 blocks, but drew 137 editions and took 41 s. Why some runs have ten times the editions was not found.
