# `status` offered a restore while a whole replica was serving

**Status:** Fixed.

**Found by:** the promise tester, at a8fccec1.

**How it showed:** Node 1 was full and had given up its results, and node 3 crashed. Node 2 had every result and replayed some, yet `status`
said "No running replica can read its files" and advised a restore. Room on node 1 was all that was needed.

**Cause:** A group counted as ruined if one replica was damaged and none was `sound`. That word also means up to date, which no replica is while
the group cannot commit.

**Fix:** Such a group is ruined only if its leader is damaged or, without a leader, if every voter that runs on its own disk is. Otherwise `status`
says that the leader cannot commit, or that there is none, and names the damaged replica.

**Test:** `Diagnosis.NoRestoreIsOfferedWhileARunningReplicaHasItsFiles`, which failed without the fix. The tester's case now gets the right advice.

**Cost:** None. [Some keys still wait](keys-wait-beside-a-full-and-a-dead-node.md) in that state.
