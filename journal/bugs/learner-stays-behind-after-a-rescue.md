# After a rescue, a node that was still copying a partition counts as behind, though it has every entry

**Status:** Fixed

**Found by:** the record tester, at d0bcc98. 0.4.0 has it too. It is minor.

**How it showed:** Node 3 was stopped and missed 100 writes. Node 1 was drained onto node 4, and while node 4 was copying the partition, the disks of 1 and 2 were lost. After `declare-lost 1 2` the partition went on from node 3, and got the voters 2, 3 and 4.
Node 4 never became `sound`. `status` kept saying "A replica is missing or behind ... Running nodes catch up by themselves ... Stop no other node until they have", with no node in `lagging`. Where node 4 was the preferred leader, it did not get to lead.
No row was lost and no answer was wrong.
An operator who waits for "All is well" waits until the partition has taken as many entries as were lost.

**Cause:** `Raft::on(Append)` keeps `leader_commit_ = max(leader_commit_, request.commit)`, also from probes to a learner that has no entry yet. The rescue takes the commit index back, but nothing lowers `leader_commit_`.
So `Raft::keeps_up()`, and with it `caught_up`, stays false until the new history passes the old index. From the code, a restart of that node ends it, as the field is not stored; that was not tried.

**Fix:** A replica forgets the leader's commit index with each new term, as it does at a restart.

**Test:** `Raft.ALearnerKeepsUpWithALeaderWhoseRescueTookTheCommitIndexBack`.

**Cost:** None.
