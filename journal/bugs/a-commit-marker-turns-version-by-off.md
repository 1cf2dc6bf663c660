# A commit marker turns `version_by` off

**Status:** Fixed

**Found by:** the reviewer of the Kafka fixes, at 119b36a8.

**How it showed:** Transactions brought the versions 2, 3 and 2 of a row to a compacted topic while the follower was away. The row ended at 2.

**Cause:** After a gap every row was erased before it was put, in case compaction had dropped a delete.

**Fix:** The follower remembers the message with each key's highest version. At a version that does not exceed it, it reads that message again. If it is still there, compaction has dropped no later one of the key. [A key's first message after a start](a-repeat-after-a-gap-lowers-a-version.md) has no such proof.

**Test:** `test_a_gap_lets_no_repeated_version_in`. `test_a_row_is_born_again_after_a_compaction_behind_a_running_follower` guards the other outcome.

**Cost:** Up to about 50 MB for a million keys, and one fetch for each repeated message between a gap and catching up.
