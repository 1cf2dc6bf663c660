# date_diff counted an hour that never was

**Status:** Fixed

**Found by:** the SQL tester.

**How it showed:** Nine hours across a change of clocks were ten.

**Cause:** All units went by local times.

**Fix:** Units below a day go by instants.

**Test:** `tests/postgres/statements/times.test`.

**Cost:** None.
