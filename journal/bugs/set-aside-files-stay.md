# What a node set aside as damaged keeps deleted rows until a purge

**Status:** Fixed.

**Found by:** the `storage` tester, at b4b186c.

**How it showed:** By reading: `groups.old`, `log.damaged` and `results.damaged` outlast the three hours that the manual gives for deleted
rows.

**Cause:** Only a purge deletes them, since it first makes sure that every group has a majority.

**Fix:** A node deletes them after two looks in a row, half a `scrub_interval` apart, at which every voter of every group was sound. It keeps
them until a purge if they may hold the only copy of acknowledged rows: if one of its disks was declared lost, or if a replica in its
folder ever contradicted a leader, which leaves the file `forked` there.

**Test:** `test_what_a_node_set_aside_as_damaged_goes_unasked` and `test_what_was_set_aside_stays_if_it_may_be_needed`.

**Cost:** An operator who wants to look at such files has 30 to 60 minutes to move them. A timer alone could have destroyed the last copy of a group.
