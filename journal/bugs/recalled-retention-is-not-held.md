# A retention that is recalled from the partitions after a rescue is not held

**Status:** Fixed.

**Found by:** the tester of the fixes of swaps, by reading.

**How it showed:** Only in a unit test. A rescued catalog that knew a table without a retention learned one from the partitions, and would have let rows expire by it. A later, longer one may have been lost.

**Cause:** `note_rescue` holds the tables that have a retention at that moment, and the recall comes later.

**Fix:** `RecallTable` and `RecallSwap` hold the table if the schema that they bring has a retention.

**Test:** `Staging.ARecalledRetentionIsHeldUntilItIsConfirmed`.

**Cost:** It takes effect at level 4. Such a table must be confirmed with `table put` or `accept-time`, like the others.

**What failed:** Nothing.
