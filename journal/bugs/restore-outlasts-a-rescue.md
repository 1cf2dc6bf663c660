# A restore that outlasted a rescue ended well without its rows

**Status:** Fixed.

**Found by:** the `operator` tester, at d7bdfce.

**How it showed:** The one node that had missed a restore's rows was the last disk of a `declare-lost`. The command then printed "Restored", and the table got `404`.

**Cause:** The command never looks at a group again once it has sent its steps.

**Fix:** A `declare-lost` of several nodes is noted in the running restore, whose last step is then refused. Run again, the command goes through all groups and sends what they lack.

**Test:** `tests/rescues/test_rescue_during_a_restore.py`.

**Cost:** Such a restore must be run again even if nothing was lost. The catalog has one more field, within format 6.
