# A write that is acknowledged after another got `409 being_replaced` is undone by the swap

**Status:** Fixed.

**Found by:** the checker of the record.

**How it showed:** With 1,200 partitions, in 13 of 20 replacements an insert through another node got `200` after the first `409`, and its row was gone.

**Cause:** Nodes refused writes and listed the replacement once the stage was in the catalog. The partitions get the fence two rounds later. A mirror began in the same way.

**Fix:** While the fence is under way a write waits, and `/v1/cluster` does not list the replacement or the mirror.

**Test:** `NoClientIsToldOfAReplacementBeforeItsFenceStands` in `src/sim/swap_test.cc`.

**Cost:** Such a write waits up to 10 s, and then gets `503`.
