# An old copy of the survivor of a rescue is served

**Status:** Fixed

**Found by:** the consensus fix tester.

**How it showed:** A copy from after `declare-lost 2 3` and before their replacement was put back. It elected itself, and a read lacked acknowledged rows, though its seeds were right. 0.3.0 does the same.

**Cause:** A seed need not answer if the catalog has its disk as lost, and that was the copy's catalog.

**Until 0.6.0:** Boot memory notes when a new disk joins the catalog's group. A folder from before then waits for those addresses, whatever it has as lost.

A node that has too few informants also calls each lost node once before its doubt can end. So after a reboot the copy is served only if no node with a new disk answers at its old address within 2 s.

What is left has no fix that is worth its price. Take two runs: in one the disks are still lost, and the survivor reboots on its true folder; in the other they were replaced and are now down, and it reboots on the copy. Its folder, its settings and all that it hears are the same, so it serves in both or in neither.
To serve in neither would stop every cluster that is down to one node at each reboot, until an operator declared the same disks lost again. That is far commoner than putting back a copy from that time.

**What failed:** Serving in neither was built: `Inquirer::has_heard_enough` said no while the catalog had a lost keeper and no other node had shown a catalog. The case `rebooted` then passed.
But the true folder waited too, so `test_a_survivor_serves_after_a_reboot_beside_a_lost_disk` and `Rescue.ACopyOfItsSurvivorCallsTheLostNodesBeforeItLeads` failed. It brought back the outage of [an earlier bug](survivor-takes-the-catalog-of-a-lost-disk.md) for every such reboot, and was undone. A way to end that wait with a second `declare-lost` was not built.

**Fix:** It serves in neither run, and [waits for the operator](../waiting-for-the-operator.md), whose word is now a command of its own. The note and the calls to lost nodes are deleted.

**Test:** `test_a_copy_of_the_survivor_of_a_rescue_waits_for_the_new_disks` and `Rescue.ACopyOfItsSurvivorWaitsForTheNewDisks`.

**Cost:** Until a second disk has joined, each reboot of the survivor needs `folder vouch`.

**Since:** Tests named here were removed in ccc5c35a, when nodes began to wait for the operator where two histories look alike.
