# Work that missed its deadline was not counted as load

**Status:** Fixed.

**Found by:** the console tester.

**How it showed:** A node used 59% of a core on calls that timed out, and the console ranked it last, at 3.5%.

**Cause:** A partition's time was noted only when its function returned, and a second start forgot the first.

**Fix:** An order that fails reports the time of all its starts. A first version also counted the rows of an unfinished partition, which `test_calls_that_have_failed_leave_no_work_on_the_hosts` caught.

**Test:** `test_work_that_misses_its_deadline_counts_as_load`.

**Cost:** Placement now weighs that work too.
