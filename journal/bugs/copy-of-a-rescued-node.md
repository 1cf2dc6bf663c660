# An old copy of the survivor of a rescue is served

**Status:** Fixed in part

**Found by:** the consensus fix tester.

**How it showed:** A copy from after `declare-lost 2 3` and before their replacement was put back. It elected itself, and a read lacked acknowledged rows, though its seeds were right. 0.3.0 does the same.

**Cause:** A seed need not answer if the catalog has its disk as lost, and that was the copy's catalog.

**Fix:** Boot memory notes when a new disk joins the catalog's group. A folder from before then waits for those addresses, whatever it has as lost.

After a reboot, the node cannot tell this from its true folder with both disks still lost, in which case it must serve. Calling the lost seeds once before it serves would narrow that to when they are out of reach; there was no time to try it.

**Test:** `test_a_copy_of_the_survivor_of_a_rescue_waits_for_the_new_disks`, whose case `rebooted` is expected to fail.

**Cost:** None.
