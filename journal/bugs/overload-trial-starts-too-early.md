# The overload trial counted a planned change of leaders from its set-up as an election

**Status:** Fixed

**Found by:** the project's own tests, after the fixes of 0.4.0 had changed the simulator's schedule.

**How it showed:** `Overload.TenTimesTheGoodputWithRetriesKeepsIt/1` had two elections where it allows none. So had one of 31 other seeds, and one of 41 in the promise tester's check.

**Cause:** The set-up deploys onto hosts whose loops take a millisecond for each KiB. One of them lagged, gave up its two leaderships for 30 s as designed, and took them back during the storm.
The trial waited a fixed 20 s for every group to have its preferred leader, and did not look whether it had. No node was suspected during the storm.

**Fix:** After that wait, the set-up goes on waiting until every group has its preferred leader, and fails if that takes a minute. The storm, its seed and the assertions are unchanged.

**Test:** The same test. The promise tester checked that it is as strict.

**Cost:** None.
