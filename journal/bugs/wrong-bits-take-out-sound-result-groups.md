# One wrong bit on each node takes out result groups that have sound replicas

**Status:** Fixed.

**Found by:** the tester of the gaps between the other parts.

**How it showed:** With one flipped bit on each of three nodes, each in another group, 12 of 24 result groups had no readable replica. It repeats if the three damaged keys are read at the same time.

**Cause:** Nothing scrubs the result store, and a node sets all of it aside at the first wrong byte. The copies that follow read the peers' wrong bytes, so they do the same.

**Fix:** The database still moves at once, so none that is damaged stays in service. Its files are as a crash would have left them. Each group starts again from its
checkpoint, scans its range there, and copies it into the new database only if the whole scan passes. Any other group fetches a peer's copy.
A scrub checks the files once in each `scrub_interval`, while every group has a sound replica elsewhere.

`read_dump_page` looked up the owners of pieces inside its scan, and would have waited for its own lock on damage. It now does so after the scan, and the fake store asserts that.

**What failed:** 4eca0492 kept the damaged database until the peers held every group. A group that was repaired in it read the bad block again when it was lent,
which lost results in 9 runs of 10. With two replicas, a node also gave up the last sound copy. That reviewer's scripts pass now.

**Test:** `test_a_wrong_bit_in_a_stored_result_is_found_unasked`, `test_wrong_bits_in_other_groups_on_all_nodes_at_once_lose_no_result`,
`test_an_only_node_keeps_the_result_groups_that_a_wrong_bit_missed`, `Rocks.WhatWasSetAsideGivesTheRangesThatAreWholeAndNoPartOfAnother` and
`Dump.APageLooksUpTheOwnersOfPiecesOutsideItsScan`.

**Cost:** The scrub's reads. After damage, a node's result replicas are away while they copy, and need room for a second copy, as they did for a peer's. Damage to a file's
footer costs every group in that file. A second fault before the groups are back replaces what was set aside.
