# An archive that was stopped for a restore and started again has no rows

**Status:** Fixed in 0.10.0.

**Found by:** the tester of the operator's tools.

**How it showed:** A new cluster was given an archive, which `restore` asked to stop. Started again, it was called whole, and restored 0 of 1,010 rows.

**Cause:** The writer went on from its empty base. A replay leaves out the steps of a restore, so the partitions lacked the tables, and dropped all later writes too.

**Fix:** A writer that reads the beginning of a restore or of a standby in the catalog's log takes a new base. `restore` refuses a span that 0.9.0 has written over one.

**Test:** `test_an_archive_that_was_stopped_for_a_restore_takes_a_new_base`.

**Cost:** One base more.

**What failed:** At first an archive that 0.9.0 had so written stayed "whole" after the upgrade, as the tester of the fixes of swaps found. A writer that resumes now compares its base's catalog with the present one. That was tried with the real 0.9.0, and has no test of its own in the suite.
