# The differential test's service ran out of memory, which counted as a wrong answer

**Status:** Fixed in the test.

**Found by:** `./dev differential --seed 19 --tables 1`.

**How it showed:** A route that prints quantiles for each of 140,000 keys got `422 memory`, in every run.

**Cause:** The answer has about 40 MB. The test's `guest.h` copied it at each level of nesting, into strings that grew by doubling, and so passed the 256 MiB of a function. The refusal was right.

**Fix:** `list` takes its items without a copy, and reserves the exact size. The caps, the data and the comparison are the same.

**Test:** That command. Seeds 1 to 9 also passed, with four tables each.

**Cost:** None.

**What failed:** Not taken: a higher `memory_bytes`, which also changes how calls are split, and accepting the refusal, which would leave the answer unchecked.
