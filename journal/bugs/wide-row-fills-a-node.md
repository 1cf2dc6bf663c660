# One row of an answer had no bound

**Status:** Fixed

**Found by:** the tester of limits, at 13bb2623.

**How it showed:** A list of 20 MB in 200 columns killed two nodes.

**Cause:** The size of an answer was checked after each row, and columns that share a value were counted once.

**Fix:** JSON is checked before each string and after each element. For PostgreSQL's clients, a row's strings are counted before it is written. So are the key of a recursion's row, and the rows that a join sends to the hosts.

**Test:** `test_long_lists_stay_within_the_memory`.

**Cost:** None.
