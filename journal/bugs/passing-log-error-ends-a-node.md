# A passing error of reading the log ended a running node

**Status:** Fixed.

**Found by:** a tester's reading of the code, and confirmed at c1e4fcb.

**How it showed:** A leader that read old entries for a follower got `EIO` for half a second, and halted. The next leader did the same.

**Cause:** Applying, shipping and carrying entries each halted on any error of the log.

**Fix:** They try again. The node halts over wrong bytes, or once reads have kept failing for 30 s, and its next start
[asks the peers](bad-sector-is-never-repaired.md).

**Test:** `test_a_running_node_outlasts_a_time_in_which_its_log_cannot_be_read`.

**Cost:** Each refused read holds a thread of the apply pool for half a second.
