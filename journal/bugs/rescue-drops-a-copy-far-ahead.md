# The rescue of the catalog drops a later copy if the survivor had missed over 256 changes

**Status:** Fixed

**Found by:** the consensus fix tester.

**How it showed:** After the rescue an acknowledged table was gone and a revoked token worked, though a gateway had both changes. 0.3.0 does the same.

**Cause:** `reconcile` takes the copy's contents only if the copy has the group's last edit, which it looked for among the copy's last 256 outcomes. "Cannot tell" was read as "no".

**Fix:** The catalog keeps the time of its last edit, which never falls along a history. If the copy has forgotten the ids of that version, the later edit wins. So a copy that comes from the group's last edit wins whatever the clocks said.

**Test:** `test_a_rescue_keeps_a_copy_that_is_hundreds_of_changes_ahead` and `Reconcile.TheLaterEditWinsIfTheCopyHasForgottenTheIds`.

**Cost:** Catalog format 5 has one more field in `Catalog` and in `RequestChange`. If such a copy was away during the rescue, the group's later edits are kept only if no clock was wrong by more than the time between the two sides' last edits, and if one of those was made by this release.
