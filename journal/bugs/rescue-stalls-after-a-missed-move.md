# The rescue from one disk never ends if that disk missed the last move

**Status:** Open

**Found by:** the consensus fix tester.

**How it showed:** Node 2 was stopped while node 3 was drained onto node 4. Then the disks of 1 and 4 were lost. `declare-lost` timed out and the cluster stayed down, though node 2 had the rows. Nothing is deleted or answered wrongly.

**Cause:** `Raft::stranded()` judges by the replica's own log, in which the voters are 1, 2 and 3, and only one is lost. Node 3 has the longer log and refuses its vote, but cannot stand, as it is no voter any more.

**Fix:** None was tried. The review could judge by the newest configuration in any answer, and fetch the longer log first. That changes who may be elected, and needs millions of schedules of the explorer.

**Test:** `test_the_last_disk_goes_on_though_it_missed_a_move`, expected to fail.

**Cost:** None.
