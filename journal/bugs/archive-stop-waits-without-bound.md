# `archive stop` waited without bound

**Status:** Fixed

**Found by:** a reviewer of earlier fixes, by reading.

**How it showed:** The store took heads and no base, and the command never returned.

**Cause:** Each new writer reported no trouble for a moment, which began the 15 s anew.

**Fix:** The time in trouble adds up until the archive reaches a later time. `archive start` does the same. Both still wait for an archive that is only behind.

**Test:** `test_a_stop_gives_up_on_a_fault_that_comes_at_every_try`.

**Cost:** None.
