# After a restore, `.keys()` selected by another column again

**Status:** Fixed

**Found by:** the SDK fix tester

**How it showed:** A call that was refused because its table had been made again with another partition column answered with the wrong rows in the restored cluster.

**Cause:** The restore did not take `former_keys` from the backup's catalog.

**Fix:** It does.

**Test:** `test_keys_are_refused_once_the_table_is_partitioned_differently` in `tests/sdk/test_service_checks.py`.

**Cost:** None.
