# Three figures of the console did not say what they left out

**Status:** Fixed.

**Found by:** the console tester.

**How it showed:** Without a majority it said that no table follows anything. "Calls a second" was neither all calls nor the successful ones. Partitions with rows had a size of 0 B.

**Cause:** Sources are told by their partitions' leaders, the rate counts answers, and sizes count files.

**Fix:** The page says that sources are not known while partitions do not answer, and the other two figures are named for what they count.

**Test:** `test_figures_say_what_they_leave_out`.

**Cost:** None.
