# The loss of an earlier version's module goes unnoticed after a restart

**Status:** Fixed

**Found by:** the archive tester, at 3032c238.

**How it showed:** An earlier time was refused, and `status` had no warning.

**Cause:** The audit knows only the modules that its own writer stored.

**Fix:** The audit's pass takes the modules from each base's catalog and from the deploys in each segment, as a restore does. So it needs no new format, and covers archives that exist.

**Test:** `test_the_lost_module_of_a_removed_service_raises_an_alert` in `tests/archive/test_lost_objects.py`.

**Cost:** The pass decodes the segments that it reads, and reads a module once for each span that needs it, at its usual pace.
