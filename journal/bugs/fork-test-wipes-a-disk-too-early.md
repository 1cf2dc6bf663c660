# The test of a fork wipes its disk before the others have heard from it

**Status:** Fixed.

**Found by:** the fixer of the rescues. 0.5.0 shows it too, in 2 of 36 runs.

**How it showed:** `test_a_fork_with_a_higher_version_does_not_take_the_catalog[fork_first]` gave up waiting for a healthy cluster. A few groups waited for the old disk of node 1, and `status` advised `declare-lost`.

**Cause:** The test reboots all nodes, and wiped node 1 as soon as that was set aside. The other two may not yet have had the answer that they need from every disk after a reboot. That wait is the documented one, and is no fault of the fork.

**Fix:** The test first requires that every group has a leader beside the fork. Its other checks are unchanged.

**Test:** That one. It passed 54 runs of 54, six at a time on three cores; before, it failed 5 of 36.

**Cost:** None.
