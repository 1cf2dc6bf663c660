# Erasure on a full disk

A follower below its reserve gets no entries while the others have room. It so heard of no delete, and kept deleted rows for as long as its disk was full. Replicas that had moved away waited for it, and kept theirs too.

| Option | Verdict |
|---|---|
| Send it only the deletes | A log has no holes. It would be a second kind of replica, with a state that no other has had |
| Send it all entries while they are few | A trickle is always few, and eats the reserve that elections need |
| Take a copy each interval | Right while the partition has not grown. Otherwise it eats the reserve too |
| Delete its blocks (1e843d6) | [Undone](bugs/short-disk-keeps-deleted-rows.md). It kept its old position and members, so it asked voters that had left, and copied the rows back from a removed replica |
| **A copy if it is no larger, and else the copy's position without its files** | Chosen |

The last is an ordinary installation of a snapshot, with a mark in place of the checkpoint. That settles what the earlier attempt left open. The log is emptied, with any rows in it. The replica learns the present members. No older copy is accepted afterwards.
And the mark is in the log before any file goes, so no crash can leave an empty partition that passes for whole. The replica is then like a damaged one: it votes and acknowledges, and serves nothing.

Three conditions keep it from costing an acknowledged write:

- A majority of the catalog's holders, without this one, say that they are sound, have room, and have synced and committed all that it had acknowledged up to the copy. A full replica never says so, so several cannot give way to each other.
- Only a settled voter gives up its files. A learner would seem to have caught up, and take the seat of one that has the rows.
- It has stood still for a `scrub_interval`, or the operator has asked for a purge.

`Faults.ReplicasThatGiveUpTheirFilesLoseNothing` keeps one node below its reserve among all other faults. In 800 seeds, replicas gave up their files 10,968 times, and no write was lost.

A removed replica now leaves once a majority with room holds the group, and the other voters are running but full. The group then has as many current copies as before the move.

**The price.** After an hour on a full disk, a growing partition has two copies, where it had two and a stale third. If both are then lost, the stale rows are gone too. We once judged that third copy worth more than the erasure. But it protects only against a loss that no promise covers, while the erasure is promised.
The node cannot tell whether anything was deleted, so it also gives up partitions that have only grown. A leader could tell it, by the index of its last entry that removed a row; we did not build that.
