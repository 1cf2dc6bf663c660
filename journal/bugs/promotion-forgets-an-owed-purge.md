# A promotion forgets the purge that the standby still owed

**Status:** Fixed

**Found by:** the tester of the operator's tools.

**How it showed:** With one node down, the purged values stayed in three files of the new primary, beside "All is well".

**Cause:** The promotion dropped `primary_purge`, and only a standby worked it off.

**Fix:** From level 4 on it is kept, and worked off and reported in any role.

**Test:** `test_an_owed_purge_outlasts_a_promotion_…` in `test_standby_upkeep.py`.

**Cost:** An archive that the new primary has begun meanwhile loses its earlier times.

**What failed:** Nothing.
