# A voter whose old disk lacks the replica never votes, so a group that needs it has no leader

**Status:** Fixed

**Found by:** the explorer, while doubt was redesigned.

**How it showed:** In a group of two voters, one returned on a copy from before it had the replica. The other never won an election.

**Cause:** Only a leader could make a replica appear.

**Fix:** A pre-vote also makes one, in doubt, on a disk that the catalog names for the group.

**Test:** `Survivors.ElectWithAVoterWhoseOldDiskLacksTheReplica` and the explorer.

**Cost:** None known.

**What failed:** At first only a disk that had booted without proof did so. The explorer then brought back an original that still had its proof.
