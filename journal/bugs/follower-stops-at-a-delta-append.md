# `follow` stopped at the first append to a Delta table

**Status:** Fixed.

**Found by:** the clients tester.

**How it showed:** It said that a live file may hold deleted rows.

**Cause:** The log was read once in a process.

**Fix:** It is read again when its folder has changed, and before a file is called dead.

**Test:** `test_a_follower_takes_later_commits`

**Cost:** A file that is seen before its commit still stops the follower.
