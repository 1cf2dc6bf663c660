# Nodes that never got a group count as its disks

**Status:** Fixed

**Found by:** a second reading of the rules for old disks.

**How it showed:** Node A is the only voter, because the cluster has one node or has been rescued. D and E join, and the catalog places the groups on all three. A's folder is copied.
D and E fail before they have anything, and F and G take their place. Later A returns on the copy, beside D and E, while F and G are down. A led every group at once, without the rows that F and G had acknowledged.
Only one disk was old, and nobody had vouched for it.

**Cause:** [The rule of too few disks](../waiting-for-the-operator.md#too-few-disks) counted the nodes on which the catalog places a group. Doubt needs a disk without which the group *cannot have gone on*, and only a voter is one.
A learner or a destination is dropped without being told, so a sound disk of theirs knows no more than the copy.

**Fix:** The rule also counts the voters of the newest committed configuration in any answer, leaving out the lost. Counting those in the replica's own log would have been simpler. But a copy from before the second node of two
would then wait for a word that is false, though that second node runs and knows better.

**Test:** `Rescue.ACopyOfAnOnlyVoterIsNotVouchedForByNodesThatNeverGotItsGroups`, for a lone node and for a survivor.

**Cost:** If a lone node reboots in the second or so between a newcomer's joining and its first vote in the catalog's group, it needs `folder vouch`, as it did just before.
