# The rescue from one disk never ends if that disk missed the last move

**Status:** Fixed

**Found by:** the consensus fix tester.

**How it showed:** Node 2 was stopped while node 3 was drained onto node 4. Then the disks of 1 and 4 were lost. `declare-lost` timed out and the cluster stayed down, though node 2 had the rows. Nothing is deleted or answered wrongly.

**Cause:** Node 2's log has the voters 1, 2 and 3, of which only one is lost, and node 3 refuses it its vote, as it has the longer log. Node 3 never got its own removal, so it is still a voter in that log, and has no quorum there. But only a replica that the catalog names could begin a rescue.

**Fix:** It is enough that the catalog names one of the surviving voters. The rescue needs that one's vote, so the log that wins is no older than a holder's. Node 3 so brings the rows that node 2 had missed, and is then drained again.

**Test:** `test_the_last_disk_goes_on_though_it_missed_a_move`, and `Raft.AVoterThatWasLeavingRescuesTheGroupForAHolderThatMissedTheMove`.

**Cost:** None.
