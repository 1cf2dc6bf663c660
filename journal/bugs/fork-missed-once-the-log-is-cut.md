# A replica with another history is overwritten in silence once the leader's log is cut past the fork

**Status:** Open

**Found by:** the design of [doubt and swaps](../doubt-and-swaps.md).

**How it showed:** A node ran alone on a copy from when it was the only node, with no other seed, and acknowledged a write. It was then restarted among the others, whose logs had been cut since. It took their copy, and `status` named nothing.

**Cause:** A fork is recognised by the terms of entries that both sides still have, or by a running node's memory that it led alone. Neither was left.

**Fix:** None was tried. It needs a digest of the history in every checkpoint, which is a new format.

**Test:** `test_a_fork_is_set_aside_after_a_restart_though_the_log_is_cut`, expected to fail.

**Cost:** None.
