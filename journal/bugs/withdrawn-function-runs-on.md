# A function went on running after its call had failed

**Status:** Fixed

**Found by:** a full run of the tests at 3032c238, in which `test_calls_that_have_failed_leave_no_work_on_the_hosts` counted 7,765 rows against its bound of 7,500.

**How it showed:** That test sends 300 calls that fail at once on one host and are slow on the other two. On an idle machine it counted 7,070 rows: both hosts were busy all the time, with calls that had ended.

**Cause:** A host looked at a withdrawal only before it started an instance. One that had started ran to its end, for up to its cap on CPU. So the count was the test's duration divided by that of the function, and a fast core or a slow client passed the bound.

**Fix:** The timer that enforces the cap on CPU also reads the order's flag, every 4 ms of CPU, and stops the instance. The same calls now count 0 rows. The test is unchanged.

**Test:** `test_a_function_that_runs_for_a_failed_call_is_stopped`.

**Cost:** One load for each tick of that timer.

**What failed:** The test had been moved to cores of its own after an earlier failure, which hid the cause. A first version of the new test passed without the fix: its call failed so soon that the withdrawal came during the order's short trial.
