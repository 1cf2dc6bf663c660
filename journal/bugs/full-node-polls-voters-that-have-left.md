# A full node asks the voters that it last knew, so after a move it keeps deleted rows, or deletes its replica while another is down

**Status:** Fixed, by undoing 1e843d6.

**Found by:** the tester of the core fixes, at c77722b. It is a gap in 1e843d6. 0.4.0 never gives a replica up, so it has the first symptom and not the second.

**How it showed:** Node 3 of three was below its reserve. Node 4 was added and node 1 was drained. Then rows were inserted and one was deleted.

1. Node 1 was stopped, as `drain` allows. After six `scrub_interval`s the row was still in a block of node 3, though nodes 2 and 4 were sound and had room. That breaks R3, and is none of the README's exceptions.
2. Node 1 was left running, and node 4 was killed just after the delete. Node 3 deleted its blocks, which left node 2 as the only running voter with the rows. erasure.md and operations.md say that it does so only if all other replicas are sound. No acknowledged row was lost.

The first showed in 3 of 3 runs, and the second in 4 of 7; what decides that was not found. Without the drain, node 3 gives the replica up in the first case (1 run) and keeps it in the second (3 runs).

**Cause:** `SnapshotFetcher::ask_if_kept` polls `raft.members().voters`. A full follower gets no entries, so those stay {1, 2, 3} after the group has become {2, 3, 4}. A stopped node 1 counts as "no" for good.
A running one says yes for its removed replica, as `is_kept` does not ask whether it is still a voter, and node 4 is never asked. `fetch->snapshot.configuration` has the present voters, if the source is one of them.

**Fix:** A full node no longer gives a replica up for its deleted rows. That it keeps them is [the earlier bug](short-disk-keeps-deleted-rows.md), which is open again.
The same poll precedes a copy that is smaller than the node's own files, and [misled it there too](full-node-keeps-a-dropped-table-after-a-move.md).

**Test:** None, as the code has gone. The tester's case took a minute, and showed the deletion in 4 runs of 7.

**Cost:** The earlier bug.
