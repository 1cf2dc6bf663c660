# A node whose disk fills to the last byte takes no smaller copy

**Status:** Open. No fix was tried.

**Found by:** the full test run, once, at a load of about 100.

**How it showed:** In `test_a_full_node_makes_room_for_a_copy_after_a_voter_that_it_knew_has_left`, the node with 96 MiB used up its reserve of 32 MiB during the load. Its log waited for room, and it could not store the catalog.
After the large table was dropped it took no copy for 90 s. The other replicas served meanwhile.

**Cause, by reading:** Its log probably held rows that no checkpoint had taken yet, and that checkpoint no longer fitted. A sound replica gives way to a copy only if that is smaller than its own checkpoint, which leaves the log out. It would give way after `scrub_interval`.
We did not see the node's files, so this is not shown.

**Test:** None that shows it at will. That test then passed 10 times of 10 on this code and on 2a03e4fb, side by side, and is unchanged. It can fail a full run again.

**Next:** Hold back a follower's checkpoints while it is sent more than its reserve, to see it happen. Then count the log that only this replica needs among the room that a copy frees.
