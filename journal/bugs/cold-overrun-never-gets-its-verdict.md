# A function that passes `cpu_ms` on blocks that stay cold got `504` for ever

**Status:** Fixed

**Found by:** reading, at c1e4fcb.

**How it showed:** In a test with simulated time, every try of an endless function ended by its deadline, and none said `budget`.

**Cause:** Such an order runs on trial, then with its whole cap, and then once more after reading its blocks. With the default cap and deadline there is no time for the third run, and the next call began with the first again.

**Fix:** After such an order, the next one of its route reads the blocks first.

**Test:** `SlowOrders.AFunctionThatPassesItsCapOnColdBlocksIsToldSoInTheEnd`.

**Cost:** That next order runs among the dear ones, even if it is cheap. If the reading and `cpu_ms` together take longer than the deadline, the answer is still `504`.
