# A table that comes back as `recovered_ID` expires by its partitions' retention

**Status:** Fixed in 0.10.0.

**Found by:** a review of [the recovery of forgotten tables](new-table-erases-a-forgotten-one.md).

**How it showed:** A row older than the retention left the recovered table at once, although the lost disks may have had a longer retention.

**Cause:** A rescue holds the expiry of the tables that the catalog lists then. A recalled schema or swap is held too, but a recovered table was not.

**Fix:** It is held in the same way, until `table put` or `accept-time`.

**Test:** `test_a_recovered_table_does_not_expire_unasked`.

**Cost:** None.

**What failed:** Nothing.
