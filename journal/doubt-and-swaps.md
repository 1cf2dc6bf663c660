# Doubt, swaps and lost voters: one design

This replaces the rule for promotions in [old-disks.md](old-disks.md). It was written before the code; the last section was added after.

Raft's proof does not cover a voter that forgets, so doubt is a second protocol. Its faults had one root: it learned whom to ask from the disk that it
distrusts, and each hole was patched in the rule for commits. Here commits follow plain Raft with joint consensus, and doubt alone deals with old disks.

## The rules

1. **A quorum is a majority of seats.** A voter and its successor in the same zone share one seat while they swap, and that seat agrees only if both do.
   This is joint consensus of `{a1, b, c}` and `{a2, b, c}`, and outlives any one zone. Only an even number of voters changes by adding or dropping one.
2. **A learner gets only committed entries.** It votes when asked but never stands, so it must never have the best log. For the same reason a new voter counts for a commit only once it holds its promotion.
3. **Doubt awaits everyone who may hold a promise:** the voters *and learners* of the newest committed configuration in any answer and of any later one, and the
   nodes on which the catalog places the group. The node's copy of the catalog counts once it has been merged with those of `replicas / 2` other nodes, or of every seed and known node.
   If it gives some group no more than `replicas / 2` nodes, every seed must answer in any case.
4. **Doubt asks twice.** It ends on a round in which all whom it awaits have answered, and had answered an earlier round too.
5. **A working leader shortens the list.** If a leader answers, and a quorum of its voters that are not in doubt hold an entry of its term, only its voters are awaited, and none if the asker is no voter.
6. **A replica never forgets where its group went.** The configuration that removed it stays in its state when it returns.
7. **Voters that are declared lost give up their seats only if no quorum is left.** The survivor with the longest log, if the catalog places the group on any survivor, asks every node of the cluster, as in 3 and 4. If no voter anywhere has a longer log,
   it stands, needs the votes of *all* survivors, and its first entry makes them the only voters. The lost disks are shut out by the highest generation.
   The word must be recorded in the catalog. The catalog's own group cannot record it, so it goes by one open request that names every disk, and never adds two requests up.
   A member keeps its seat until it has been silent for 3 s (or 20 heartbeats) under that word, [on every node](bugs/rescue-past-nodes-that-others-hear.md). [The first form](bugs/failed-declaration-ousts-a-running-node.md) lacked both conditions.
   "Every node" includes those that a rescue of the catalog has made it forget, until the asker restarts. The question is asked again whenever that list changes.
8. **A replica that sees a leader contradict a committed entry is set aside.** It stays in doubt for good and keeps its files. Each election of an only voter that had no proof of its disk adds a [reign](bugs/fork-missed-once-the-log-is-cut.md) to the membership, which shows a fork where terms cannot.

## Why they suffice

Let R return on an old disk, and let at most `replicas / 2` disks be old or gone.

*R finds the present members.* Of R and `replicas / 2` others one is sound, so the merged catalog is no older than that node's. That node may have slept, so a group whose disks could all be old also needs the seeds. The catalog's holders, or the members that R remembers, include a sound replica, which names a configuration
at least as new as any that it took part in (6). A configuration is committed by a quorum of the one before, so the answers lead from each to the next. The lost are left out, but their successors are among the holders.

*A lost vote is covered.* A candidate syncs its term before it asks for votes. It is a voter in its own log, so it is a voter or a learner in the last committed configuration, and R awaits it (3). R then counts that term as voted in.

*A lost acknowledgement is covered.* A leader forgets what R acknowledged when it hears R's question, and refuses R's earlier generations. After the first round nobody counts it any more, so whatever it helped to commit is committed by then,
and lies on a quorum. The second round sees that quorum's sound member, and R's floor reaches the entry. One round is not enough: an answer may be older than the commit.

*Rule 5 loses nothing.* A quorum that holds an entry of the highest term votes for no log without it. So no promotion that the leader lacks can win, and a promotion that it makes later cannot use a vote that R gave before its restart.

*Rule 7 does not split a group.* The lost never vote again, so every quorum of this or a neighbouring configuration includes a survivor, and all survivors have voted. A later configuration that no survivor heard of lives on some node, and every node is asked.
The survivors hold all that was committed if they are half of the seats. If they are fewer, what only the lost had acknowledged is gone with them, as it would be with a backup.

*Progress.* No rule asks more than a quorum for a commit, so the shipper, the fence and the steward agree on who is needed. Whoever has the best log can stand (2).

## What it costs

- A reboot takes one more round trip, and one to fetch catalogs. Without a working leader it also waits for a silent learner, and for the source and destination of a move that the catalog still shows, which `status` names.
- A cluster with no more than `replicas / 2` data nodes waits after a reboot for every seed that it is given. It cannot tell a seed that never existed from one that holds the group now.
- A swap is two entries, as a promotion and a removal were.

## What has no fix

No node can decide these by itself. Since 0.7.0 it [asks the operator](waiting-for-the-operator.md) in the first and the third.

- After a reboot, a node with no other seed and no other node in its catalog cannot know that the cluster has grown since its copy was made. Rule 8 catches it when they meet, since no other can lead after an only voter.
- Rule 8 may miss a fork in which no only voter took part, as when most disks of a group go back to old copies together. It sees one only by the terms of entries that both logs still have and know to be committed.
- An only voter whose folder runs on another machine, and then again on the first without a reboot, [has no peer to refuse it](bugs/only-voter-misses-that-its-copy-ran.md), as before. That now includes the survivor of a rescue, until the group has a second voter.
- A floor may name an uncommitted entry of one voter. If that voter dies just after a reboot of all, the group waits for `declare-lost`. The others cannot tell this from an entry that one of them acknowledged and forgot.

## What the checks found

The explorer (`src/raft/explorer_test.cc`) ran about ten million schedules over the forms of this design, with three and five replicas, groups that grow, and rescues. It found two holes that the argument had missed,
both in groups with an even number of voters: [a commit could rest on a voter that had not heard of its promotion](bugs/commit-rests-on-unaware-voter.md), and [an absent voter never voted](bugs/absent-voter-blocks-election.md).
The first came once in five million schedules, so run millions after any change here. The wide churn found [a flap in the planner](bugs/move-between-draining-nodes-flaps.md).

The first form let the one survivor of a rescue count as a whole group, so that other copies were deleted. A group is now whole only with as many voters as the catalog gives it.

We tried on paper to spare a reboot the wait for a holder that a committed configuration has dropped. The group may have moved back to it, so it is awaited until the catalog drops it too.
`Move.AReplicaInDoubtLearnsOfNewVotersFromOneThatCalls` moves a group without telling the catalog, and so now gives the replica an empty directory.
