# The test of an upgrade counted a deposed keeper's base

**Status:** Fixed, in the test

**Found by:** a run of all tests on a busy machine.

**How it showed:** It found two bases where it expected one.

**Cause:** By the names and times of the files, both were from before `archive start` returned. A second writer began just as the first stored its base, without any failure in the log, so the catalog had a new term. No head names such a base, and the successor takes its own.

**Fix:** The test compares the bases after the upgrade with those before it.

**Test:** `test_an_upgrade_under_load_can_be_taken_back_until_it_is_finished`.

**Cost:** None.

**What failed:** Nothing.
