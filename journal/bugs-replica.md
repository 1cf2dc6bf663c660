# Bugs that fault tests found in replication

| Found by | What happened | Fix |
|---|---|---|
| `Faults`, 3 of 1,500 seeds | A replica that was removed while away stayed for ever: every voter that it knew had since been wiped or removed, so no one answered | It also asks learners and new incarnations, and follows a tombstone to the members that it names |
| `Faults`, 2 of 4,000 seeds | No leader ever again: the floor named an uncommitted entry whose only holder then lost its disk | A floor that no voter's log reaches is lowered; see [old disks](old-disks.md) |
| `Faults`, 1 of 4,000 seeds | A deposed leader ignored its removal, because its own uncommitted configuration had the higher index | The notice carries the sender's commit position, which shows that the entry is dead |

The simulator and the cluster's tests found two more, in how a group changes its members: an idle group did not store
that its last configuration was committed, and a learner was promoted before a dead voter had been removed.

The first row is held by `ARemovedReplicaFollowsATombstoneToTheNewMembers`, the second by `R11_AFloorThatNoLogReachesIsLowered`,
and the third by `ADeposedLeaderAcceptsItsRemovalDespiteALaterConfigurationOfItsOwn`.

`ALogThatStandsCostsLessThanTheDeadline` found that a result group's leader with a stalled log kept its calls for 2 s. The first
fix resigned only if both followers were willing to lead, and failed the same test when one had just been judged slow. See
[failover](failover.md#a-zone-slow-disks-and-short-stalls).
