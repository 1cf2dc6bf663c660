# After a rescue, a new table or a purge erases a forgotten table

**Status:** Fixed

**Found by:** the review of the known faults.

**How it showed:** All replicas of its rows had survived, and went with the next `table put`.

**Cause:** The partitions were told to drop whatever the catalog did not list.

**Fix:** From level 4 on the catalog lists it again as `recovered_ID`. Forgotten stages are still dropped.

**Test:** `test_a_forgotten_table_is_recovered`.

**Cost:** A purge no longer erases such a table, so the operator must drop it.

**What failed:** Nothing.
