# A primary that had lost all holders of its catalog passed for dead

**Status:** Fixed

**Found by:** the tester of the fixes of the standby.

**How it showed:** Four nodes of seven confirmed writes on their lease, during and after a promotion.

**Cause:** The standby asked only the catalog's holders.

**Fix:** It also asks up to eight other nodes.

**Test:** `test_a_primary_that_confirms_writes_without_its_catalog_is_not_taken_for_dead` in `tests/archive/test_promotion.py`.

**Cost:** Such a failover is refused until those nodes are stopped, or their lease of 45 s has ended.

**What failed:** Nothing.
