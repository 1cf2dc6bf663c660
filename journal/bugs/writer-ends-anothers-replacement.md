# A writer can end another writer's replacement

**Status:** Fixed in 0.10.0, from `upgrade finish` on.

**Found by:** the tester of services, from the code.

**How it showed:** Any token with `write` could swap in a half-filled stage, abandon it, keep it open, or begin another over it.

**Cause:** A stage did not know whose it was.

**Fix:** It names its principal, and the catalog refuses those changes to all others but admins. The check is in the catalog's log, as a node's copy may lack the stage.

**Test:** `test_only_its_owner_and_admins_can_end_a_stage`.

**Cost:** One field. After a killed load, another principal waits for the end of its lease, 20 s. Another writer can still send rows to a stage, as it can to the table afterwards.

**What failed:** At first a follower with another principal could not take over from one that was copying, as the tester of the fix found. So any writer may still begin a copy of the same source over another's, as it may end the mirror (`test_another_principal_takes_over_the_copy_of_a_source`).
