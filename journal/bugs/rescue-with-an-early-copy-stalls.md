# The rescue from one disk and a copy fails if the copy is from many starts before the cluster grew

**Status:** Fixed

**Found by:** the tester of the rescue's mends, at 19dbda9. The reigns of [an earlier fix](fork-missed-once-the-log-is-cut.md) caused it, by the code; 0.3.0 goes on. That entry names the setting aside as a cost, but neither the manual nor the README does.

**How it showed:** An only node's folder was copied. The node restarted 20 times, and the cluster grew to three. The disks of 1 and 2 were lost. As "A lost majority" says, the copy, which is of node 1's last disk, was put in place, and `declare-lost 2` was run.
It timed out, and no group had a leader. The copy had never run by itself. Without the restarts, the rescue ends. Nothing is lost.

**Cause:** The copy's reign is no longer among the 16 that are kept, so `Raft::contradicts` takes it for a fork, and all its replicas are set aside. Node 3 then has no majority, and only one disk is lost.

**Fix:** Only a start without proof of the disk can begin a fork, so only the first election after one adds a reign. Doubt leaves the floor at the end of the log, which tells that across restarts without a new field. Restarts and upgrades now use up no reigns, and 256 are kept in place of 16.

**Test:** `test_one_disk_goes_on_with_a_copy_from_many_starts_ago`, `Fork.IsNoneHoweverOftenTheOriginalHasRestartedAndAfterManyReboots` and `Fork.IsSeenThoughItRestartedBetweenItsDoubtAndItsElection`.

**Cost:** A membership takes up to 3 KB, if its only node has rebooted 256 times. A copy from more reboots ago than that, or one whose reign 0.4.0 has already dropped, is still set aside, and the rescue then goes on from the one disk.
A machine that is restored together with its memory adds no reign, so its fork is seen only by its terms.

**What failed:** On paper, trusting a copy that has not led since its start. A fork that has rebooted looks the same, and its writes would be overwritten in silence.
