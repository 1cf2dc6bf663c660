# The test runner could move a step before it had its cores

**Status:** Fixed.

**Found by:** a full run of the tests, at 325210be.

**How it showed:** `test_a_timed_step_has_cores_of_its_own_until_it_ends` failed once on a busy machine.

**Cause:** By the code, `taskset` could set a step's cores after the runner had already tried to move it.

**Fix:** A step inherits its cores from the thread that starts it.

**Test:** That one, which meets the race only rarely.

**Cost:** None.
