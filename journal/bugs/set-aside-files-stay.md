# What a node set aside as damaged keeps deleted rows until a purge

**Status:** Open.

**Found by:** the `storage` tester, at b4b186c.

**How it showed:** By reading: `groups.old`, `log.damaged` and `results.damaged` outlast the three hours that the manual gives for deleted
rows.

**Cause:** Only a purge deletes them, since it first makes sure that every group has a majority.

**Fix:** None yet. Deleting them by a timer alone could destroy the last copy of a group's rows, so it needs word from the leaders that
every group is whole.

**Test:** `test_what_a_node_set_aside_as_damaged_goes_unasked`, expected to fail.

**Cost:** None.
