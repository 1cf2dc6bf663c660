# One principal's reads of stored results kept every other's waiting

**Status:** Fixed.

**Found by:** reading the fix that bounds the memory of those reads, and then a test, at d7bdfce.

**How it showed:** Behind 300 reads by one principal, another's read of a result in the same group was answered last. A storm would so use up the deadlines of all others.

**Cause:** A node has two reads of a result group out at a time, and all the others waited in one line.

**Fix:** The principals that wait take turns.

**Test:** `tests/overload/test_result_read_turns.py`.

**Cost:** None.
