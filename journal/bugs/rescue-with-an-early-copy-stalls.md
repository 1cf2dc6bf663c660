# The rescue from one disk and a copy fails if the copy is from many starts before the cluster grew

**Status:** Open.

**Found by:** the tester of the rescue's mends, at 19dbda9. The reigns of [an earlier fix](fork-missed-once-the-log-is-cut.md) caused it, by the code; 0.3.0 goes on. That entry names the setting aside as a cost, but neither the manual nor the README does.

**How it showed:** An only node's folder was copied. The node restarted 20 times, and the cluster grew to three. The disks of 1 and 2 were lost. As "A lost majority" says, the copy, which is of node 1's last disk, was put in place, and `declare-lost 2` was run.
It timed out, and no group had a leader. The copy had never run by itself. Without the restarts, the rescue ends. Nothing is lost.

**Cause:** The copy's reign is no longer among the 16 that are kept, so `Raft::contradicts` takes it for a fork, and all its replicas are set aside. Node 3 then has no majority, and only one disk is lost.

**Fix:** None was attempted.

**Test:** `test_one_disk_goes_on_with_a_copy_from_many_starts_ago[20]` in `tests/test_rescue_with_an_early_copy.py` is expected to fail.

**Cost:** None.
