# On a busy machine, `archive stop` waited far longer for a broken archive

**Status:** Fixed

**Found by:** a full run of the tests.

**How it showed:** The test below timed out once.

**Cause:** Only the time for which the fault showed was counted, and each new try hides it. The tries were up to 5.6 s apart, in place of 3.

**Fix:** The patience runs from the first fault since the archive last got further. The command gives up only while a fault shows.

**Test:** `test_a_stop_gives_up_on_a_fault_that_comes_at_every_try`, unchanged. No test forces slow tries.

**Cost:** Two passing faults within one long base can end the wait. Nothing is lost, and the command can be repeated.
