# A function went on running after its call had failed

**Status:** Fixed

**Found by:** a full run of the tests at 3032c238, in which `test_calls_that_have_failed_leave_no_work_on_the_hosts` counted 7,765 rows against its bound of 7,500.

**How it showed:** That test sends 300 calls that fail at once on one host and are slow on the other two. On an idle machine it counted 7,070 rows: both hosts were busy all the time, with calls that had ended.

**Cause:** A host looked at a withdrawal only before it started an instance. One that had started ran to its end, for up to its cap on CPU. So the count was the test's duration divided by that of the function, and a fast core or a slow client passed the bound.

**Fix:** The timer that enforces the cap on CPU also reads the order's flag, every 4 ms of CPU, and stops the instance. The same calls now count 0 rows. The test is unchanged.

**Test:** `test_a_function_that_runs_for_a_failed_call_is_stopped`.

**Cost:** One load for each tick of that timer.

**What failed:** The test had been moved to cores of its own after an earlier failure, which hid the cause. A first version of the new test passed without the fix: its call failed so soon that the withdrawal came during the order's short trial.

**Later:** The same test counted 10,040 rows in a run at a load of 200, and this time was itself wrong. Its failing row lay in the last partition. A host that leads that one and another runs the other to its end first, before the call has failed: with one node stopped, 35 rows in every call, on the old build too.
The count fits a leader that had moved for 284 of the 300 calls, though the nodes' logs were gone. The row is now in the first partition, where the count is 0 also with a moved leader. The calls and the bound are as they were.
