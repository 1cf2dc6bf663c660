# One wrong bit on each node takes out result groups that have sound replicas

**Status:** Open.

**Found by:** the tester of the gaps between the other parts.

**How it showed:** With one flipped bit on each of three nodes, each in another group, 12 of 24 result groups had no readable replica. It repeats if the three damaged keys are read at the same time.

**Cause:** Nothing scrubs the result store, and a node sets all of it aside at the first wrong byte. The copies that follow read the peers' wrong bytes, so they do the same.

**Fix:** One attempt, 4eca0492, was taken back. It scrubbed the files, stopped only the groups that met damage, and kept the store until the peers held every group. That ended this case, but the reviewer of the rankings' and results' fixes lost results with less: one wrong bit while a node was stopped, and then a replaced disk, in 9 runs of 10.
The repaired group lay in the damaged database, so lending it read the bad block again. With two replicas, a node also gave up the last sound copy, trusting a twin that had not scrubbed yet. A next attempt must count a group as sound only once a scan of its range passes.

With it went its fix of a lead: `read_dump_page` can wait for its own lock if a `get` inside its scan meets damage.

**Test:** `test_a_wrong_bit_in_a_stored_result_is_found_unasked` and `test_wrong_bits_in_other_groups_on_all_nodes_at_once_lose_no_result`, expected to fail.
