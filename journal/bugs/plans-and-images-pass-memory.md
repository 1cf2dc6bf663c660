# Plans and the images of services were not counted against `memory`

**Status:** Fixed

**Found by:** the `guards` tester, at b4b186c

**How it showed:** 60 MiB of empty keys took 2 GiB, and 90 services took 738 MiB of 512, again at each start.

**Cause:** A plan was decoded before its limits were checked, and a loaded service had no lease.

**Fix:** The reader of a plan has 16 MiB for lists. A loaded service holds a lease, and all together may take a quarter of the memory; one more is refused by name.

**Test:** `src/sandbox/memory_bounds_test.cc`. It was not tried under a control group.

**Cost:** A `plan_keys` above 2 million integers or 500,000 strings has no effect. A node whose services pass the quarter does not load the last ones, and `status` names them.
