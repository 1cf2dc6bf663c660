# A running follower ignored a new `version_by`

**Status:** Fixed

**Found by:** the design review tester, at 3032c238.

**How it showed:** After the table had got its `version_by`, a repeated delete erased a newer row, and a repeated insert brought a deleted one back.

**Cause:** A node knew an altered table only by its number of columns, so the follower went on sending deletes without their versions.

**Fix:** Each batch names the table's version in a header, which needs no level, and the node refuses an earlier one. From level 2 on, a partition also refuses the batch of a node that has yet to hear of the `version_by`, as it does other writes.

**Test:** `test_a_running_follower_takes_up_a_new_version_column`, and for the partition `ChangesThatWereReadWithoutTheVersionColumnAreRefused`.

**Cost:** Any change of the table, also of its retention or indexes, makes a follower start again from its last batch, or begin an unfinished copy again. `ApplyChanges` has one more field at level 2.
